package dev.shunt.operator.group;

import dev.shunt.batch.Totals;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * A trace may hold a key or a total as 1.50 or as 1.5, by what it was fed and how it was merged. A group always shows 1.5, so that the row
 * which it retracts is the one that it gave.
 */
final class CanonicalValues {
    private CanonicalValues() {}

    static Vector of(Vector values, int size) {
        if (values instanceof Vector.Longs longs) {
            return longs.form().scale() == 0 ? longs : trimmed(longs, size);
        }
        if (values instanceof Vector.Decimals decimals) {
            return trimmed(decimals.values(), size);
        }
        int first = 0;
        while (first < size && values.isNull(first)) {
            first++;
        }
        return first == size || values.get(first) instanceof String ? values : each(values, size, KeyCodec::canonical);
    }

    /** A total beyond a BIGINT's range is a NUMERIC. */
    static Vector integerTotals(Vector totals, int size) {
        if (totals instanceof Vector.Longs longs && longs.form().scale() == 0) {
            return longs.form() == LongForm.INTEGER ? longs : new Vector.Longs(LongForm.INTEGER, longs.values(), null);
        }
        return each(totals, size, total -> {
            BigInteger whole = Totals.exact(total).toBigIntegerExact();
            return whole.bitLength() < Long.SIZE ? (Object) whole.longValue() : new BigDecimal(whole);
        });
    }

    static Vector numericTotals(Vector totals, int size) {
        if (totals instanceof Vector.Longs longs) {
            return of(new Vector.Longs(LongForm.numeric(longs.form().scale()), longs.values(), null), size);
        }
        return each(totals, size, total -> KeyCodec.canonical(Totals.exact(total)));
    }

    private static Vector trimmed(Vector.Longs numbers, int size) {
        var scales = new byte[size];
        long[] digits = numbers.values();
        for (int row = 0; row < size; row++) {
            int scale = numbers.form().scale();
            for (long rest = digits[row]; scale > 0 && rest % 10 == 0; rest /= 10) {
                scale--;
            }
            scales[row] = (byte) scale;
        }
        return new Vector.Decimals(numbers, scales);
    }

    private static Vector each(Vector values, int size, UnaryOperator<Object> conversion) {
        var converted = new Object[size];
        Arrays.setAll(converted, row -> conversion.apply(values.get(row)));
        return Vectors.of(converted, size);
    }
}
