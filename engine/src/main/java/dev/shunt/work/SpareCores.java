package dev.shunt.work;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Holds large merges back while backfills use all of a node's cores. Someone waits for a backfill, and its scans read a snapshot, which no
 * merge speeds up. A merge still gets {@link Credits#LEAST_SHARE} of its time, or runs would pile up during a long migration. Safe from any thread.
 * See journal/merges-and-seeks.md.
 */
public final class SpareCores {
    public static final SpareCores OF_NODE =
            new SpareCores(Runtime.getRuntime().availableProcessors(), System::nanoTime, LockSupport::parkNanos);

    private static final long TURN_NANOS = 5_000_000;

    /** Time that a merge has spent in any other wait counts as work too, so a pause needs a bound. */
    private static final long LONGEST_PAUSE_NANOS = 20 * TURN_NANOS;

    private final int cores;
    private final LongSupplier clock;
    private final LongConsumer sleep;
    private final AtomicInteger backfillTasks = new AtomicInteger();

    SpareCores(int cores, LongSupplier clock, LongConsumer sleep) {
        this.cores = cores;
        this.clock = clock;
        this.sleep = sleep;
    }

    /** Counts each task as taking a core, from when it is submitted until it ends. */
    public Executor ofBackfills(Executor threads) {
        return task -> {
            backfillTasks.incrementAndGet();
            threads.execute(() -> {
                try {
                    task.run();
                } finally {
                    backfillTasks.decrementAndGet();
                }
            });
        };
    }

    /** For one merge, which gives way to late epochs too. */
    public WorkMonitor newMonitor() {
        return new WorkMonitor() {
            private long workingSince = clock.getAsLong();

            @Override
            public void check() {
                long now = clock.getAsLong();
                if (now - workingSince >= TURN_NANOS) {
                    long pause = Math.min(
                            LONGEST_PAUSE_NANOS, (long) ((now - workingSince) * (1 / Credits.LEAST_SHARE - 1)));
                    for (; pause > 0 && backfillTasks.get() >= cores; pause -= TURN_NANOS) {
                        sleep.accept(TURN_NANOS);
                    }
                    workingSince = clock.getAsLong();
                }
                Credits.OF_NODE.giveWay();
            }
        };
    }
}
