package dev.shunt.work;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Holds large merges back from when a node computes a backfill until a checkpoint has saved that. Someone waits for both, and the scans read a snapshot, which no merge speeds up.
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
    private final AtomicLong endedTasks = new AtomicLong();

    /** How many of those had ended when the last recorded checkpoint was cut. */
    private final AtomicLong savedTasks = new AtomicLong();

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
                    endedTasks.incrementAndGet();
                    backfillTasks.decrementAndGet();
                }
            });
        };
    }

    /** For a checkpoint that is cut now. The result is to be run once the log has recorded it. */
    public Runnable cutting() {
        long ended = endedTasks.get();
        return () -> savedTasks.accumulateAndGet(ended, Math::max);
    }

    private double share() {
        if (backfillTasks.get() > 0 || savedTasks.get() < endedTasks.get()) {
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
