package dev.shunt.trace.files;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Bounds the bulk work that a disk has before it. A disk serves requests in their order, so a flush of the log, which takes no turn, waits for
 * no more than that. See journal/bytes-written.md.
 */
public final class DiskQueue {
    /** That of this node's folder, which has both the log and the shards. */
    public static final DiskQueue OF_NODE = new DiskQueue();

    /** A large file is flushed in steps of this. */
    static final int STEP_BYTES = 2 << 20;

    /** Two steps keep a disk busy. */
    private static final int MOST_BYTES_IN_FLIGHT = 2 * STEP_BYTES;

    /** A manifest or a light checkpoint does not wait behind a backfill. */
    private static final int LEAST_QUEUED_BYTES = 64 << 10;

    /** An append flushes twice, and a client that writes 20 times a second starts to fall behind here. */
    private static final Duration SLOW_FLUSH = Duration.ofMillis(15);

    /** For so long after such a flush the disk counts as congested. */
    private static final Duration CONGESTION = Duration.ofMillis(400);

    /** Lookups get slower while merges wait, so a disk that is always congested only puts each off by this. */
    private static final Duration LONGEST_DEFERRAL = Duration.ofSeconds(8);

    private static final Duration POLL = Duration.ofMillis(20);

    private final LongSupplier clock;
    private final LongConsumer sleeper;
    private volatile long congestedUntil;
    private final Semaphore flushes = new Semaphore(MOST_BYTES_IN_FLIGHT, true);
    private final Semaphore deletions = new Semaphore(1, true);

    public DiskQueue() {
        this(System::nanoTime, LockSupport::parkNanos);
    }

    /** Both count nanoseconds. */
    DiskQueue(LongSupplier clock, LongConsumer sleeper) {
        this.clock = clock;
        this.sleeper = sleeper;
        congestedUntil = clock.getAsLong();
    }

    /** For a small flush behind which writers queue. It goes at once. If it is slow, bulk flushes go half as many at a time, and merges pause. */
    public void flushUrgently(CheckedFiles.Action flush) throws IOException {
        long start = clock.getAsLong();
        flush.run();
        long end = clock.getAsLong();
        if (end - start > SLOW_FLUSH.toNanos()) {
            congestedUntil = end + CONGESTION.toNanos();
        }
    }

    private boolean isCongested() {
        return congestedUntil - clock.getAsLong() > 0;
    }

    /** See {@link Folder#deferral}. */
    Runnable deferral() {
        long deadline = clock.getAsLong() + LONGEST_DEFERRAL.toNanos();
        return () -> {
            while ((isCongested() || ColdReads.OF_NODE.lookupsWaitedWithin(CONGESTION))
                    && deadline - clock.getAsLong() > 0) {
                sleeper.accept(POLL.toNanos());
            }
        };
    }

    /** @param bytes about how many are not yet on the disk */
    void flush(long bytes, CheckedFiles.Action flush) throws IOException {
        int step = bytes < LEAST_QUEUED_BYTES ? 0 : (int) Math.min(bytes, STEP_BYTES);
        inTurn(flushes, isCongested() ? 2 * step : step, flush);
    }

    /** A file system may discard a deleted file's blocks at once, which holds the disk up as writing does. */
    void delete(long bytes, CheckedFiles.Action deletion) throws IOException {
        inTurn(deletions, bytes < STEP_BYTES ? 0 : 1, deletion);
    }

    private static void inTurn(Semaphore turns, int permits, CheckedFiles.Action action) throws IOException {
        if (permits > 0) {
            turns.acquireUninterruptibly(permits);
        }
        try {
            action.run();
        } finally {
            turns.release(permits);
        }
    }
}
