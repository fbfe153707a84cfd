package dev.shunt.batch;

import dev.shunt.dataflow.Partitioner;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.math.BigDecimal;

/**
 * Hashes keys a column at a time, without encoding them. Keys that are equal have one hash, in whichever kind of vector they are held.
 * The filters of stored runs depend on it, so changing it changes their format.
 */
public final class KeyHashes {
    private static final long OF_NULL = 0x6A09E667F3BCC908L;

    private KeyHashes() {}

    /** For each row, the hash of an order's first {@code width} parts. */
    public static long[] of(RowOrder order, int width, WeightedBatch rows) {
        var hashes = new long[rows.size()];
        for (int part = 0; part < width && hashes.length > 0; part++) {
            int column = order.parts().get(part).column();
            if (column >= 0) {
                add(rows.columns()[column], hashes);
            }
        }
        return hashes;
    }

    private static void add(Vector column, long[] hashes) {
        Vector.Longs longs = Vectors.longsOf(column);
        if (longs == null) {
            long bits = 0;
            for (int row = 0; row < hashes.length; row++) {
                bits = row > 0 && ValueOrder.isIdentical(column, row - 1, row) ? bits : bitsOf(column, row);
                hashes[row] = mix(hashes[row], bits);
            }
            return;
        }
        long[] values = longs.values();
        boolean numeric = longs.form().kind() == LongForm.Kind.NUMERIC;
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] =
                    mix(hashes[row], longs.isNull(row) ? OF_NULL : numeric ? withoutZeros(values[row]) : values[row]);
        }
    }

    private static long bitsOf(Vector column, int row) {
        return column instanceof Utf8Vector texts && !texts.isNull(row)
                ? texts.stringHashCode(row)
                : bitsOf(column.get(row));
    }

    private static long bitsOf(Object value) {
        if (value instanceof String text) {
            return text.hashCode();
        }
        if (value instanceof BigDecimal numeric) {
            return numeric.stripTrailingZeros().unscaledValue().longValue();
        }
        if (value == null) {
            return OF_NULL;
        }
        Object canonical = KeyCodec.canonical(value);
        LongForm form = LongForm.of(canonical);
        if (form != null) {
            return form.toLong(canonical);
        }
        var key = new ByteWriter();
        KeyCodec.write(key, value);
        return Partitioner.hash(key.array(), key.size());
    }

    private static long withoutZeros(long digits) {
        long rest = digits;
        while (rest != 0 && rest % 10 == 0) {
            rest /= 10;
        }
        return rest;
    }

    /** A step of SplitMix64. */
    private static long mix(long hash, long bits) {
        long mixed = hash + bits + 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
