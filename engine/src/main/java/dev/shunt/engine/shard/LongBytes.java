package dev.shunt.engine.shard;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.LongValues;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;

/** Weighs a batch's {@linkplain LongValues long values}. Each row counts, since rows that share a value are stored apart. */
final class LongBytes {
    /** The limits on an epoch's rows allow for so many. */
    private static final int ORDINARY_COLUMNS = 64;

    private LongBytes() {}

    /** The rest of a wider row counts as one long value. */
    static long of(WeightedBatch rows) {
        long bytes = 0;
        int width = 0;
        for (Vector column : rows.columns()) {
            bytes += of(column, rows.size());
            width += column == null ? 0 : 1;
        }
        return bytes + (long) Long.BYTES * rows.size() * Math.max(0, width - ORDINARY_COLUMNS);
    }

    /** The column may be null. */
    static long of(Vector column, int size) {
        long bytes = 0;
        if (column instanceof Vector.Coded(Object[] dictionary, int[] codes)) {
            long ofLast = 0;
            for (int row = 0; row < size; row++) {
                ofLast = row > 0 && codes[row] == codes[row - 1] ? ofLast : LongValues.bytesOf(dictionary[codes[row]]);
                bytes += ofLast;
            }
        } else if (column instanceof Utf8Vector texts) {
            for (int row = 0; row < size; row++) {
                bytes += LongValues.beyondOrdinary(texts.length(row));
            }
        }
        return bytes;
    }
}
