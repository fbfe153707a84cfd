package dev.shunt.engine.shard;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.LongValues;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;

/** Weighs a batch's {@linkplain LongValues long values}. Each row counts, since rows that share a value are stored apart. */
final class LongBytes {
    private LongBytes() {}

    static long of(WeightedBatch rows) {
        long bytes = 0;
        for (Vector column : rows.columns()) {
            bytes += of(column, rows.size());
        }
        return bytes;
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
