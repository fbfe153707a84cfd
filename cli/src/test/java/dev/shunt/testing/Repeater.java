package dev.shunt.testing;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** Does a step over and over on a thread of its own. Closing it stops that, and throws whatever the step threw. */
public final class Repeater implements AutoCloseable {
    public interface Step {
        void run(long round) throws Exception;
    }

    private final AtomicLong rounds = new AtomicLong();
    private final FutureTask<Void> task;
    private volatile boolean stopped;

    public Repeater(Step step) {
        task = new FutureTask<>(() -> {
            for (; !stopped; rounds.incrementAndGet()) {
                step.run(rounds.get());
                Thread.sleep(1);
            }
            return null;
        });
        Thread.ofPlatform().daemon().start(task);
    }

    public long rounds() {
        return rounds.get();
    }

    public void stop() throws ExecutionException, InterruptedException {
        stopped = true;
        task.get();
    }

    @Override
    public void close() throws ExecutionException, InterruptedException {
        stop();
    }
}
