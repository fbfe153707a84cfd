package dev.shunt.work;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Holds large merges back while a node computes a backfill. Someone waits for that, and its scans read a snapshot, which no merge speeds up.
 * An idle core does not make a merge free, as both followers must receive and write its file. A merge still gets {@link Credits#LEAST_SHARE} of its
 * time, or runs would pile up during a long migration.
 *
 * <p>For the same reason it gets only a third while epochs are late, even on a node that has cores to spare. That spreads the burst of merges
 * after a backfill. Safe from any thread. See journal/merges-and-seeks.md.
 */
public final class MergePacing {
    public static final MergePacing OF_NODE =
            new MergePacing(Credits.OF_NODE::areEpochsLate, System::nanoTime, LockSupport::parkNanos);

    private static final long TURN_NANOS = 5_000_000;

    /** Time that a merge has spent in any other wait counts as work too, so a pause needs a bound. */
    private static final long LONGEST_PAUSE_NANOS = 20 * TURN_NANOS;

    private static final double SHARE_BESIDE_LATE_EPOCHS = 1.0 / 3;

    private final BooleanSupplier epochsAreLate;
    private final LongSupplier clock;
    private final LongConsumer sleep;
    private final AtomicInteger backfillTasks = new AtomicInteger();

    MergePacing(BooleanSupplier epochsAreLate, LongSupplier clock, LongConsumer sleep) {
        this.epochsAreLate = epochsAreLate;
        this.clock = clock;
        this.sleep = sleep;
    }

    /** Counts each task from when it is submitted until it ends. */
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

    private double share() {
        if (backfillTasks.get() > 0) {
            return Credits.LEAST_SHARE;
        }
        return epochsAreLate.getAsBoolean() ? SHARE_BESIDE_LATE_EPOCHS : 1;
    }

    /** For one merge, which gives way to late epochs too. */
    public WorkMonitor newMonitor() {
        return new WorkMonitor() {
            private long workingSince = clock.getAsLong();

            @Override
            public void check() {
                long now = clock.getAsLong();
                if (now - workingSince >= TURN_NANOS) {
                    double worked = (double) (now - workingSince);
                    for (long paused = 0;
                            paused < LONGEST_PAUSE_NANOS && worked / (worked + paused) > share();
                            paused += TURN_NANOS) {
                        sleep.accept(TURN_NANOS);
                    }
                    workingSince = clock.getAsLong();
                }
                Credits.OF_NODE.giveWay();
            }
        };
    }
}
