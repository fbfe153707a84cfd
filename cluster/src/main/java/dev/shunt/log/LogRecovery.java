package dev.shunt.log;

import dev.shunt.log.raft.LogMessages;
import dev.shunt.log.trust.Floor;
import dev.shunt.log.trust.LogReport;
import dev.shunt.log.trust.Stalemate;
import dev.shunt.loop.Futures;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** What any node can do for a log that has no leader: find out why, and pass on an operator's word. No method blocks. */
public final class LogRecovery {
    private static final long PATIENCE_MILLIS = 1_500;

    private final Transport transport;

    public LogRecovery(Transport transport) {
        this.transport = transport;
    }

    /** Asks every node afresh. */
    public CompletableFuture<Optional<Stalemate>> findStalemate(ClusterShape shape) {
        Map<NodeId, LogReport> reports = new ConcurrentHashMap<>();
        Set<NodeId> members = Set.copyOf(shape.possibleVoters());
        return Futures.all(shape.nodes().stream()
                        .map(node -> transport
                                .call(node, LogMessages.REPORT, null)
                                .orTimeout(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                                .handle((report, _) -> report == null ? null : reports.put(node, report)))
                        .toList())
                .thenApply(_ -> Stalemate.among(reports, members));
    }

    /** Has the survivors take each other's word. That lasts until they next restart, so no copy of a disk has it. */
    public CompletableFuture<?> vouchFor(Stalemate stalemate) {
        Floor floor = Floor.assuming(stalemate.survivors().values());
        return Futures.all(stalemate.survivors().keySet().stream()
                .map(node -> transport.call(node, LogMessages.VOUCH, floor))
                .toList());
    }
}
