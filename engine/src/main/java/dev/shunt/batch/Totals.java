package dev.shunt.batch;

import dev.shunt.value.LongForm;
import dev.shunt.value.Numerics;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Exact sums over columns of amounts. Only an amount's value counts, and not its scale, so a column is kept as longs of one
 * scale for as long as they hold it, and as BigDecimals from then on. It has no NULL.
 */
public final class Totals {
    public static final Vector ZEROS = Vector.repeating(0L);

    private Totals() {}

    /** Each amount times its weight, with zero for NULL. */
    public static Vector weighted(Vector amounts, long[] weights, int size) {
        Vector.Longs longs = amounts instanceof Vector.Longs own ? own : toLongs(amounts, size);
        if (longs != null) {
            var products = new long[size];
            boolean exact = true;
            for (int row = 0; row < size; row++) {
                long amount = longs.isNull(row) ? 0 : longs.values()[row];
                products[row] = amount * weights[row];
                exact &= Math.multiplyHigh(amount, weights[row]) == products[row] >> (Long.SIZE - 1);
            }
            if (exact) {
                return new Vector.Longs(longs.form(), products, null);
            }
        }
        var products = new Object[size];
        Arrays.setAll(products, row -> exact(amounts.get(row)).multiply(BigDecimal.valueOf(weights[row])));
        return new Vector.Coded(products, Vectors.ascending(size));
    }

    /** Null if no one scale holds them all. */
    private static Vector.Longs toLongs(Vector amounts, int size) {
        var digits = new long[size];
        var scales = new int[size];
        int scale = 0;
        for (int row = 0; row < size; row++) {
            Object amount = amounts.get(row);
            if (amount instanceof Long integer) {
                digits[row] = integer;
            } else if (amount instanceof BigDecimal numeric) {
                if (LongForm.of(numeric) == null) {
                    return null;
                }
                digits[row] = Numerics.unscaled(numeric);
                scales[row] = numeric.scale();
                scale = Math.max(scale, scales[row]);
            }
        }
        for (int row = 0; row < size; row++) {
            if (!rescale(digits, row, scale - scales[row])) {
                return null;
            }
        }
        return new Vector.Longs(scale == 0 ? LongForm.INTEGER : LongForm.numeric(scale), digits, null);
    }

    private static boolean rescale(long[] digits, int row, int more) {
        if (more == 0 || digits[row] == 0) {
            return true;
        }
        if (more >= Numerics.COMPACT_DIGITS) {
            return false;
        }
        long factor = Numerics.powerOfTen(more);
        long high = Math.multiplyHigh(digits[row], factor);
        digits[row] *= factor;
        return high == digits[row] >> (Long.SIZE - 1);
    }

    /** Like {@link Vectors#concatenate}, but it brings the pieces to one scale. */
    static Vector concatenate(Vector[] pieces, int[] sizes) {
        LongForm finest = LongForm.INTEGER;
        for (Vector piece : pieces) {
            if (piece instanceof Vector.Longs longs && longs.form().number() > finest.number()) {
                finest = longs.form();
            }
        }
        Vector[] aligned = pieces.clone();
        for (int piece = 0; piece < pieces.length; piece++) {
            if (pieces[piece] instanceof Vector.Longs longs && longs.form() != finest) {
                long[] digits = Arrays.copyOf(longs.values(), sizes[piece]);
                boolean fits = true;
                for (int row = 0; row < digits.length && fits; row++) {
                    fits = rescale(digits, row, finest.scale() - longs.form().scale());
                }
                aligned[piece] = fits ? new Vector.Longs(finest, digits, null) : longs;
            }
        }
        return Vectors.concatenate(aligned, sizes);
    }

    /** Adds the amount of row {@code order[i]} to total number {@code targets[i]}. */
    static Vector sum(Vector amounts, int[] order, int[] targets, int count) {
        if (amounts instanceof Vector.Longs longs) {
            var sums = new long[count];
            long overflows = 0;
            for (int place = 0; place < order.length; place++) {
                long before = sums[targets[place]];
                long amount = longs.values()[order[place]];
                long after = before + amount;
                overflows |= (before ^ after) & (amount ^ after);
                sums[targets[place]] = after;
            }
            if (overflows >= 0) {
                return new Vector.Longs(longs.form(), sums, null);
            }
        }
        var sums = new Object[count];
        for (int place = 0; place < order.length; place++) {
            sums[targets[place]] = exact(sums[targets[place]]).add(exact(amounts.get(order[place])));
        }
        return new Vector.Coded(sums, Vectors.ascending(count));
    }

    /** Sets the flag of each row whose amount is not zero. */
    public static void flagNonZero(Vector amounts, boolean[] flags) {
        for (int row = 0; row < flags.length; row++) {
            flags[row] |= amounts instanceof Vector.Longs longs
                    ? longs.values()[row] != 0
                    : exact(amounts.get(row)).signum() != 0;
        }
    }

    /** Takes a Long, a BigDecimal or null. */
    public static BigDecimal exact(Object amount) {
        return amount instanceof BigDecimal numeric ? numeric : BigDecimal.valueOf(amount == null ? 0 : (Long) amount);
    }
}
