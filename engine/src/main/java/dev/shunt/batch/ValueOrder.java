package dev.shunt.batch;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.Values;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;

/** Compares two values as their bytes in a position would compare. Longs and text need not be encoded for that. */
final class ValueOrder {
    private ValueOrder() {}

    static int compare(RowOrder.Part part, Vector left, int leftRow, Vector right, int rightRow) {
        if (part instanceof RowOrder.Key key) {
            boolean leftIsNull = left.isNull(leftRow);
            boolean rightIsNull = right.isNull(rightRow);
            if (leftIsNull || rightIsNull) {
                return key.nullsFirst()
                        ? Boolean.compare(rightIsNull, leftIsNull)
                        : Boolean.compare(leftIsNull, rightIsNull);
            }
            return key.descending()
                    ? -compareKeys(left, leftRow, right, rightRow)
                    : compareKeys(left, leftRow, right, rightRow);
        }
        if (isPlainlySame(left, leftRow, right, rightRow)) {
            return 0;
        }
        var both = new ByteWriter(32);
        left.write(leftRow, both);
        int middle = both.size();
        right.write(rightRow, both);
        return compareHalves(both, middle);
    }

    static boolean equal(RowOrder.Part part, Vector values, int first, int second) {
        if (values instanceof Vector.Longs
                || (values instanceof Vector.Coded coded && coded.get(first) instanceof String)) {
            return isPlainlySame(values, first, values, second);
        }
        return compare(part, values, first, values, second) == 0;
    }

    /** Sets the flag of each row that differs from the one before it. */
    static void flagChanges(RowOrder.Part part, Vector column, boolean[] changes) {
        if (column instanceof Vector.Longs(var _, long[] values, boolean[] nulls) && nulls == null) {
            for (int row = 1; row < changes.length; row++) {
                changes[row] |= values[row] != values[row - 1];
            }
        } else {
            for (int row = 1; row < changes.length; row++) {
                changes[row] = changes[row] || !equal(part, column, row - 1, row);
            }
        }
    }

    private static boolean isPlainlySame(Vector left, int leftRow, Vector right, int rightRow) {
        if (left instanceof Vector.Longs one && right instanceof Vector.Longs other) {
            return one.isNull(leftRow) || other.isNull(rightRow)
                    ? one.isNull(leftRow) == other.isNull(rightRow)
                    : one.form() == other.form() && one.values()[leftRow] == other.values()[rightRow];
        }
        if (left instanceof Vector.Coded one && right instanceof Vector.Coded other) {
            return one.get(leftRow) instanceof String text
                    ? text.equals(other.get(rightRow))
                    : one.isNull(leftRow) && other.isNull(rightRow);
        }
        return false;
    }

    private static int compareKeys(Vector left, int leftRow, Vector right, int rightRow) {
        Vector.Longs one = Vectors.longsOf(left);
        Vector.Longs other = Vectors.longsOf(right);
        if (one != null && other != null && one.form() == other.form()) {
            return Long.compare(one.values()[leftRow], other.values()[rightRow]);
        }
        if (one == null
                && left.get(leftRow) instanceof String text
                && right.get(rightRow) instanceof String otherText) {
            return text.equals(otherText) ? 0 : Values.compare(text, otherText);
        }
        var both = new ByteWriter(32);
        left.writeKey(leftRow, both);
        int middle = both.size();
        right.writeKey(rightRow, both);
        return compareHalves(both, middle);
    }

    private static int compareHalves(ByteWriter both, int middle) {
        return Arrays.compareUnsigned(both.array(), 0, middle, both.array(), middle, both.size());
    }
}
