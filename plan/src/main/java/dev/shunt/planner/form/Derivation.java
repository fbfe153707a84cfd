package dev.shunt.planner.form;

import java.util.ArrayList;
import java.util.List;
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
        List<Term> varying = call.arguments().stream()
                .filter(argument -> !(argument instanceof Term.Literal))
                .toList();
        if (varying.size() != 1) {
            return Optional.empty();
        }
        Term moment = varying.getFirst();
        for (Term period : Periods.around(moment)) {
            Optional<Term> atHand = known.apply(period);
            if (atHand.isPresent()
                    && TermLogic.normalize(over(call, moment, period)).equals(call)) {
                return Optional.of(over(call, moment, atHand.get()));
            }
        }
        return Optional.empty();
    }

    private static Term over(Term.Call call, Term moment, Term period) {
        var arguments = new ArrayList<>(call.arguments());
        arguments.set(arguments.indexOf(moment), Terms.cast(period, moment.type()));
        return Terms.call(call.function(), call.type(), arguments);
    }
}
