package dev.shunt.sql.bind;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;

/**
 * Variance, covariance and their kin, as formulas over the count and the exact sums of values and of their products. Those can
 * be added to and taken from, so a view keeps these as cheaply as a SUM.
 */
record Moments(Aggregator rows, Expression y, Expression x, Expression counted) {
    private static final Expression ZERO = new Constant(BigDecimal.ZERO, Type.NUMERIC);

    /** Gives a quotient more digits than a double has. */
    private static final Expression PRECISE_ONE = new Constant(BigDecimal.ONE.setScale(40), Type.NUMERIC);

    /** Just over half of the least double. A cast refuses what is less, but a statistic is then 0. */
    private static final Expression LEAST_THAT_ROUNDS_UP =
            new Constant(new BigDecimal("2.4703282292062328e-324"), Type.NUMERIC);

    /** Of the rows that have both values. */
    static Moments ofPairs(Aggregator rows, List<Expression> arguments) {
        Expression y = AggregateFunction.as(arguments.getFirst(), Type.DOUBLE);
        Expression x = AggregateFunction.as(arguments.getLast(), Type.DOUBLE);
        Expression both = Expressions.and(
                Stream.of(y, x).distinct().map(Aggregator::isPresent).toList());
        return new Moments(
                rows,
                Aggregator.when(both, Calls.of(Function.EXACT_NUMERIC, y)),
                Aggregator.when(both, Calls.of(Function.EXACT_NUMERIC, x)),
                Aggregator.when(both, Expression.ONE));
    }

    /** With {@code root}, the standard deviation. Of exact numbers it is a NUMERIC with PostgreSQL's scale. */
    static Expression variance(Aggregator rows, Expression value, boolean ofSample, boolean root) {
        if (!value.type().kind().integral() && value.type().kind() != Type.Kind.NUMERIC) {
            Expression variance = ofPairs(rows, List.of(value)).covariance(ofSample);
            return root ? Calls.of(Function.SQRT, variance) : variance;
        }
        Expression exact = AggregateFunction.as(value, Type.NUMERIC);
        var moments = new Moments(rows, exact, exact, value);
        Expression spread = moments.spread(exact, exact);
        Expression quotient = divide(spread, moments.pairs(ofSample));
        return Calls.of(
                Function.CASE,
                Expressions.and(List.of(
                        Calls.of(Function.EQUAL, spread, ZERO),
                        Calls.of(Function.GREATER, moments.pairs(ofSample), ZERO))),
                ZERO,
                root ? Calls.of(Function.SQRT_AT_SCALE, quotient) : quotient);
    }

    Expression covariance(boolean ofSample) {
        return unlessInfinite(ratio(spread(x, y), pairs(ofSample)), ofSample ? 1 : 0);
    }

    Expression correlation() {
        Expression squared = ratio(times(spread(x, y), spread(x, y)), times(spread(x, x), spread(y, y)));
        return unlessInfinite(
                Calls.of(Function.MULTIPLY, Calls.of(Function.SQRT, squared), Calls.of(Function.SIGN, spread(x, y))),
                0);
    }

    Expression slope() {
        return unlessInfinite(ratio(spread(x, y), spread(x, x)), 0);
    }

    Expression intercept() {
        return unlessInfinite(
                ratio(
                        Calls.of(Function.SUBTRACT, times(sum(y), sum(times(x, x))), times(sum(x), sum(times(x, y)))),
                        spread(x, x)),
                0);
    }

    /** The count times the sum of the products of the distances from the means. */
    private Expression spread(Expression first, Expression second) {
        return Calls.of(Function.SUBTRACT, times(count(), sum(times(first, second))), times(sum(first), sum(second)));
    }

    private Expression pairs(boolean ofSample) {
        return times(count(), ofSample ? Calls.of(Function.SUBTRACT, count(), Expression.ONE) : count());
    }

    private Expression count() {
        return Calls.cast(rows.count(counted), Type.NUMERIC);
    }

    private Expression sum(Expression value) {
        return rows.of(AggregateCall.Kind.SUM, value, Type.NUMERIC);
    }

    /** An infinite value or NaN has no exact form, and makes the result NaN, if there are more rows than {@code tooFew}. */
    private Expression unlessInfinite(Expression result, long tooFew) {
        Expression least = Calls.of(Function.GREATEST, rows.count(times(x, y)), new Constant(tooFew, Type.BIGINT));
        return Calls.of(
                Function.CASE,
                Calls.of(Function.GREATER, rows.count(counted), least),
                new Constant(Double.NaN, Type.DOUBLE),
                result);
    }

    private static Expression ratio(Expression dividend, Expression divisor) {
        Expression exact = divide(times(dividend, PRECISE_ONE), divisor);
        return Calls.of(
                Function.CASE,
                Calls.of(Function.LESS, Calls.of(Function.ABS, exact), LEAST_THAT_ROUNDS_UP),
                new Constant(0.0, Type.DOUBLE),
                Calls.cast(exact, Type.DOUBLE));
    }

    private static Expression divide(Expression dividend, Expression divisor) {
        return Calls.of(Function.DIVIDE, dividend, Calls.of(Function.NULLIF, divisor, ZERO));
    }

    private static Expression times(Expression first, Expression second) {
        return Calls.of(Function.MULTIPLY, first, second);
    }
}
