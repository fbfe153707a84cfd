package dev.shunt.work;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Divides a node's cores between prompt work, which is never held, and elastic work: backfills, planning, checks, long scans, repairs and
 * large merges. Elastic work calls {@link #giveWay} every few milliseconds.
 *
 * <p>While epochs are on time, nothing is held. Once they are late, elastic work earns processor time for each core on which no epoch is
 * computing, pays for what it uses, and waits while it is in debt. So a node that waits at a barrier for a slower one holds nothing
 * back, however long the epoch takes. Safe from any thread. See journal/credits.md.
 */
public final class Credits {
    public static final Credits OF_NODE = new Credits(
            Runtime.getRuntime().availableProcessors(),
            System::nanoTime,
            ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
            LockSupport::parkNanos);

    /** The part of the cores that elastic work gets however late epochs are. Admission's bound on a migration's time counts on it. */
    public static final double LEAST_SHARE = 1.0 / 8;

    /** A shorter epoch gains nothing by having the cores to itself: the next would only be smaller, and cost more for each row. */
    static final Duration LATE_AFTER = Duration.ofSeconds(1);

    /** A replay that takes longer has missed the promised lag, and may be waiting for elastic work. */
    static final Duration LONGEST_REPLAY = Duration.ofSeconds(10);

    /** How long a thread sleeps before it looks again, and how much time of each core can be saved up. */
    private static final long TURN_NANOS = 2_000_000;

    private record Epoch(long beganAt, long lateAt, boolean isReplay) {}

    private record Reading(Epoch epoch, long processorNanos) {}

    private final int cores;
    private final LongSupplier clock;
    private final LongSupplier processorNanos;
    private final LongConsumer sleep;
    private final ThreadLocal<Reading> paidUntil = new ThreadLocal<>();

    /** Null between epochs. */
    private volatile Epoch running;

    private boolean lastWasLate;
    private int promptTasks;
    private double balanceNanos;
    private long earnedUntil;

    /** @param processorNanos of the calling thread */
    Credits(int cores, LongSupplier clock, LongSupplier processorNanos, LongConsumer sleep) {
        this.cores = cores;
        this.clock = clock;
        this.processorNanos = processorNanos;
        this.sleep = sleep;
    }

    /** For a node whose time is simulated. Its epochs are never late. */
    public static Credits unlimited() {
        return new Credits(1, () -> 0, () -> 0, _ -> {});
    }

    /** Counts each task of an epoch as taking a core, from when it is submitted until it ends. */
    public Executor prompt(Executor threads) {
        return task -> {
            addPromptTasks(1);
            threads.execute(() -> {
                try {
                    task.run();
                } finally {
                    addPromptTasks(-1);
                }
            });
        };
    }

    /** For an epoch that begins now. A replay is late from its start, and leaves elastic work only the cores that it does not use. */
    public synchronized void watch(CompletableFuture<?> end, boolean isReplay) {
        long now = clock.getAsLong();
        var epoch = new Epoch(now, isReplay || lastWasLate ? now : now + LATE_AFTER.toNanos(), isReplay);
        running = epoch;
        balanceNanos = 0;
        earnedUntil = now;
        var _ = end.whenComplete((_, _) -> ended(epoch));
    }

    @SuppressWarnings("ReferenceEquality") // A generation's last epoch may end after the next one's first has begun.
    private synchronized void ended(Epoch epoch) {
        if (running == epoch) {
            running = null;
            lastWasLate = clock.getAsLong() - epoch.beganAt > LATE_AFTER.toNanos();
        }
    }

    /**
     * For elastic work only, which should hold no lock that an epoch needs. It returns at once unless epochs are late and need the core,
     * or if the thread is interrupted.
     */
    public void giveWay() {
        Epoch epoch = running;
        if (epoch == null || clock.getAsLong() - epoch.lateAt < 0) {
            return;
        }
        var reading = new Reading(epoch, processorNanos.getAsLong());
        Reading before = paidUntil.get();
        long used = before != null && before.epoch.equals(epoch) ? reading.processorNanos - before.processorNanos : 0;
        paidUntil.set(reading);
        while (!pay(epoch, used) && !Thread.currentThread().isInterrupted()) {
            used = 0;
            sleep.accept(TURN_NANOS);
        }
    }

    /** Whether the running epoch is late, or follows one that was, whichever node is to blame. */
    public boolean areEpochsLate() {
        Epoch epoch = running;
        return epoch != null && clock.getAsLong() - epoch.lateAt >= 0;
    }

    /** Returns whether the thread may go on. */
    private synchronized boolean pay(Epoch epoch, long nanos) {
        if (!epoch.equals(running)) {
            return true;
        }
        earn(nanos);
        return promptTasks == 0 || balanceNanos >= 0;
    }

    private synchronized void addPromptTasks(int more) {
        if (running != null) {
            earn(0);
        }
        promptTasks += more;
    }

    private void earn(long spentNanos) {
        long now = clock.getAsLong();
        boolean hasFloor = !running.isReplay || now - running.beganAt > LONGEST_REPLAY.toNanos();
        double freeCores = Math.max(hasFloor ? LEAST_SHARE * cores : 0, cores - promptTasks);
        balanceNanos = Math.min(cores * TURN_NANOS, balanceNanos + freeCores * (now - earnedUntil) - spentNanos);
        earnedUntil = now;
    }
}
