package dev.shunt.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** An event loop on a thread of its own. */
public final class ThreadLoop implements EventLoop {
    /** Looking it up takes longer than many of the things that are timed. */
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final ScheduledExecutorService executor;

    public ThreadLoop(String name) {
        executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        var _ = executor.schedule(() -> runLoudly(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public Duration now() {
        return Duration.ofNanos(System.nanoTime());
    }

    @Override
    public int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public long processorNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    /** A scheduled executor would swallow the exception, and leave the loop running on broken state. */
    private static void runLoudly(Runnable task) {
        try {
            task.run();
        } catch (Throwable bug) {
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, bug);
        }
    }
}
