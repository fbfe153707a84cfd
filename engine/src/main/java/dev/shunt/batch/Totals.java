package dev.shunt.batch;

import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import dev.shunt.value.vector.Vectors;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Exact sums over columns of amounts. Only an amount's value counts, and not its scale, so a column is kept as longs of one
 * scale for as long as they hold it, and as BigDecimals from then on. It has no NULL.
 */
public final class Totals {
    public static final Vector ZEROS = Vector.repeating(0L);

    private static final long[] ONES = ((Vector.Longs) Vector.repeating(1L)).values();

    private Totals() {}

    /** Each amount times its weight, with zero for NULL. */
    public static Vector weighted(Vector amounts, long[] weights, int size) {
        Vector.Longs longs = toLongs(amounts, size);
        if (longs != null && Arrays.equals(weights, 0, size, ONES, 0, Math.min(size, ONES.length))) {
            return new Vector.Longs(longs.form(), Vectors.zeroForNull(longs, size), null);
        }
        if (longs != null) {
            var products = new long[size];
            long[] values = Vectors.zeroForNull(longs, size);
            long overflows = 0;
            for (int row = 0; row < size; row++) {
                products[row] = values[row] * weights[row];
                overflows |= Math.multiplyHigh(values[row], weights[row]) ^ (products[row] >> (Long.SIZE - 1));
            }
            if (overflows == 0) {
                return new Vector.Longs(longs.form(), products, null);
            }
        }
        var products = new Object[size];
        Arrays.setAll(products, row -> exact(amounts.get(row)).multiply(BigDecimal.valueOf(weights[row])));
        return new Vector.Coded(products, Vectors.ascending(size));
    }

    /** Null if no one scale holds them all. */
    private static Vector.Longs toLongs(Vector amounts, int size) {
        if (!(amounts instanceof Vector.Coded)) {
            return Vectors.longsOf(amounts);
        }
        var builder = VectorBuilder.ofAmounts(size);
        builder.add(amounts, 0, size);
        Vector built = builder.build();
        if (built instanceof Vector.Longs longs) {
            return longs;
        }
        return Vectors.isAllNull(built, size) ? new Vector.Longs(LongForm.INTEGER, new long[size], null) : null;
    }

    /** The sum of the first {@code size} amounts for each rank. */
    static Vector sum(Vector amounts, int size, Ranks ranks) {
        int[] targets = ranks.ofRow();
        int count = ranks.count();
        Vector.Longs longs = toLongs(amounts, size);
        if (longs != null) {
            var sums = new long[count];
            long overflows = 0;
            for (int row = 0; row < size; row++) {
                long before = sums[targets[row]];
                long amount = longs.values()[row];
                long after = before + amount;
                overflows |= (before ^ after) & (amount ^ after);
                sums[targets[row]] = after;
            }
            if (overflows >= 0) {
                return new Vector.Longs(longs.form(), sums, null);
            }
        }
        var sums = new Object[count];
        for (int row = 0; row < size; row++) {
            sums[targets[row]] = exact(sums[targets[row]]).add(exact(amounts.get(row)));
        }
        return new Vector.Coded(sums, Vectors.ascending(count));
    }

    /** Row by row. */
    public static Vector add(Vector left, Vector right, int size) {
        if (left instanceof Vector.Longs ones && right instanceof Vector.Longs others && ones.form() == others.form()) {
            var sums = new long[size];
            long overflows = 0;
            for (int row = 0; row < size; row++) {
                sums[row] = ones.values()[row] + others.values()[row];
                overflows |= (ones.values()[row] ^ sums[row]) & (others.values()[row] ^ sums[row]);
            }
            if (overflows >= 0) {
                return new Vector.Longs(ones.form(), sums, null);
            }
        }
        VectorBuilder both = VectorBuilder.ofAmounts(2 * size);
        both.add(left, null, 0, size);
        both.add(right, null, 0, size);
        var targets = new int[2 * size];
        for (int row = 0; row < size; row++) {
            targets[row] = row;
            targets[size + row] = row;
        }
        return sum(both.build(), 2 * size, new Ranks(targets, size));
    }

    /** Sets the flag of each row whose amount is not zero. Returns true only if all flags are then set. */
    public static boolean flagNonZero(Vector amounts, boolean[] flags) {
        if (amounts instanceof Vector.Longs longs) {
            long[] values = longs.values();
            boolean all = true;
            for (int row = 0; row < flags.length; row++) {
                // The compiler tests an int without a branch, but not a long.
                flags[row] |= (int) (values[row] | values[row] >>> Integer.SIZE) != 0;
                all &= flags[row];
            }
            return all;
        }
        for (int row = 0; row < flags.length; row++) {
            flags[row] |= exact(amounts.get(row)).signum() != 0;
        }
        return false;
    }

    /** Takes a Long, a BigDecimal or null. */
    public static BigDecimal exact(Object amount) {
        return amount instanceof BigDecimal numeric ? numeric : BigDecimal.valueOf(amount == null ? 0 : (Long) amount);
    }
}
