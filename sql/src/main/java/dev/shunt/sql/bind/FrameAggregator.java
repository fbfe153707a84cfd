package dev.shunt.sql.bind;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;

/** Aggregates over a frame that is not the whole partition. Every sum is exact, so it does not matter where it was begun. */
record FrameAggregator(BoundWindow window, Expression filter) implements Aggregator {
    private static final List<String> INTERVAL_FIELDS = List.of("year", "month", "day", "hour", "minute", "second");

    @Override
    public Expression of(AggregateCall.Kind kind, Expression argument, Type type) {
        return switch (kind) {
            case COUNT ->
                Calls.of(
                        Function.COALESCE,
                        fold(
                                WindowCall.Kind.SUM,
                                Aggregator.when(Aggregator.isPresent(argument), Expression.ONE),
                                type),
                        new Constant(0L, type));
            case SUM -> sum(argument, type);
            case AVG ->
                mean(sum(argument, type), Calls.of(Function.NULLIF, count(argument), new Constant(0L, Type.BIGINT)));
            case MIN, BOOL_AND -> fold(WindowCall.Kind.MIN, argument, type);
            case MAX, BOOL_OR -> fold(WindowCall.Kind.MAX, argument, type);
        };
    }

    @Override
    public Typing typing() {
        return window.scope().binding().typing();
    }

    @Override
    public Expression concatenate(Expression array) {
        return fold(WindowCall.Kind.CONCATENATE, array, array.type().unconstrained());
    }

    @Override
    public Expression ordered(WindowCall.Kind kind, Expression argument, Object parameter) {
        throw new IllegalArgumentException(kind + " takes no OVER clause");
    }

    private static Expression mean(Expression sum, Expression count) {
        Expression quotient = Calls.of(Function.DIVIDE, sum, count);
        if (!sum.type().equals(Type.DOUBLE)) {
            return quotient;
        }
        // A division fails if it rounds to zero, but a mean does not. It does so at half of the least double or under.
        Expression size = Calls.of(Function.ABS, sum);
        Expression least = Calls.of(Function.MULTIPLY, count, new Constant(Double.MIN_VALUE, Type.DOUBLE));
        return Calls.of(
                Function.CASE,
                Calls.of(Function.LESS_OR_EQUAL, size, Calls.of(Function.SUBTRACT, least, size)),
                Calls.of(Function.MULTIPLY, sum, new Constant(0.0, Type.DOUBLE)),
                quotient);
    }

    private Expression sum(Expression argument, Type type) {
        if (type.equals(Type.DOUBLE)) {
            // Of the values that are not finite NaN is the greatest, so the least plus the greatest is what they add up
            // to.
            Expression exact = Calls.of(Function.EXACT_NUMERIC, argument);
            Expression notFinite = Aggregator.when(Calls.of(Function.IS_NULL, exact), argument);
            return Calls.of(
                    Function.COALESCE,
                    Calls.of(
                            Function.ADD,
                            fold(WindowCall.Kind.MIN, notFinite, type),
                            fold(WindowCall.Kind.MAX, notFinite, type)),
                    Calls.cast(sum(exact, Type.NUMERIC), type));
        }
        if (type.equals(Type.INTERVAL)) {
            var parts = new ArrayList<Expression>();
            for (String field : INTERVAL_FIELDS) {
                Expression total =
                        sum(Calls.of(Function.EXTRACT, new Constant(field, Type.TEXT), argument), Type.NUMERIC);
                parts.add(Calls.cast(total, field.equals("second") ? Type.DOUBLE : Type.INT));
            }
            parts.add(INTERVAL_FIELDS.indexOf("day"), new Constant(0L, Type.INT));
            return Calls.of(Function.MAKE_INTERVAL, parts);
        }
        return fold(WindowCall.Kind.SUM, AggregateFunction.as(argument, type), type);
    }

    private Expression fold(WindowCall.Kind kind, Expression argument, Type type) {
        return window.call(new WindowCall(kind, Aggregator.when(filter, argument), window.frame(), null, type));
    }
}
