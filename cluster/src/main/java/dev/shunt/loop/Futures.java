package dev.shunt.loop;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** What {@link CompletableFuture} lacks. */
public final class Futures {
    private Futures() {}

    /** All results in order. Fails as soon as one does, as the others may be waiting for that one. */
    public static <T> CompletableFuture<List<T>> all(Collection<CompletableFuture<T>> futures) {
        var parts = List.copyOf(futures);
        CompletableFuture<List<T>> all = CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
                .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
        for (CompletableFuture<T> part : parts) {
            var _ = part.exceptionally(failure -> {
                all.completeExceptionally(cause(failure));
                return null;
            });
        }
        return all;
    }

    public static <T> void forward(CompletableFuture<T> from, CompletableFuture<T> to) {
        var _ = from.whenComplete((result, failure) -> {
            if (failure == null) {
                to.complete(result);
            } else {
                to.completeExceptionally(cause(failure));
            }
        });
    }

    public static Throwable cause(Throwable failure) {
        boolean wrapped = failure instanceof CompletionException || failure instanceof ExecutionException;
        return wrapped && failure.getCause() != null ? cause(failure.getCause()) : failure;
    }
}
