package dev.shunt.engine.build;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.PackedColumns;
import java.util.function.Supplier;

/**
 * Rows of one part that have come to one shard, and wait to be sorted. They are packed only if another node sent them.
 *
 * @param piece its place in its scan, by which rows that stay on their shard find back to their order
 * @param bytes what it takes of the heap now
 * @param unpackedBytes and what it will take in the sort
 */
record Chunk(long piece, int size, long bytes, long unpackedBytes, Supplier<WeightedBatch> rows) {
    /** Packed text is smaller than its strings by about this factor. */
    private static final int PACKING = 3;

    static Chunk local(long piece, WeightedBatch rows) {
        long bytes = rows.heapBytes();
        return new Chunk(piece, rows.size(), bytes, bytes, () -> rows);
    }

    static Chunk packed(byte[] bytes) {
        var block = new PackedColumns(bytes);
        long unpacked = Math.max((long) Long.BYTES * block.rows() * block.width(), (long) PACKING * bytes.length);
        return new Chunk(0, block.rows(), bytes.length, unpacked, () -> WeightedBatch.unpack(block, 0, block.rows()));
    }
}
