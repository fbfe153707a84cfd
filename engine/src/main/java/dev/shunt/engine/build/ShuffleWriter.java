package dev.shunt.engine.build;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.PartShape;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gathers what one piece of a scan adds to one part, adds it up if that pays, and cuts it into a batch for each shard. */
final class ShuffleWriter {
    /** After adding up rows has saved less than a third, so many buffers of that part are sent as they are. */
    private static final int BUFFERS_NOT_TRIED = 15;

    private static final long BYTES_IN_THE_CACHE = 1 << 20;

    /** Less is not worth packing for a shard. */
    private static final long BYTES_OF_A_CHUNK = 64 << 10;

    private final ScanPlan.Target target;
    private final PartShape shape;
    private final Capacity capacity;

    /** As the old and the new rows of a patch do. */
    private final boolean mayCancel;

    private final Consumer<WeightedBatch[]> shuffle;
    private final List<WeightedBatch> pieces = new ArrayList<>();
    private int rowCount;
    private long bytes;

    record Capacity(int shardCount, int rows, long bytes) {}

    ShuffleWriter(ScanPlan.Target target, Capacity capacity, Consumer<WeightedBatch[]> shuffle) {
        this.target = target;
        this.shape = target.backfill().parts.get(target.part());
        this.capacity = capacity;
        mayCancel = !target.backfill().backfill.held().isEmpty();
        this.shuffle = shuffle;
    }

    void add(WeightedBatch rows) {
        if (rows.size() > 0 && !target.backfill().hasEnded()) {
            WeightedBatch own = Chunk.standingAlone(rows);
            pieces.add(own);
            rowCount += own.size();
            bytes += own.heapBytes();
            if (rowCount >= capacity.rows || bytes >= capacity.bytes || outgrowsTheCache()) {
                flush();
            }
        }
    }

    /** Only rows that are added up gain by waiting for more. */
    private boolean outgrowsTheCache() {
        return bytes >= Math.max(BYTES_IN_THE_CACHE, BYTES_OF_A_CHUNK * capacity.shardCount)
                && (shape.accumulators().isEmpty() || target.buffersToSkip().get() > 0)
                && !mayCancel;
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
        if ((!shape.accumulators().isEmpty() || rows.hasNegativeWeight())
                && target.buffersToSkip().getAndDecrement() <= 0) {
            int before = rows.size();
            rows = shape.rows().consolidate(rows);
            target.buffersToSkip().set(3L * rows.size() > 2L * before ? BUFFERS_NOT_TRIED : 0);
        }
        if (rows.size() > 0) {
            shuffle.accept(shape.rows().partition(rows, capacity.shardCount));
        }
    }
}
