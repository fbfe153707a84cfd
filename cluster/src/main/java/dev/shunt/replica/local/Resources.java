package dev.shunt.replica.local;

import dev.shunt.loop.LimitedExecutor;
import dev.shunt.replica.files.Scratch;
import dev.shunt.storage.state.StateResources;
import dev.shunt.trace.RunFormat;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What a node's replicas share.
 *
 * @param executor its tasks may block
 * @param disk its tasks wait only for the disk, and never for each other
 * @param beforeInstall may block
 */
public record Resources(
        StateResources states,
        Supplier<RunFormat> format,
        Scratch scratch,
        Executor executor,
        Executor disk,
        Runnable beforeInstall) {
    private static final int MOST_DISK_THREADS = 16;

    public Resources(
            StateResources states,
            Supplier<RunFormat> format,
            Scratch scratch,
            Executor executor,
            Runnable beforeInstall) {
        this(states, format, scratch, executor, new LimitedExecutor(executor, MOST_DISK_THREADS), beforeInstall);
    }

    public <T> CompletableFuture<T> submit(Callable<T> task) {
        return submit(task, executor);
    }

    public static <T> CompletableFuture<T> submit(Callable<T> task, Executor threads) {
        return submitAfter(CompletableFuture.completedFuture(null), task, threads);
    }

    /** Runs a task once another has ended, however it did. If the executor is shut down, the future fails. */
    static <T> CompletableFuture<T> submitAfter(CompletableFuture<?> earlier, Callable<T> task, Executor threads) {
        return earlier.handleAsync((result, failure) -> call(task), threads);
    }

    private static <T> T call(Callable<T> task) {
        try {
            return task.call();
        } catch (Exception e) {
            throw new CompletionException(e);
        }
    }
}
