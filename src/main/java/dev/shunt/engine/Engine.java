package dev.shunt.engine;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.storage.ShardState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One node's part in computing epochs, for one generation. */
public final class Engine {
    public Engine(NodeId self, List<NodeId> leaders, Map<ShardId, ShardState> led, Outbox outbox, Executor executor) {}

    public CompletableFuture<EpochOutcome> run(
            long epoch, Dataflow dataflow, Map<ShardId, List<RowChange>> changes, long fillRowsPerShard) {
        throw new UnsupportedOperationException();
    }

    public void receive(NodeId from, byte[] message) {}

    public CompletableFuture<Void> close() {
        return CompletableFuture.completedFuture(null);
    }
}
