package dev.shunt.expression;

import dev.shunt.value.LongForm;
import dev.shunt.value.Numerics;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vector.Longs;
import dev.shunt.value.vector.Vectors;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Optional;

/** Rounds exact numbers to a fixed scale, for batches. */
final class RoundingKernel {
    private RoundingKernel() {}

    /** For ROUND, TRUNC, CEIL and FLOOR. */
    static Kernel of(KernelOperands o, RoundingMode mode) {
        if (o.call().type().kind() != Type.Kind.NUMERIC) {
            return null;
        }
        if (o.count() == 1) {
            return of(o, 0, mode);
        }
        return o.constant(1) instanceof Long scale
                ? of(o, scale.intValue(), mode)
                : o.binary(RoundingKernel::toOwnScales);
    }

    /** Rounds a call's first argument. Null for a scale that no form has. */
    static Kernel of(KernelOperands o, int scale, RoundingMode mode) {
        if (LongForm.numeric(scale) == null) {
            return null;
        }
        Optional<QuotientBounds> bounds = QuotientBounds.of(o.call().argument(0), scale, o.compiler());
        if (bounds.isEmpty()) {
            return o.unary(0, (value, size) -> round(value, scale, mode, size));
        }
        Kernel exact = o.compiler().byRow((Expression.Call) o.call().argument(0));
        return batch -> {
            QuotientBounds.Bounds between = bounds.get().apply(batch);
            Longs low = between == null ? null : round(between.low(), scale, mode, batch.size());
            Longs high = low == null ? null : round(between.high(), scale, mode, batch.size());
            return high == null ? null : settle(low, high, exact, mode, batch);
        };
    }

    /** Where the two bounds round differently, which is rare, the row evaluator decides. */
    private static Vector settle(Longs low, Longs high, Kernel exact, RoundingMode mode, Batch batch) {
        var open = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < open.length; row++) {
            open[count] = row;
            count += low.values()[row] == high.values()[row] || low.isNull(row) ? 0 : 1;
        }
        if (count == 0) {
            return low;
        }
        Vector values = exact.apply(batch.select(open, count));
        long[] results = low.values().clone();
        for (int index = 0; index < count; index++) {
            results[open[index]] = Numerics.unscaled(
                    ((BigDecimal) values.get(index)).setScale(low.form().scale(), mode));
        }
        return new Longs(low.form(), results, low.nulls());
    }

    private static Longs round(Longs numbers, int scale, RoundingMode mode, int size) {
        int dropped = numbers.form().scale() - scale;
        long[] results = dropped <= 0
                ? NumberKernels.rescale(numbers, scale, size)
                : drop(dropped, numbers.values(), mode, size);
        return results == null ? null : new Longs(LongForm.numeric(scale), results, numbers.nulls());
    }

    private static long[] drop(int digits, long[] values, RoundingMode mode, int size) {
        if (digits > Numerics.COMPACT_DIGITS
                || !NumberKernels.areWithin(Long.MAX_VALUE - Numerics.powerOfTen(digits), values, size)) {
            return null;
        }
        long unit = Numerics.powerOfTen(digits);
        long up = mode == RoundingMode.HALF_UP ? unit / 2 : mode == RoundingMode.CEILING ? unit - 1 : 0;
        long down = mode == RoundingMode.HALF_UP ? unit / 2 : mode == RoundingMode.FLOOR ? unit - 1 : 0;
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            results[row] = (values[row] + (values[row] < 0 ? -down : up)) / unit;
        }
        return results;
    }

    /** A sum is shown with the greatest scale of its values, so it loses no digit. This declines for any that would. */
    private static Vector toOwnScales(Vector value, Vector wanted, int size) {
        Longs numbers = Vectors.longsOf(value);
        if (numbers == null
                || !(wanted instanceof Longs decimals)
                || !NumberKernels.areBetween(0, Numerics.COMPACT_DIGITS, decimals.values(), size)) {
            return null;
        }
        var scales = new byte[size];
        int common = numbers.form().scale();
        for (int row = 0; row < size; row++) {
            scales[row] = (byte) decimals.values()[row];
            common = Math.max(common, scales[row]);
        }
        long[] digits = common > Numerics.COMPACT_DIGITS ? null : NumberKernels.rescale(numbers, common, size);
        if (digits == null) {
            return null;
        }
        var results = new Longs(LongForm.numeric(common), digits, NumberKernels.eitherNull(numbers, decimals, size));
        for (int row = 0; row < size; row++) {
            if (scales[row] < common
                    && !results.isNull(row)
                    && digits[row] % Numerics.powerOfTen(common - scales[row]) != 0) {
                return null;
            }
        }
        return Vectors.withOneScale(new Vector.Decimals(results, scales), size);
    }
}
