package dev.shunt.replica.local;

import dev.shunt.replica.files.Scratch;
import dev.shunt.storage.state.StateResources;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** What a node's replicas share. Tasks on the executor may block. */
public record Resources(StateResources states, Scratch scratch, Executor executor) {
    public <T> CompletableFuture<T> submit(Callable<T> task) {
        return submitAfter(CompletableFuture.completedFuture(null), task);
    }

    /** Runs a task once another has ended, however it did. If the executor is shut down, the future fails. */
    <T> CompletableFuture<T> submitAfter(CompletableFuture<?> earlier, Callable<T> task) {
        return earlier.handleAsync((result, failure) -> call(task), executor);
    }

    private static <T> T call(Callable<T> task) {
        try {
            return task.call();
        } catch (Exception e) {
            throw new CompletionException(e);
        }
    }
}
