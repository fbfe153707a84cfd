package dev.shunt.engine.build;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.PartShape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Buffers one scan's rows for one segment, and then cuts them into a packed chunk for each shard. */
final class ShuffleWriter {
    private static final long MOST_BUFFERED_BYTES = 8 << 20;

    /** After adding up rows has saved less than a third, so many buffers are sent as they are. */
    private static final int BUFFERS_NOT_TRIED = 7;

    private final ScanPlan.Target target;
    private final PartShape shape;
    private final int shardCount;
    private final int mostRows;
    private final long mostBytes;
    private final List<WeightedBatch> pieces = new ArrayList<>();
    private int rowCount;
    private long bytes;
    private int buffersToSkip;

    ShuffleWriter(ScanPlan.Target target, int shardCount, int mostRows, long mostBytes) {
        this.mostRows = mostRows;
        this.target = target;
        this.shape = target.backfill().backfill.shapes().get(target.segment());
        this.shardCount = shardCount;
        this.mostBytes = Math.min(MOST_BUFFERED_BYTES, mostBytes);
    }

    void add(WeightedBatch rows) {
        if (rows.size() > 0 && !target.backfill().hasEnded()) {
            pieces.add(rows);
            rowCount += rows.size();
            bytes += rows.heapBytes();
            if (rowCount >= mostRows || bytes >= mostBytes) {
                flush();
            }
        }
    }

    void flush() {
        if (pieces.isEmpty()) {
            return;
        }
        WeightedBatch rows = shape.rows().concatenate(pieces);
        pieces.clear();
        rowCount = 0;
        bytes = 0;
        // Whole rows seldom meet, unless one retracts another, as in a patch.
        if ((!shape.accumulators().isEmpty() || rows.hasNegativeWeight()) && buffersToSkip-- <= 0) {
            int before = rows.size();
            rows = shape.rows().consolidate(rows);
            buffersToSkip = 3L * rows.size() > 2L * before ? BUFFERS_NOT_TRIED : 0;
        }
        target.backfill().send(target.segment(), partition(rows));
    }

    /** A chunk for each shard, or null where it gets no row. */
    private byte[][] partition(WeightedBatch rows) {
        return Arrays.stream(shape.rows().partition(rows, shardCount))
                .map(part -> part == null ? null : part.pack())
                .toArray(byte[][]::new);
    }
}
