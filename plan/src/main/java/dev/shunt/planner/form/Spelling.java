package dev.shunt.planner.form;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Term.Call;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** The local rewrites that give one call one spelling. They are cheap, and are made again after each substitution. */
public final class Spelling {
    private static final Set<Function> COMMUTATIVE = EnumSet.of(
            Function.AND,
            Function.OR,
            Function.EQUAL,
            Function.NOT_EQUAL,
            Function.NOT_DISTINCT,
            Function.ADD,
            Function.MULTIPLY);

    /** These give one of their arguments, so their type says nothing of their value. */
    private static final Set<Function> SELECTING =
            EnumSet.of(Function.CASE, Function.COALESCE, Function.NULLIF, Function.GREATEST, Function.LEAST);

    private static final int MOST_DIGITS_IN_A_LONG = 18;

    private Spelling() {}

    static Term of(Function function, Type type, List<Term> arguments) {
        return shortcut(function, type, arguments)
                .or(() -> overIntegers(function, type, arguments))
                .orElseGet(() -> plain(function, type, arguments));
    }

    static boolean commutes(Function function) {
        return COMMUTATIVE.contains(function);
    }

    private static boolean commutes(Function function, Type first, Type last) {
        return commutes(function) && TypeFacts.family(first) == TypeFacts.family(last);
    }

    /**
     * The same value, with the operands that commute in the order in which the model has their like. The normal form orders
     * them by identity, so an edit far above can exchange them.
     */
    public static Expression inOrderOf(Expression model, Expression value) {
        if (!(model instanceof Expression.Call old && value instanceof Expression.Call call)
                || old.function() != call.function()
                || old.arguments().size() != call.arguments().size()
                || call.arguments().isEmpty()
                || old.equals(call)) {
            return value;
        }
        List<Expression> operands = call.arguments();
        var placed = new Expression[operands.size()];
        var rest = new ArrayList<>(IntStream.range(0, operands.size()).boxed().toList());
        // Each pair is ordered only once, or a long sum would double the work with each term.
        var ordered = new HashMap<Integer, Expression>();
        BiFunction<Integer, Integer, Expression> orderedFor = (place, operand) -> ordered.computeIfAbsent(
                place * placed.length + operand, _ -> inOrderOf(old.argument(place), operands.get(operand)));
        if (commutes(
                call.function(), operands.getFirst().type(), operands.getLast().type())) {
            for (int place = 0; place < placed.length; place++) {
                for (int next = 0; placed[place] == null && next < rest.size(); next++) {
                    if (orderedFor.apply(place, rest.get(next)).equals(old.argument(place))) {
                        placed[place] = orderedFor.apply(place, rest.remove(next));
                    }
                }
            }
        }
        for (int place = 0; place < placed.length; place++) {
            if (placed[place] == null) {
                placed[place] = orderedFor.apply(place, rest.removeFirst());
            }
        }
        return new Expression.Call(call.function(), List.of(placed), call.type());
    }

    private static Optional<Term> shortcut(Function function, Type type, List<Term> arguments) {
        Term first = arguments.isEmpty() ? Terms.TRUE : arguments.getFirst();
        return Optional.ofNullable(
                switch (function) {
                    case CAST -> type.includes(first.type()) ? first : null;
                    case GREATER -> of(Function.LESS, type, arguments.reversed());
                    case GREATER_OR_EQUAL -> of(Function.LESS_OR_EQUAL, type, arguments.reversed());
                    case LESS_OR_EQUAL -> strictly(first, arguments.getLast());
                    case IS_NULL -> TermLogic.neverNull(first) ? Terms.FALSE : null;
                    case COALESCE -> TermLogic.neverNull(first) ? first : null;
                    case NOT_DISTINCT ->
                        arguments.stream().allMatch(TermLogic::neverNull) ? of(Function.EQUAL, type, arguments) : null;
                    default -> null;
                });
    }

    /** Of integers, {@code x <= 4} is {@code x < 5}. Null for any other comparison. */
    private static Term strictly(Term lower, Term upper) {
        if (!lower.type().kind().integral() || !upper.type().kind().integral()) {
            return null;
        }
        return moved(upper, 1)
                .map(bound -> of(Function.LESS, Type.BOOLEAN, List.of(lower, bound)))
                .or(() -> moved(lower, -1).map(bound -> of(Function.LESS, Type.BOOLEAN, List.of(bound, upper))))
                .orElse(null);
    }

    private static Optional<Term> moved(Term bound, int step) {
        return bound instanceof Term.Literal literal
                        && literal.constant().value() instanceof Long value
                        && value > Integer.MIN_VALUE
                        && value < Integer.MAX_VALUE
                ? Optional.of(Terms.literal(value + step, Type.INT))
                : Optional.empty();
    }

    /**
     * Moves a cast from integer to NUMERIC outward. A count is a BIGINT and a sum of counts is a NUMERIC, and so they
     * read the same in {@code NULLIF(x, 0)}.
     */
    private static Optional<Term> overIntegers(Function function, Type type, List<Term> arguments) {
        boolean selects = SELECTING.contains(function) && function != Function.CASE;
        if ((!selects && !function.comparison()) || arguments.stream().noneMatch(Call.class::isInstance)) {
            return Optional.empty();
        }
        var integers = new ArrayList<Term>();
        for (Term argument : arguments) {
            Optional<Term> integer = asInteger(argument);
            if (integer.isEmpty()) {
                return Optional.empty();
            }
            integers.add(integer.get());
        }
        return Optional.of(
                selects ? Terms.cast(of(function, Type.BIGINT, integers), Type.NUMERIC) : of(function, type, integers));
    }

    private static Optional<Term> asInteger(Term term) {
        if (term instanceof Term.Literal literal
                && literal.constant().value() instanceof BigDecimal number
                && number.scale() == 0
                && number.precision() <= MOST_DIGITS_IN_A_LONG) {
            return Optional.of(Terms.literal(number.longValueExact(), Type.BIGINT));
        }
        return term instanceof Call call
                        && call.function() == Function.CAST
                        && call.type().equals(Type.NUMERIC)
                        && call.argument(0).type().kind().integral()
                ? Optional.of(call.argument(0))
                : Optional.empty();
    }

    private static Term plain(Function function, Type type, List<Term> given) {
        boolean commutes = !given.isEmpty()
                && commutes(function, given.getFirst().type(), given.getLast().type());
        List<Term> arguments = commutes ? given.stream().sorted(Term.ORDER).toList() : List.copyOf(given);
        Identity id = Identity.of(function).andInOrder(arguments);
        if (function == Function.CAST || function == Function.ASSIGN) {
            id = id.and(type.precision()).and(type.scale());
        }
        long size = 1;
        for (Term argument : arguments) {
            size += argument.size();
        }
        return new Call(
                function,
                arguments,
                type,
                (int) Math.min(size, Integer.MAX_VALUE),
                SELECTING.contains(function) ? id : id.and(type.kind().name()));
    }
}
