package dev.shunt.batch;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;
import dev.shunt.value.vector.KeyOrder;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;

/** Compares two values as their bytes in a position would compare. Longs and text need not be encoded for that. */
public final class ValueOrder {
    private ValueOrder() {}

    public static int compare(RowOrder.Part part, Vector left, int leftRow, Vector right, int rightRow) {
        if (left instanceof Vector.Longs one
                && right instanceof Vector.Longs other
                && one.form() == other.form()
                && !one.isNull(leftRow)
                && !other.isNull(rightRow)) {
            long first = one.values()[leftRow];
            long second = other.values()[rightRow];
            if (part instanceof RowOrder.Key key) {
                return key.descending() ? Long.compare(second, first) : Long.compare(first, second);
            }
            first = RowCodec.sortKey(one.form(), first);
            second = RowCodec.sortKey(one.form(), second);
            if (first != RowCodec.NO_SORT_KEY && second != RowCodec.NO_SORT_KEY) {
                return Long.compare(first, second);
            }
        }
        if (part instanceof RowOrder.Key key) {
            boolean leftIsNull = left.isNull(leftRow);
            boolean rightIsNull = right.isNull(rightRow);
            if (leftIsNull || rightIsNull) {
                return key.nullsFirst()
                        ? Boolean.compare(rightIsNull, leftIsNull)
                        : Boolean.compare(leftIsNull, rightIsNull);
            }
            return key.descending()
                    ? -KeyOrder.compare(left, leftRow, right, rightRow)
                    : KeyOrder.compare(left, leftRow, right, rightRow);
        }
        if (Vectors.areAlike(left, leftRow, right, rightRow)) {
            return 0;
        }
        var both = new ByteWriter(32);
        left.write(leftRow, both);
        int middle = both.size();
        right.write(rightRow, both);
        return Arrays.compareUnsigned(both.array(), 0, middle, both.array(), middle, both.size());
    }

    static boolean equal(RowOrder.Part part, Vector values, int first, int second) {
        if (isIdentical(values, first, second)) {
            return true;
        }
        if (values instanceof Vector.Coded coded && coded.get(first) instanceof String text) {
            return text.equals(coded.get(second));
        }
        return !(values instanceof Vector.Longs || values instanceof Utf8Vector)
                && compare(part, values, first, values, second) == 0;
    }

    /** Whether two rows have the same long, bytes or code. If not, they may still be equal. */
    static boolean isIdentical(Vector values, int first, int second) {
        if (values instanceof Vector.Coded coded) {
            return coded.codes()[first] == coded.codes()[second];
        }
        if (values instanceof Utf8Vector texts) {
            return texts.isEqual(first, texts, second);
        }
        Vector.Longs longs = Vectors.longsOf(values);
        if (longs.isNull(first) || longs.isNull(second)) {
            return longs.isNull(first) == longs.isNull(second);
        }
        return longs.values()[first] == longs.values()[second]
                && !(values instanceof Vector.Decimals decimals
                        && decimals.scales()[first] != decimals.scales()[second]);
    }

    /** True only if no row equals the one before it. It tells that only of plain longs. */
    static boolean differFromNeighbours(Vector column, int size) {
        if (!(column instanceof Vector.Longs(var _, long[] values, boolean[] nulls)) || nulls != null) {
            return false;
        }
        for (int row = 1; row < size; row++) {
            if (values[row] == values[row - 1]) {
                return false;
            }
        }
        return true;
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
}
