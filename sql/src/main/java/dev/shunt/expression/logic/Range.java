package dev.shunt.expression.logic;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Numerics;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;

/** Inclusive bounds on the values of an integer or a numeric. */
record Range(BigDecimal low, BigDecimal high) {
    static Optional<Range> of(Type type) {
        return switch (type.kind()) {
            case SMALLINT -> Optional.of(between(Short.MIN_VALUE, Short.MAX_VALUE));
            case INT -> Optional.of(between(Integer.MIN_VALUE, Integer.MAX_VALUE));
            case BIGINT -> Optional.of(between(Long.MIN_VALUE, Long.MAX_VALUE));
            case NUMERIC -> {
                if (type.precision() == Type.UNCONSTRAINED) {
                    yield Optional.empty();
                }
                var nines = new BigDecimal(BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), type.scale());
                yield Optional.of(new Range(nines.negate(), nines));
            }
            default -> Optional.empty();
        };
    }

    static Optional<Range> of(Expression expression) {
        Optional<Range> declared = of(expression.type());
        return switch (expression) {
            case Constant(Long value, Type _) -> Optional.of(between(value, value));
            case Constant(BigDecimal value, Type _) -> Optional.of(new Range(value, value));
            case Call call ->
                unchecked(call)
                        .filter(range -> declared.isEmpty() || declared.get().contains(range))
                        .or(() -> declared);
            default -> declared;
        };
    }

    /** The bounds of a call's result before it is checked against the call's type. */
    static Optional<Range> unchecked(Call call) {
        Type type = call.type();
        if (!type.kind().integral() && type.kind() != Kind.NUMERIC) {
            return Optional.empty();
        }
        Expression first = call.argument(0);
        return switch (call.function()) {
            case CAST -> {
                if (first.type().kind() == Kind.BOOLEAN) {
                    yield Optional.of(between(0, 1));
                }
                yield of(first)
                        .map(range -> type.equals(Type.NUMERIC) ? range : range.round(Math.max(type.scale(), 0)));
            }
            case NEGATE -> of(first).map(Range::negate);
            case ABS -> of(first).map(range -> new Range(BigDecimal.ZERO, range.magnitude()));
            case ADD -> combine(call, Range::add);
            case SUBTRACT ->
                first.type().kind() == Kind.DATE
                        // Twice the calendar, to allow for dates truncated to before its start.
                        ? Optional.of(between(-2 * Gregorian.LAST_DAY, 2 * Gregorian.LAST_DAY))
                        : combine(call, (left, right) -> left.add(right.negate()));
            case MULTIPLY -> combine(call, Range::multiply);
            case DIVIDE -> type.kind().integral() ? combine(call, Range::divide) : Optional.empty();
            case MODULO ->
                of(call.argument(1)).map(range -> new Range(range.magnitude().negate(), range.magnitude()));
            case ROUND ->
                call.arguments().size() == 2 && call.argument(1) instanceof Constant(Long scale, Type _)
                        ? of(first).map(range -> range.round(scale))
                        : Optional.empty();
            case EXTRACT ->
                // Only the epoch, the Julian day and the fields of an interval can be larger than a minute's
                // microseconds.
                first instanceof Constant(String field, Type _)
                                && !field.equalsIgnoreCase("epoch")
                                && !field.equalsIgnoreCase("julian")
                                && call.argument(1).type().kind() != Kind.INTERVAL
                        ? Optional.of(between(-Gregorian.MICROS_PER_MINUTE, Gregorian.MICROS_PER_MINUTE))
                        : Optional.empty();
            default -> union(Facts.alternatives(call));
        };
    }

    boolean contains(Range other) {
        return low.compareTo(other.low) <= 0 && other.high.compareTo(high) <= 0;
    }

    boolean contains(long value) {
        return contains(between(value, value));
    }

    BigDecimal magnitude() {
        return low.abs().max(high.abs());
    }

    private static Range between(long low, long high) {
        return new Range(BigDecimal.valueOf(low), BigDecimal.valueOf(high));
    }

    private static Optional<Range> combine(Call call, BinaryOperator<Range> operation) {
        return of(call.argument(0)).flatMap(left -> of(call.argument(1)).map(right -> operation.apply(left, right)));
    }

    private static Optional<Range> union(List<Expression> alternatives) {
        return alternatives.stream()
                .filter(alternative -> !Facts.isNull(alternative))
                .map(Range::of)
                .reduce((left, right) -> left.flatMap(first -> right.map(first::union)))
                .orElse(Optional.empty());
    }

    private Range union(Range other) {
        return new Range(low.min(other.low), high.max(other.high));
    }

    private Range negate() {
        return new Range(high.negate(), low.negate());
    }

    private Range add(Range other) {
        return new Range(low.add(other.low), high.add(other.high));
    }

    private Range multiply(Range other) {
        return times(other.low).union(times(other.high));
    }

    private Range times(BigDecimal factor) {
        var product = new Range(low.multiply(factor.abs()), high.multiply(factor.abs()));
        return factor.signum() < 0 ? product.negate() : product;
    }

    /** Dividing by an integer moves a value towards zero, and may turn its sign. */
    private Range divide(Range divisor) {
        Range towardsZero = union(between(0, 0));
        return divisor.low.signum() >= 0 ? towardsZero : towardsZero.union(negate());
    }

    private Range round(long scale) {
        return new Range(Numerics.round(low, scale), Numerics.round(high, scale));
    }
}
