package dev.shunt.worker;

import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.EpochWork;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Times the tasks themselves, by the clock and by their threads' processor time. Safe from any thread. */
public final class TaskTimes implements WorkMeter {
    private final LongSupplier nanoClock;
    private final ThreadMeter thread;
    private int running;
    private long countedAt;
    private long busyNanos;

    /** Sums over the tasks that have ended. */
    private long clockNanos;

    private long processorNanos;

    public TaskTimes(LongSupplier nanoClock, ThreadMeter thread) {
        this.nanoClock = nanoClock;
        this.thread = thread;
    }

    @Override
    public Executor counting(Executor threads) {
        return task -> threads.execute(() -> {
            long startedAt = taskStarts();
            long processorBefore = thread.processorNanos();
            try {
                task.run();
            } finally {
                taskEnds(startedAt, thread.processorNanos() - processorBefore);
            }
        });
    }

    @Override
    public synchronized EpochWork read(EpochId epoch) {
        countUpToNow();
        double onAProcessor = clockNanos == 0 ? 1 : Math.min(1, (double) processorNanos / clockNanos);
        return new EpochWork(epoch, busyNanos, (long) (busyNanos * onAProcessor));
    }

    @Override
    public synchronized void reset() {
        countUpToNow();
        busyNanos = 0;
        clockNanos = 0;
        processorNanos = 0;
    }

    private synchronized long taskStarts() {
        countUpToNow();
        running++;
        return countedAt;
    }

    private synchronized void taskEnds(long startedAt, long onAProcessor) {
        countUpToNow();
        running--;
        clockNanos += countedAt - startedAt;
        processorNanos += onAProcessor;
    }

    private void countUpToNow() {
        long now = nanoClock.getAsLong();
        busyNanos += running > 0 ? now - countedAt : 0;
        countedAt = now;
    }
}
