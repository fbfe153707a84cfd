package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes runs of any size for one piece of work on one shard, such as an epoch or a backfill. A small run stays on the heap, and a large
 * one goes to a file, which a checkpoint takes as it is. Safe from any thread.
 */
public interface RunStore extends AutoCloseable {
    /** Keeps every run on the heap. */
    RunStore HEAP = (shape, work) -> new Output() {
        private final List<WeightedBatch> batches = new ArrayList<>();

        @Override
        public void add(WeightedBatch rows) {
            batches.add(rows);
        }

        @Override
        public Run finish() {
            return Run.onHeap(shape, batches, work);
        }
    };

    Output create(BatchShape shape, WorkContext work);

    /** Its runs can be read until then, and afterwards only if one of the shard's spaces or snapshots holds them. */
    @Override
    default void close() {}

    /** One run in the making, for one thread at a time. */
    interface Output {
        /** Consolidated rows, all of which come after those added before. */
        void add(WeightedBatch rows);

        /** Keeps it off the heap, however small it is. It comes before any rows. */
        default void spill() {}

        Run finish();
    }
}
