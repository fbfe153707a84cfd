package dev.shunt.planner.form;

import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Function;

/** Computes a term from others that are at hand. */
public final class Derivation {
    private Derivation() {}

    /** {@code known} gives what to read in place of a term, if that term is at hand. */
    public static Optional<Term> derive(Term term, Function<Term, Optional<Term>> known) {
        return switch (term) {
            case Term.Literal literal -> Optional.of(literal);
            case Term.Leaf leaf -> known.apply(leaf);
            case Term.Call call ->
                known.apply(call).or(() -> fromArguments(call, known)).or(() -> fromFinerPeriod(call, known));
        };
    }

    private static Optional<Term> fromArguments(Term.Call call, Function<Term, Optional<Term>> known) {
        var arguments = new ArrayList<Term>();
        for (Term argument : call.arguments()) {
            Optional<Term> derived = derive(argument, known);
            if (derived.isEmpty()) {
                return Optional.empty();
            }
            arguments.add(derived.get());
        }
        return Optional.of(Terms.call(call.function(), call.type(), arguments));
    }

    /** The month of an instant is the month of its day. A period will do if the normal form shows no difference. */
    private static Optional<Term> fromFinerPeriod(Term.Call call, Function<Term, Optional<Term>> known) {
        // The other arguments are kept as they are, so they must not need a row.
        if (!call.arguments().reversed().stream().skip(1).allMatch(Term.Literal.class::isInstance)) {
            return Optional.empty();
        }
        for (Term period : Periods.around(call.arguments().getLast())) {
            Optional<Term> atHand = known.apply(period);
            if (atHand.isPresent() && Logic.normalize(over(call, period)).equals(call)) {
                return Optional.of(over(call, atHand.get()));
            }
        }
        return Optional.empty();
    }

    private static Term over(Term.Call call, Term period) {
        var arguments = new ArrayList<>(call.arguments());
        arguments.set(
                arguments.size() - 1, Terms.cast(period, arguments.getLast().type()));
        return Terms.call(call.function(), call.type(), arguments);
    }
}
