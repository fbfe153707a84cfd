package dev.shunt.loop;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Takes at most so many of another executor's threads. Further tasks wait in order, without one. They must not throw, as a future's never do. */
public final class LimitedExecutor implements Executor {
    private final Executor threads;
    private final int most;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int running;

    public LimitedExecutor(Executor threads, int most) {
        this.threads = threads;
        this.most = most;
    }

    @Override
    public synchronized void execute(Runnable task) {
        if (running == most) {
            waiting.add(task);
            return;
        }
        threads.execute(() -> {
            for (Runnable each = task; each != null; each = next()) {
                each.run();
            }
        });
        running++;
    }

    private synchronized Runnable next() {
        running -= waiting.isEmpty() ? 1 : 0;
        return waiting.poll();
    }
}
