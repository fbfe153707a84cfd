package dev.shunt.log;

import dev.shunt.log.raft.LogMessages;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A transport whose appends to a node wait for that node's gate, while all else passes. */
record HeldAppends(Transport inner, Map<NodeId, CompletableFuture<Void>> gates) implements Transport {
    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        CompletableFuture<Void> gate = gates.get(to);
        return gate != null && endpoint.equals(LogMessages.APPEND)
                ? gate.thenCompose(_ -> inner.call(to, endpoint, request))
                : inner.call(to, endpoint, request);
    }

    @Override
    public NodeId self() {
        return inner.self();
    }

    @Override
    public <Q> CompletableFuture<Void> send(NodeId to, Endpoint<Q, Void> endpoint, Q request) {
        return inner.send(to, endpoint, request);
    }

    @Override
    public <Q, R> void serve(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
        inner.serve(endpoint, handler);
    }

    @Override
    public Set<NodeId> silentPeers() {
        return inner.silentPeers();
    }

    @Override
    public long brokenConnections(NodeId peer) {
        return inner.brokenConnections(peer);
    }
}
