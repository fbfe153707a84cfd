package dev.shunt.log;

import dev.shunt.log.raft.LogMessages;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** A transport that, while told to, loses the entry with which a move of the voters begins, unless it has passed before. */
record HeldVoterSet(Transport inner, BooleanSupplier holding, Set<Long> passed) implements Transport {
    HeldVoterSet(Transport inner, BooleanSupplier holding) {
        this(inner, holding, ConcurrentHashMap.newKeySet());
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        List<Long> moves = endpoint.equals(LogMessages.APPEND) ? movesIn((byte[]) request) : List.of();
        if (holding.getAsBoolean() && !passed.containsAll(moves)) {
            return CompletableFuture.failedFuture(new IOException("lost"));
        }
        passed.addAll(moves);
        return inner.call(to, endpoint, request);
    }

    private static List<Long> movesIn(byte[] append) {
        try {
            return AppendEntriesRequestProto.parseFrom(append).getEntriesList().stream()
                    .filter(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0)
                    .map(LogEntryProto::getIndex)
                    .toList();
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
