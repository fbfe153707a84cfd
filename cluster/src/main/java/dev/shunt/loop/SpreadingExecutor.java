package dev.shunt.loop;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * A fixed pool whose busy threads never share a core. It is for short rounds of tasks that all wait for the slowest.
 *
 * <p>Linux often wakes several threads on one core while others are idle, and is too slow to part them within a round. So
 * the lowest-numbered threads are used first, and the cores are dealt out among as many as have lately been busy at once.
 * With few tasks on a large machine, each thread still has several cores to choose from.
 */
public final class SpreadingExecutor implements Executor {
    private static final int TASKS_BETWEEN_REVIEWS = 1024;

    private final Thread[] threads;
    private final Queue<Runnable> queue = new ArrayDeque<>();
    private final BitSet idle = new BitSet();
    private volatile int threadsInUse = 1;
    private int usedSinceReview;
    private int tasksSinceReview;

    private SpreadingExecutor(int size) {
        threads = new Thread[size];
        idle.set(0, size);
    }

    /** Its threads run as long as the process does. */
    public static Executor start(int size, ThreadFactory factory) {
        var pool = new SpreadingExecutor(size);
        for (int index = 0; index < size; index++) {
            int number = index;
            pool.threads[number] = factory.newThread(() -> pool.work(number));
            pool.threads[number].start();
        }
        return pool;
    }

    @Override
    public void execute(Runnable task) {
        int woken;
        synchronized (this) {
            queue.add(task);
            woken = idle.nextSetBit(0);
            if (woken < 0) {
                return;
            }
            idle.clear(woken);
            countUse(woken);
        }
        LockSupport.unpark(threads[woken]);
    }

    private void countUse(int number) {
        usedSinceReview = Math.max(usedSinceReview, number + 1);
        threadsInUse = Math.max(threadsInUse, usedSinceReview);
        if (++tasksSinceReview == TASKS_BETWEEN_REVIEWS) {
            threadsInUse = usedSinceReview;
            usedSinceReview = 0;
            tasksSinceReview = 0;
        }
    }

    private void work(int number) {
        int confinedAmong = 1;
        while (true) {
            Runnable task = next(number);
            if (task == null) {
                LockSupport.park(this);
                continue;
            }
            int among = threadsInUse;
            if (among != confinedAmong) {
                Affinity.confine(number % among, among);
                confinedAmong = among;
            }
            task.run();
            // An interrupt that was meant for the task would keep the thread from parking.
            var _ = Thread.interrupted();
        }
    }

    /** Null if the thread is to wait until it is woken. */
    private synchronized Runnable next(int number) {
        Runnable task = idle.get(number) ? null : queue.poll();
        idle.set(number, task == null);
        return task;
    }
}
