package dev.shunt.value.vector;

import dev.shunt.value.ArrayValue;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.value.Uuid;
import dev.shunt.value.Values;
import java.util.Arrays;

/** Compares values as their bytes in {@link KeyCodec} would compare: ascending, with NULL last. Longs, text and arrays are not encoded. */
public final class KeyOrder {
    private KeyOrder() {}

    public static int compare(Vector left, int leftRow, Vector right, int rightRow) {
        if (left instanceof Utf8Vector one && right instanceof Utf8Vector other) {
            return Utf8Vector.compare(one.bytes(), one.spans()[leftRow], other, rightRow);
        }
        Vector.Longs longs = Vectors.longsOf(left);
        return longs == null || longs.isNull(leftRow)
                ? compare(left.get(leftRow), right, rightRow)
                : compare(longs.form(), longs.values()[leftRow], right, rightRow);
    }

    /** All ones if the first is less, and else 0, with no branch that could be mispredicted. */
    public static int lessMask(long first, long second) {
        long difference = first - second;
        return (int) ((difference ^ ((first ^ second) & (difference ^ first))) >> (Long.SIZE - 1));
    }

    static int compare(LongForm form, long bits, Vector right, int rightRow) {
        Vector.Longs longs = Vectors.longsOf(right);
        if (longs == null || longs.form() != form) {
            return compare(form.toValue(bits), right, rightRow);
        }
        return longs.isNull(rightRow) ? -1 : Long.compare(bits, longs.values()[rightRow]);
    }

    static int compare(Object left, Vector right, int rightRow) {
        if (left == null || right.isNull(rightRow)) {
            return Boolean.compare(left == null, right.isNull(rightRow));
        }
        Object other = right.get(rightRow);
        if (left instanceof String text && other instanceof String otherText) {
            return text.equals(otherText) ? 0 : Values.compare(text, otherText);
        }
        if (left instanceof Uuid uuid && other instanceof Uuid otherUuid) {
            return uuid.compareWith(otherUuid);
        }
        if (left instanceof ArrayValue array && other instanceof ArrayValue otherArray) {
            return array.compareWith(otherArray);
        }
        var both = new ByteWriter(32);
        KeyCodec.write(both, left);
        int middle = both.size();
        KeyCodec.write(both, other);
        return Arrays.compareUnsigned(both.array(), 0, middle, both.array(), middle, both.size());
    }
}
