package dev.shunt.engine;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs tasks until it is closed, and knows when the last of them has ended. */
final class Tasks {
    private final Executor executor;
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private int running;
    private boolean closed;

    Tasks(Executor executor) {
        this.executor = executor;
    }

    <T> CompletableFuture<T> submit(Supplier<T> task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    enter();
                    try {
                        return task.get();
                    } finally {
                        leave();
                    }
                },
                executor);
    }

    /** A task for each item, side by side. */
    <I, T> CompletableFuture<List<T>> submitEach(Collection<I> items, Function<I, T> work) {
        return all(items.stream().map(item -> submit(() -> work.apply(item))).toList());
    }

    static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> results) {
        return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
                .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
    }

    private synchronized void enter() {
        if (closed) {
            throw new CancellationException("The engine is closed");
        }
        running++;
    }

    private void leave() {
        boolean last;
        synchronized (this) {
            last = --running == 0 && closed;
        }
        if (last) {
            drained.complete(null);
        }
    }

    CompletableFuture<Void> close() {
        boolean idle;
        synchronized (this) {
            closed = true;
            idle = running == 0;
        }
        if (idle) {
            drained.complete(null);
        }
        return drained;
    }
}
