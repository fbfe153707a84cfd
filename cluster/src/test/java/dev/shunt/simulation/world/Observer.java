package dev.shunt.simulation.world;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Verdict;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import java.util.concurrent.CompletableFuture;

/** Sees what the nodes do, at the moment that they do it. It may crash one, and what that was doing is then lost. */
public interface Observer {
    default <Q> void sending(NodeId from, NodeId to, Endpoint<Q, ?> endpoint, Q request) {}

    /** The request has been given to its handler. */
    default void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {}

    default void appending(NodeId author, Entry entry) {}

    /** No node has applied the entry yet. */
    default void committed(Commit commit) {}

    /** A shard's leader has ended an epoch, in a generation that began at {@code start}. */
    default void sealed(ShardId shard, StateReader start, StateReader now) {}

    /** {@code term} is the one in which the entry was appended. */
    @SuppressWarnings("ArrayRecordComponent")
    record Commit(
            long term,
            byte[] bytes,
            Entry entry,
            Verdict verdict,
            ClusterState before,
            ClusterState after,
            CommitPoint end) {}

    /** Whether the rows that an epoch has sent to a store, or to its backfill, are too much for it. */
    default boolean overwhelms(StoreId store) {
        return false;
    }

    /** A shard is about to write to a space. What this throws, the write does. */
    default void writing(int space) {}
}
