package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.value.LongForm;
import dev.shunt.value.Numerics;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vector.Longs;
import dev.shunt.value.vector.Vectors;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;

/**
 * Encloses a formula that divides numerics, so that it can be rounded without its 16 or more digits, which fit no long.
 * For {@code round(2 / 3.0, 2)} the bounds are 0.666666 and 0.666667, and both round to 0.67.
 *
 * <p>SQL's own quotient lies between them too. Below 10^12 it has at least eight decimals, and rounding to those passes no bound.
 */
interface QuotientBounds {
    int MOST_DECIMALS = 8;
    int MOST_WHOLE_DIGITS = 12;

    /** Beyond the scale that is wanted. About one row in 10,000 is then left open. */
    int SPARE_DECIMALS = 4;

    /** Both are NULL exactly where the formula is. */
    record Bounds(Longs low, Longs high) {
        /** Null if either is, or is not made of longs. */
        static Bounds of(Vector low, Vector high) {
            return low == null || high == null || Vectors.longsOf(low) == null || Vectors.longsOf(high) == null
                    ? null
                    : new Bounds(Vectors.longsOf(low), Vectors.longsOf(high));
        }
    }

    /** Null if it declines. */
    Bounds apply(Batch batch);

    /** Empty unless it has a quotient under nothing but sums, products with exact numbers, GREATEST and LEAST. */
    static Optional<QuotientBounds> of(Expression formula, int wantedScale, Kernel.Compiler compiler) {
        return divides(formula) && wantedScale < MOST_DECIMALS
                ? Optional.of(compile(formula, Math.min(wantedScale + SPARE_DECIMALS, MOST_DECIMALS), compiler))
                : Optional.empty();
    }

    private static boolean divides(Expression formula) {
        return formula instanceof Call call
                && call.type().kind() == Type.Kind.NUMERIC
                && switch (call.function()) {
                    case DIVIDE -> true;
                    case ADD, SUBTRACT, MULTIPLY, GREATEST, LEAST ->
                        call.arguments().stream().anyMatch(QuotientBounds::divides);
                    default -> false;
                };
    }

    private static QuotientBounds compile(Expression formula, int scale, Kernel.Compiler compiler) {
        if (!divides(formula)) {
            return exact(compiler.compile(formula));
        }
        var call = (Call) formula;
        boolean swaps = call.function() == Function.MULTIPLY && !divides(call.argument(0));
        boolean scales = call.function() == Function.MULTIPLY || call.function() == Function.DIVIDE;
        List<Expression> arguments = swaps ? call.arguments().reversed() : call.arguments();
        QuotientBounds first = compile(arguments.getFirst(), scale, compiler);
        List<QuotientBounds> others = arguments.stream()
                .skip(1)
                .map(argument -> scales ? exact(compiler.compile(argument)) : compile(argument, scale, compiler))
                .toList();
        return batch -> {
            Bounds result = first.apply(batch);
            for (QuotientBounds other : others) {
                Bounds next = result == null ? null : other.apply(batch);
                result = next == null ? null : combine(call.function(), result, next, scale, batch.size());
            }
            return result;
        };
    }

    private static QuotientBounds exact(Kernel kernel) {
        return batch -> {
            Vector value = kernel.apply(batch);
            return Bounds.of(value, value);
        };
    }

    /** The right operand of a product or a quotient is exact. It may be negative, which exchanges the bounds. */
    @SuppressWarnings("ReferenceEquality") // The bounds of an exact number are one object.
    private static Bounds combine(Function function, Bounds left, Bounds right, int scale, int size) {
        BinaryOperator<Vector> step = (a, b) -> NumberKernels.calculate(function, Type.Kind.NUMERIC, a, b, size);
        int better = function == Function.GREATEST ? LogicKernels.GREATER : LogicKernels.LESS;
        return switch (function) {
            case ADD -> Bounds.of(step.apply(left.low, right.low), step.apply(left.high, right.high));
            case SUBTRACT -> Bounds.of(step.apply(left.low, right.high), step.apply(left.high, right.low));
            case MULTIPLY -> {
                Vector ofLow = step.apply(left.low, right.low);
                Vector ofHigh = step.apply(left.high, right.low);
                yield enclosing(Bounds.of(ofLow, ofLow), Bounds.of(ofHigh, ofHigh), size);
            }
            case DIVIDE -> {
                Bounds ofLow = quotient(left.low, right.low, scale, size);
                yield left.low == left.high
                        ? ofLow
                        : enclosing(ofLow, quotient(left.high, right.low, scale, size), size);
            }
            default ->
                Bounds.of(
                        LogicKernels.extreme(better, left.low, right.low, size),
                        LogicKernels.extreme(better, left.high, right.high, size));
        };
    }

    private static Bounds enclosing(Bounds one, Bounds other, int size) {
        return one == null || other == null
                ? null
                : Bounds.of(
                        LogicKernels.extreme(LogicKernels.LESS, one.low, other.low, size),
                        LogicKernels.extreme(LogicKernels.GREATER, one.high, other.high, size));
    }

    private static Bounds quotient(Longs dividend, Longs divisor, int scale, int size) {
        int shift = scale + divisor.form().scale() - dividend.form().scale();
        long[] numerators = NumberKernels.rescale(dividend, dividend.form().scale() + Math.max(shift, 0), size);
        long[] denominators = NumberKernels.rescale(divisor, divisor.form().scale() + Math.max(-shift, 0), size);
        if (numerators == null || denominators == null) {
            return null;
        }
        boolean[] nulls = NumberKernels.eitherNull(dividend, divisor, size);
        var low = new long[size];
        var high = new long[size];
        for (int row = 0; row < size; row++) {
            if (nulls == null || !nulls[row]) {
                if (denominators[row] == 0) {
                    return null;
                }
                low[row] = Math.floorDiv(numerators[row], denominators[row]);
                high[row] = low[row] + (low[row] * denominators[row] == numerators[row] ? 0 : 1);
            }
        }
        LongForm form = LongForm.numeric(scale);
        return NumberKernels.areWithin(
                        Numerics.powerOfTen(Math.min(MOST_WHOLE_DIGITS + scale, Numerics.COMPACT_DIGITS)) - 2,
                        low,
                        size)
                ? new Bounds(new Longs(form, low, nulls), new Longs(form, high, nulls))
                : null;
    }
}
