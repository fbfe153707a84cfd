package dev.shunt.loop;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs bursts of tasks that take a few milliseconds, and of which the last holds everything up, as in each level of an epoch.
 *
 * <p>A fixed pool of the JDK goes round all its threads, and both that and a fork-join pool wake them one through another. Here the caller
 * wakes each itself. See journal/cost-of-a-write.md.
 */
public final class BurstPool implements Executor {
    private final int mostThreads;
    private final ThreadFactory factory;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Thread> threads = new ArrayList<>();
    private final BitSet idle = new BitSet();

    public BurstPool(int mostThreads, ThreadFactory factory) {
        this.mostThreads = mostThreads;
        this.factory = factory;
    }

    /** It wakes the first thread that is idle, so that the same few do all the work. */
    @Override
    public void execute(Runnable task) {
        Thread sleeper = null;
        synchronized (this) {
            tasks.add(task);
            int first = idle.nextSetBit(0);
            int count = threads.size();
            if (first >= 0) {
                idle.clear(first);
                sleeper = threads.get(first);
            } else if (count < mostThreads) {
                threads.add(factory.newThread(() -> work(count)));
                threads.getLast().start();
            }
        }
        LockSupport.unpark(sleeper);
    }

    private void work(int number) {

        while (true) {
            Runnable task = takeOrBecomeIdle(number);
            if (task != null) {
                run(task);
            } else {

                while (isIdle(number)) {
                    LockSupport.park(this);
                }
            }
        }
    }

    private static void run(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), failure);
        }
        // Or it would stop the next task, and keep the thread from sleeping.
        var _ = Thread.interrupted();
    }

    private synchronized Runnable takeOrBecomeIdle(int number) {
        idle.set(number, tasks.isEmpty());
        return tasks.poll();
    }

    private synchronized boolean isIdle(int number) {
        return idle.get(number);
    }
}
