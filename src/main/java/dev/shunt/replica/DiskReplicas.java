package dev.shunt.replica;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Transport;
import java.nio.file.Path;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;

/** Replicas in one folder. */
public final class DiskReplicas implements ShardReplicas, AutoCloseable {
    public DiskReplicas(Path folder, Transport transport, long heapBudgetBytes, long nativeBudgetBytes, int threads) {}

    @Override
    public boolean holds(ShardId shard, CheckpointId checkpoint) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> install(CheckpointId recorded) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ShardState> lead(ShardId shard, CheckpointId recorded) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<SortedSet<NodeId>> save(
            ShardId shard, CheckpointId parent, CheckpointId checkpoint, Set<NodeId> followers) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> repair(ShardId shard, NodeId from) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Set<ShardId> present() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> discard(ShardId shard) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Pressure pressure() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
