package dev.shunt.engine.build;

import java.util.List;

/** Work that is done a step at a time, by one thread at a time. */
interface BuildTask {
    int BATCHES_IN_A_STEP = 64;

    /** The backfills that it works for. If it throws they fail, and once they have all ended it is dropped. */
    List<RunningBackfill> owners();

    /** As in a {@link ScanGrant}. All its owners have the same. */
    default int migration() {
        return owners().getFirst().migration;
    }

    /** Of those that have not begun, the highest goes first. For a scan it is the longest chain of backfills that waits for it. */
    default int priority() {
        return Integer.MAX_VALUE;
    }

    /** About how many stored rows the whole scan has that this is a piece of. 0 for all else, which is short. */
    default long rowsOfItsScan() {
        return 0;
    }

    /** Whether a step may start now, in which case it does. Whoever makes this true wakes the scheduler. */
    default boolean claimStep() {
        return true;
    }

    /** Returns whether there is more to do. */
    boolean step();

    /** Called once, whether it ended, failed or was dropped. */
    default void close() {}
}
