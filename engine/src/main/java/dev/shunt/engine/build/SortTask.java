package dev.shunt.engine.build;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.LargeSort;
import dev.shunt.trace.RunStore;
import dev.shunt.work.WorkContext;
import java.util.List;

/** Makes one run of a pile of chunks. */
record SortTask(ShuffleMemory memory, RunningBackfill owner, ChunkPile pile) implements BuildTask {
    @Override
    public List<RunningBackfill> owners() {
        return List.of(owner);
    }

    /** A peer's rows may come before the shard has begun the epoch that starts the backfill. */
    @Override
    public boolean claimStep() {
        return owner.built(pile.shard) != null && memory.tryBeginSort(pile);
    }

    @Override
    public boolean step() {
        BatchShape shape = owner.parts.get(pile.part).rows();
        try (WorkContext work = owner.newWork()) {
            RunStore.Output run = (isReadAtOnce()
                            ? RunStore.HEAP
                            : owner.built(pile.shard).snapshot.runs())
                    .create(shape, work);
            if (!memory.hasRoomForRuns()) {
                run.spill();
            }
            LargeSort.consolidate(shape, pile.take(shape), work.sizes(), run::add);
            owner.sorted(pile, run.finish());
        } finally {
            memory.endSort(pile);
        }
        return false;
    }

    /** The values of further columns are only on their way to those. Once the scans have ended, a file would save no work. */
    private boolean isReadAtOnce() {
        return owner.backfill.further().isPresent() && !owner.hasPiecesLeft() && memory.hasRoomForRuns();
    }

    @Override
    public void close() {
        memory.free(pile);
    }
}
