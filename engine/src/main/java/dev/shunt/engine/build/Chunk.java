package dev.shunt.engine.build;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.value.vector.SortedColumns;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;

/**
 * Rows of one part that have come to one shard, and wait to be sorted. They are packed if another node sent them, or memory is short.
 *
 * @param piece its place in its scan, by which rows that stay on their shard find back to their order
 * @param bytes what it takes of the heap now
 * @param unpackedBytes and what it will take in the sort
 */
record Chunk(long piece, int size, long bytes, long unpackedBytes, SortedColumns rows) {
    /** Packed text is smaller than its strings by about this factor. */
    private static final int PACKING = 3;

    static Chunk local(long piece, WeightedBatch rows) {
        WeightedBatch own = standingAlone(rows);
        long bytes = own.heapBytes();
        return new Chunk(piece, own.size(), bytes, bytes, own);
    }

    /** A selection of rows shares the dictionaries of all that it was taken from, and would keep their values alive uncounted. */
    static WeightedBatch standingAlone(WeightedBatch rows) {
        Vector[] columns = rows.columns().clone();
        for (int column = 0; column < columns.length; column++) {
            if (columns[column] instanceof Vector.Coded(Object[] dictionary, int[] codes)
                    && dictionary.length > 2 * rows.size()) {
                var values = new Object[rows.size()];
                for (int row = 0; row < values.length; row++) {
                    values[row] = dictionary[codes[row]];
                }
                columns[column] = new Vector.Coded(values, Vectors.ascending(values.length));
            } else if (columns[column] instanceof Utf8Vector texts) {
                columns[column] = Vectors.trimmed(texts, rows.size());
            }
            columns[column] = Vectors.encodedIfMany(columns[column], rows.size());
        }
        return new WeightedBatch(columns, rows.weights(), rows.size());
    }

    static Chunk packed(long piece, byte[] bytes) {
        var block = new PackedColumns(bytes);
        long unpacked = Math.max((long) Long.BYTES * block.rows() * block.width(), (long) PACKING * bytes.length)
                + block.prefixBytes();
        return new Chunk(piece, block.rows(), bytes.length, unpacked, block);
    }

    WeightedBatch unpack() {
        return rows instanceof PackedColumns block ? WeightedBatch.unpack(block, 0, size) : (WeightedBatch) rows;
    }
}
