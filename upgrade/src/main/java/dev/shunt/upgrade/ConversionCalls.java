package dev.shunt.upgrade;

import dev.shunt.dataflow.Catalog;
import dev.shunt.loop.Futures;
import dev.shunt.transport.Endpoint;
import dev.shunt.upgrade.agree.Standing;
import dev.shunt.upgrade.released.CommittedTail.FileOfLoad;
import dev.shunt.upgrade.released.ReleasedFolder.ShardCopy;
import dev.shunt.upgrade.released.ReleasedState.CheckpointName;
import dev.shunt.upgrade.released.ReleasedTable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** What nodes with old folders ask each other. */
final class ConversionCalls {
    static final Endpoint<Void, Standing> STANDING = new Endpoint<>("convert_standing", Void.class, Standing.class);
    static final Endpoint<BaseRows, Holdings> HOLDINGS =
            new Endpoint<>("convert_holdings", BaseRows.class, Holdings.class);
    static final Endpoint<ShardRows, Digest> DIGEST = new Endpoint<>("convert_digest", ShardRows.class, Digest.class);
    static final Endpoint<FileOfLoad, FileCopy> FILE = new Endpoint<>("convert_file", FileOfLoad.class, FileCopy.class);

    /** The node writes the rows of its copy to the new cluster. */
    static final Endpoint<WriteShard, Written> WRITE = new Endpoint<>("convert_write", WriteShard.class, Written.class);

    static final Endpoint<Fence, Void> FENCE = new Endpoint<>("convert_fence", Fence.class, Void.class);

    private ConversionCalls() {}

    record BaseRows(CheckpointName checkpoint, List<ReleasedTable> tables) {}

    record ShardRows(ShardCopy copy, BaseRows rows) {}

    /**
     * @param faults why its other copies cannot be used
     * @param isAhead whether one has a later checkpoint, which the log would have recorded if it were whole
     */
    record Holdings(List<Held> held, List<String> faults, boolean isAhead, long freeBytes) {}

    record Held(ShardCopy copy, long bytes) {}

    /** @param hash absent if the copy is damaged */
    record Digest(Optional<String> hash, boolean hasRows) {}

    /** Absent if the node has no sound copy. */
    record FileCopy(Optional<byte[]> contents) {}

    /** @param version that of the shard's source offset now */
    record WriteShard(ShardRows rows, List<Catalog.Writable> tables, long version) {}

    record Written(Optional<String> damage) {}

    /** @param isRecognised whether the node's replicas were found to be this cluster's, though its folder does not say so */
    record Fence(boolean isRecognised) {}

    static <T> CompletableFuture<T> on(Executor executor, Callable<T> work) {
        var result = new CompletableFuture<T>();
        executor.execute(() -> {
            try {
                result.complete(work.call());
            } catch (Exception e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    /** Waits for all, and then throws the first failure. */
    static void awaitAll(List<? extends CompletableFuture<?>> tasks) throws IOException {
        Optional<Throwable> failure = CompletableFuture.allOf(tasks.toArray(CompletableFuture[]::new))
                .handle((_, thrown) -> Optional.ofNullable(thrown).map(Futures::cause))
                .join();
        if (failure.isPresent()) {
            throw failure.get() instanceof IOException own ? own : new IOException(failure.get());
        }
    }
}
