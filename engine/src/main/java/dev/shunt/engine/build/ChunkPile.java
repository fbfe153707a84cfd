package dev.shunt.engine.build;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The chunks that become one run of one part on one shard. */
final class ChunkPile {
    final ScanRange range;
    final int shard;
    final int part;
    private final List<Chunk> chunks = new ArrayList<>();
    long rows;
    long bytes;
    long unpackedBytes;

    ChunkPile(ScanRange range, int shard, int part) {
        this.range = range;
        this.shard = shard;
        this.part = part;
    }

    void add(Chunk chunk) {
        chunks.add(chunk);
        rows += chunk.size();
        bytes += chunk.bytes();
        unpackedBytes += chunk.unpackedBytes();
    }

    /** All its rows as one batch. It lets go of the chunks. */
    WeightedBatch take(BatchShape shape) {
        List<WeightedBatch> pieces = chunks.stream()
                .sorted(Comparator.comparingLong(Chunk::piece))
                .map(chunk -> chunk.rows().get())
                .toList();
        chunks.clear();
        return shape.concatenate(pieces);
    }
}
