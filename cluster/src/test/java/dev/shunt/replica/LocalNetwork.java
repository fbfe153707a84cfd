package dev.shunt.replica;

import dev.shunt.codec.Codec;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Transports within one process, whose replies a test can delay or garble. */
public final class LocalNetwork {
    private final Map<NodeId, Member> members = new ConcurrentHashMap<>();
    private final Map<String, UnaryOperator<CompletableFuture<byte[]>>> tampering = new ConcurrentHashMap<>();
    private final Map<String, Consumer<Object>> watchers = new ConcurrentHashMap<>();

    public Transport join(NodeId node) {
        Member member = new Member(node);
        members.put(node, member);
        return member;
    }

    void leave(NodeId node) {
        members.remove(node);
    }

    void tamperWithReplies(String endpoint, UnaryOperator<CompletableFuture<byte[]>> change) {
        tampering.put(endpoint, change);
    }

    void watchRequests(String endpoint, Consumer<Object> watcher) {
        watchers.put(endpoint, watcher);
    }

    private final class Member implements Transport {
        private final NodeId self;
        private final Map<String, Handler<byte[], byte[]>> handlers = new ConcurrentHashMap<>();

        Member(NodeId self) {
            this.self = self;
        }

        @Override
        public NodeId self() {
            return self;
        }

        @Override
        public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
            Member peer = members.get(to);
            if (peer == null) {
                return CompletableFuture.failedFuture(new IOException(to + " is down"));
            }
            watchers.getOrDefault(endpoint.name(), _ -> {}).accept(request);
            CompletableFuture<byte[]> reply = CompletableFuture.completedFuture(Codec.encode(request))
                    .thenCompose(bytes -> peer.handlers.get(endpoint.name()).handle(self, bytes));
            return tampering
                    .getOrDefault(endpoint.name(), UnaryOperator.identity())
                    .apply(reply)
                    .thenApply(bytes -> Codec.decode(bytes, endpoint.reply()));
        }

        @Override
        public <Q> CompletableFuture<Void> send(NodeId to, Endpoint<Q, Void> endpoint, Q request) {
            return call(to, endpoint, request);
        }

        @Override
        public <Q, R> void serve(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
            handlers.put(
                    endpoint.name(),
                    (from, bytes) -> handler.handle(from, Codec.decode(bytes, endpoint.request()))
                            .thenApply(Codec::encode));
        }

        @Override
        public Set<NodeId> silentPeers() {
            return Set.of();
        }

        @Override
        public long brokenConnections(NodeId peer) {
            return 0;
        }
    }
}
