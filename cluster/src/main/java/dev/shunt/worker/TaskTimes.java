package dev.shunt.worker;

import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.EpochWork;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** Times the tasks themselves, by the clock and by their threads' processor time. Safe from any thread. */
public final class TaskTimes implements WorkMeter {
    private record Task(Thread thread, long startedAt, long processorBefore) {}

    private final LongSupplier nanoClock;
    private final ToLongFunction<Thread> processorClock;
    private final Set<Task> running = Collections.newSetFromMap(new IdentityHashMap<>());
    private long countedAt;
    private long busyNanos;

    /** Sums over the tasks that have ended. */
    private long clockNanos;

    private long processorNanos;

    /** @param processorClock the processor time that a thread has used */
    TaskTimes(LongSupplier nanoClock, ToLongFunction<Thread> processorClock) {
        this.nanoClock = nanoClock;
        this.processorClock = processorClock;
    }

    public static TaskTimes ofThisProcess() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return new TaskTimes(
                System::nanoTime,
                thread -> thread.equals(Thread.currentThread())
                        ? threads.getCurrentThreadCpuTime()
                        : threads.getThreadCpuTime(thread.threadId()));
    }

    @Override
    public Executor counting(Executor threads) {
        return body -> threads.execute(() -> {
            Thread thread = Thread.currentThread();
            Task task = taskStarts(thread, processorClock.applyAsLong(thread));
            try {
                body.run();
            } finally {
                taskEnds(task, processorClock.applyAsLong(thread));
            }
        });
    }

    /** Tasks that still run count too, or one that is stuck on the disk would pass for computing. */
    @Override
    public synchronized EpochWork read(EpochId epoch) {
        countUpToNow();
        long clock = clockNanos;
        long processor = processorNanos;
        for (Task task : running) {
            clock += countedAt - task.startedAt;
            processor += processorClock.applyAsLong(task.thread) - task.processorBefore;
        }
        double onAProcessor = clock == 0 ? 1 : Math.clamp((double) processor / clock, 0, 1);
        return new EpochWork(epoch, busyNanos, (long) (busyNanos * onAProcessor));
    }

    @Override
    public synchronized void reset() {
        countUpToNow();
        busyNanos = 0;
        clockNanos = 0;
        processorNanos = 0;
    }

    private synchronized Task taskStarts(Thread thread, long processorBefore) {
        countUpToNow();
        var task = new Task(thread, countedAt, processorBefore);
        running.add(task);
        return task;
    }

    private synchronized void taskEnds(Task task, long processorAfter) {
        countUpToNow();
        running.remove(task);
        clockNanos += countedAt - task.startedAt;
        processorNanos += processorAfter - task.processorBefore;
    }

    private void countUpToNow() {
        long now = nanoClock.getAsLong();
        busyNanos += running.isEmpty() ? 0 : now - countedAt;
        countedAt = now;
    }
}
