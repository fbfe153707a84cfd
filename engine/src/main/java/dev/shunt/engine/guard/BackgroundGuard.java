package dev.shunt.engine.guard;

import dev.shunt.value.Supervision;
import dev.shunt.work.Credits;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Supervises one thread's work outside epochs: a step of a backfill, an estimate or a rehearsal. Nobody waits for that, so
 * only single rows are held to a time, and it gives way to late epochs. It stops when it is interrupted, or is no longer wanted.
 */
public final class BackgroundGuard implements Supervision.Supervisor {
    /** The message completes the word "because". */
    public static final class Overrun extends RuntimeException {
        private static final long serialVersionUID = 1;

        private Overrun(String why) {
            super(why, null, false, false);
        }
    }

    /** Larger rows take turns in a process, so that the limit need not be divided by the number of threads. */
    private static final long MOST_BYTES_OF_A_SMALL_ROW = 4 << 20;

    private static final ReentrantLock LARGE_ROW = new ReentrantLock();

    private final NodeLimit limit;
    private final BooleanSupplier unwanted;
    private final Stopwatch stopwatch;
    private final RowBytes row;
    private long mostHeldBytes;
    private long heldBytes;
    private long rowNanos;

    public BackgroundGuard(NodeLimit limit, BooleanSupplier unwanted) {
        this.limit = limit;
        this.unwanted = unwanted;
        stopwatch = new Stopwatch(limit.meter());
        row = new RowBytes(limit.meter());
        mostHeldBytes = limit.bytes();
    }

    /** Throws an {@link Overrun} if the work passes the limit. */
    public <T> T call(Supplier<T> work) {
        stopwatch.resume();
        heldBytes = 0;
        return Supervision.call(this, work);
    }

    /**
     * Within {@link #call}, does a part of the work whose results are let go at its end. It is broken off without an error once
     * those pass so many bytes, if that is less than the limit.
     */
    public void within(long bytes, Runnable part) {
        long heldBefore = heldBytes;
        mostHeldBytes = heldBefore + Math.min(limit.bytes() - heldBefore, bytes);
        try {
            part.run();
        } catch (Overrun overrun) {
            if (heldBytes <= mostHeldBytes || bytes >= limit.bytes()) {
                throw overrun;
            }
        } finally {
            release();
            heldBytes = heldBefore;
            mostHeldBytes = limit.bytes();
        }
    }

    /** All results so far have been let go. */
    public void releaseResults() {
        heldBytes = 0;
    }

    @Override
    public void hold(long bytes) {
        heldBytes += bytes;
        if (heldBytes > mostHeldBytes) {
            throw tooLarge();
        }
    }

    @Override
    public void check() {
        if (!stopwatch.tick()) {
            return;
        }
        long nanos = stopwatch.lap();
        rowNanos += nanos;
        if (nanos > 0) {
            Credits.OF_NODE.giveWay();
        }
        if (Thread.currentThread().isInterrupted() || (nanos > 0 && unwanted.getAsBoolean())) {
            throw new CancellationException("The work is no longer wanted");
        }
        if (rowNanos > limit.rowTime().toNanos()) {
            throw new Overrun("one row takes over %d s to compute"
                    .formatted(limit.rowTime().toSeconds()));
        }
    }

    @Override
    public void reserve(long bytes) {
        row.reserve(bytes);
        if (row.total() > limit.bytes()) {
            throw tooLarge();
        }
        if (row.total() > MOST_BYTES_OF_A_SMALL_ROW && !LARGE_ROW.isHeldByCurrentThread()) {
            LARGE_ROW.lock();
        }
    }

    @Override
    public void release() {
        rowNanos = 0;
        if (row.release() > 0 && LARGE_ROW.isHeldByCurrentThread()) {
            LARGE_ROW.unlock();
        }
    }

    private Overrun tooLarge() {
        return new Overrun("its values need over %d MB of a node's memory at once".formatted(limit.bytes() >> 20));
    }
}
