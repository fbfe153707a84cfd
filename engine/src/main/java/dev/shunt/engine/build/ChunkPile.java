package dev.shunt.engine.build;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
        if (chunks.size() == 1) {
            return chunks.removeFirst().unpack();
        }
        chunks.sort(Comparator.comparingLong(Chunk::piece));
        WeightedBatch sample =
                Collections.max(chunks, Comparator.comparingInt(Chunk::size)).unpack();
        var builders = new VectorBuilder[shape.width() + 1];
        for (int column = 0; column < builders.length; column++) {
            builders[column] = shape.newColumn(column, (int) rows);
            builders[column].expect(column < shape.width() ? sample.columns()[column] : null);
        }
        for (Chunk chunk : chunks) {
            for (int column = 0; column < builders.length; column++) {
                chunk.rows().copy(column, null, 0, chunk.size(), builders[column]);
            }
        }
        chunks.clear();
        var columns = new Vector[shape.width()];
        Arrays.setAll(columns, column -> builders[column].build());
        return new WeightedBatch(columns, ((Vector.Longs) builders[columns.length].build()).values(), (int) rows);
    }
}
