package dev.shunt.gateway;

import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The transport of a test that answers all calls itself. */
public interface CallsOnly extends Transport {
    @Override
    default NodeId self() {
        return new NodeId(0);
    }

    @Override
    default <Q> CompletableFuture<Void> send(NodeId to, Endpoint<Q, Void> endpoint, Q request) {
        throw new UnsupportedOperationException();
    }

    @Override
    default <Q, R> void serve(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {}

    @Override
    default Set<NodeId> silentPeers() {
        return Set.of();
    }

    @Override
    default long brokenConnections(NodeId peer) {
        return 0;
    }
}
