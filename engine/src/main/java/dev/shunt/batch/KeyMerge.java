package dev.shunt.batch;

import dev.shunt.value.vector.Vector;
import java.util.Arrays;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;

/** Finds sorted rows among sorted keys by going through both in step. */
public final class KeyMerge {
    /** With more, a binary search for each row is quicker. */
    private static final int MOST_KEYS_FOR_A_ROW = 32;

    private KeyMerge() {}

    /** The keys as rows, without weights. */
    public static WeightedBatch rowsOf(Keys keys) {
        return new WeightedBatch(keys.columns(), null, keys.size());
    }

    public static Keys where(Keys keys, IntPredicate wanted) {
        var kept = new int[keys.size()];
        int count = 0;
        for (int key = 0; key < kept.length; key++) {
            kept[count] = key;
            count += wanted.test(key) ? 1 : 0;
        }
        return keys.select(kept, count);
    }

    /** For each row, the index of the key that it starts with, or -1. */
    public static int[] find(WeightedBatch rows, Keys keys) {
        var found = new int[rows.size()];
        Arrays.fill(found, -1);
        if (rows.size() == 0 || keys.size() == 0) {
            return found;
        }
        IntBinaryOperator order = order(rows, rowsOf(keys), keys.width());
        if (keys.size() / MOST_KEYS_FOR_A_ROW > rows.size()) {
            for (int row = 0, key = 0; row < found.length; row++) {
                int sought = row;
                key = Positions.first(key, keys.size(), each -> order.applyAsInt(sought, each) <= 0);
                found[row] = key < keys.size() && order.applyAsInt(row, key) == 0 ? key : -1;
            }
            return found;
        }
        int firstKey = Positions.first(0, keys.size(), each -> order.applyAsInt(0, each) <= 0);
        int firstRow = Positions.first(0, rows.size(), each -> order.applyAsInt(each, 0) >= 0);
        if (keys.width() == 1 && areLongsAlike(rows.columns()[0], keys.columns()[0])) {
            mergeLongs(longsOf(rows.columns()[0]), firstRow, longsOf(keys.columns()[0]), firstKey, keys.size(), found);
            return found;
        }
        for (int row = firstRow, key = firstKey; row < found.length && key < keys.size(); ) {
            int sign = order.applyAsInt(row, key);
            if (sign > 0) {
                key++;
            } else {
                found[row++] = sign == 0 ? key : -1;
            }
        }
        return found;
    }

    private static void mergeLongs(long[] rows, int firstRow, long[] keys, int firstKey, int keyCount, int[] found) {
        for (int row = firstRow, key = firstKey; row < found.length && key < keyCount; ) {
            if (rows[row] > keys[key]) {
                key++;
            } else {
                found[row] = rows[row] == keys[key] ? key : -1;
                row++;
            }
        }
    }

    /** Compares a row of one batch with a row of another, by their first {@code width} columns. */
    public static IntBinaryOperator order(WeightedBatch one, WeightedBatch other, int width) {
        var ones = new long[width][];
        var others = new long[width][];
        for (int part = 0; part < width; part++) {
            if (!areLongsAlike(one.columns()[part], other.columns()[part])) {
                RowOrder byKey = RowOrder.byKey(width);
                return (row, otherRow) -> byKey.compare(width, one, row, other, otherRow);
            }
            ones[part] = longsOf(one.columns()[part]);
            others[part] = longsOf(other.columns()[part]);
        }
        return (row, otherRow) -> {
            int sign = 0;
            for (int part = 0; part < ones.length && sign == 0; part++) {
                sign = Long.compare(ones[part][row], others[part][otherRow]);
            }
            return sign;
        };
    }

    /** Whether comparing their longs is comparing their values. */
    public static boolean areLongsAlike(Vector one, Vector other) {
        return one instanceof Vector.Longs ones
                && other instanceof Vector.Longs others
                && ones.form() == others.form()
                && ones.nulls() == null
                && others.nulls() == null;
    }

    public static long[] longsOf(Vector column) {
        return ((Vector.Longs) column).values();
    }
}
