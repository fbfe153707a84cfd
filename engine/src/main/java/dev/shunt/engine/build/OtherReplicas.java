package dev.shunt.engine.build;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** What a node needs to lend pieces of its scans to its followers, and to borrow those of the shards that it follows. */
public interface OtherReplicas {
    OtherReplicas NONE = new OtherReplicas() {
        @Override
        public void send(NodeId to, LoanMessage message) {}

        @Override
        public Duration now() {
            return Duration.ZERO;
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public CompletableFuture<StateSnapshot> read(ShardId shard, CheckpointId earliest) {
            return CompletableFuture.failedFuture(new StorageException("This node follows no shard"));
        }
    };

    /** It may arrive late, twice or out of order. If it is lost, the generation must end. */
    void send(NodeId to, LoanMessage message);

    /** The cluster's. */
    default int featureLevel() {
        return Integer.MAX_VALUE;
    }

    /** By a monotonic clock. It decides only whether followers are called, and never a row. */
    Duration now();

    /** Runs a task that reads a few blocks. It must not wait for the backfills' threads, which are busiest where help is needed. */
    void execute(Runnable task);

    /** This node's replica at that checkpoint, or at a later one of the same generation. The caller closes it. */
    CompletableFuture<StateSnapshot> read(ShardId shard, CheckpointId earliest);
}
