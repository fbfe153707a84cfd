package dev.shunt.engine.build;

import dev.shunt.dataflow.Partitioner;
import dev.shunt.engine.segment.SegmentShape;
import dev.shunt.engine.segment.WeightedRows;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Buffers one scan's rows for one segment, and then cuts them into a packed chunk for each shard. */
final class ShuffleWriter {
    private static final int MOST_BUFFERED_ROWS = 1 << 16;
    private static final long MOST_BUFFERED_BYTES = 8 << 20;

    /** After adding up rows has saved less than a third, so many buffers are sent as they are. */
    private static final int BUFFERS_NOT_TRIED = 7;

    private final ScanPlan.Target target;
    private final SegmentShape shape;
    private final int shardCount;
    private final long mostBytes;
    private final List<WeightedRows> pieces = new ArrayList<>();
    private int rowCount;
    private long bytes;
    private int buffersToSkip;

    ShuffleWriter(ScanPlan.Target target, int shardCount, long mostBytes) {
        this.target = target;
        this.shape = target.backfill().backfill.shapes().get(target.segment());
        this.shardCount = shardCount;
        this.mostBytes = Math.min(MOST_BUFFERED_BYTES, mostBytes);
    }

    void add(WeightedRows rows) {
        if (rows.size() > 0 && !target.backfill().hasEnded()) {
            pieces.add(rows);
            rowCount += rows.size();
            bytes += rows.heapBytes();
            if (rowCount >= MOST_BUFFERED_ROWS || bytes >= mostBytes) {
                flush();
            }
        }
    }

    void flush() {
        if (pieces.isEmpty()) {
            return;
        }
        WeightedRows rows = shape.concatenate(pieces);
        pieces.clear();
        rowCount = 0;
        bytes = 0;
        // Whole rows seldom meet, unless one retracts another, as in a patch.
        if ((!shape.accumulators().isEmpty() || rows.hasNegativeWeight()) && buffersToSkip-- <= 0) {
            int before = rows.size();
            rows = shape.consolidate(rows);
            buffersToSkip = 3L * rows.size() > 2L * before ? BUFFERS_NOT_TRIED : 0;
        }
        target.backfill().send(target.segment(), partition(rows));
    }

    /** A chunk for each shard, or null where it gets no row. */
    private byte[][] partition(WeightedRows rows) {
        var shards = new int[rows.size()];
        var ends = new int[shardCount + 1];
        var key = new ByteWriter();
        for (int row = 0; row < shards.length; row++) {
            key.reset();
            for (int column = 0; column < shape.partitionWidth(); column++) {
                rows.writeKey(column, row, key);
            }
            shards[row] = Partitioner.shardOf(key.array(), key.size(), shardCount);
            ends[shards[row] + 1]++;
        }
        for (int shard = 1; shard <= shardCount; shard++) {
            ends[shard] += ends[shard - 1];
        }
        var order = new int[shards.length];
        for (int row = 0; row < shards.length; row++) {
            order[ends[shards[row]]++] = row;
        }
        WeightedRows byShard = rows.select(order, order.length);
        var chunks = new byte[shardCount][];
        for (int shard = 0, start = 0; shard < shardCount; start = ends[shard++]) {
            chunks[shard] = start == ends[shard]
                    ? null
                    : byShard.slice(start, ends[shard]).pack();
        }
        return chunks;
    }
}
