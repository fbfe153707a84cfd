package dev.shunt.log;

import dev.shunt.log.raft.LogMessages;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** A transport that, while told to, loses the entry with which a move of the voters begins. */
record HeldVoterSet(Transport inner, BooleanSupplier holding) implements Transport {
    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        return holding.getAsBoolean() && endpoint.equals(LogMessages.APPEND) && beginsMove((byte[]) request)
                ? CompletableFuture.failedFuture(new IOException("lost"))
                : inner.call(to, endpoint, request);
    }

    private static boolean beginsMove(byte[] append) {
        try {
            return AppendEntriesRequestProto.parseFrom(append).getEntriesList().stream()
                    .anyMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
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
