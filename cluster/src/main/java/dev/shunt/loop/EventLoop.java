package dev.shunt.loop;

import dev.shunt.value.SqlException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs tasks one at a time, so that the state they share needs no locks. */
public interface EventLoop extends Executor {
    void schedule(Duration delay, Runnable task);

    /** Time since some fixed moment. It paces work and ends leases; no order of commits rests on it. */
    Duration now();

    /** The time of day. It may jump, so no order of commits rests on it. A coordinator's is the one that the nodes agree on. */
    long wallMillis();

    /** The processor time that the calling thread has used, whichever that is. It stands still while the thread waits for a core. */
    long processorNanos();

    /** How many this process may use. */
    int cores();

    default Duration since(Duration moment) {
        return now().minus(moment);
    }

    /** Handles a future's outcome on this loop. */
    default <T> void await(CompletableFuture<T> future, Consumer<T> onResult, Consumer<Throwable> onFailure) {
        var _ = future.whenComplete((result, failure) -> execute(() -> {
            if (failure == null) {
                onResult.accept(result);
            } else {
                onFailure.accept(Futures.cause(failure));
            }
        }));
    }

    /** Starts an operation on this loop. A {@code SqlException} refuses it; any other exception is a bug. */
    default <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
        var result = new CompletableFuture<T>();
        execute(() -> {
            try {
                Futures.forward(operation.get(), result);
            } catch (SqlException refusal) {
                result.completeExceptionally(refusal);
            }
        });
        return result;
    }
}
