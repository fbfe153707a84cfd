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

    /**
     * Has the survivors take each other's word. That lasts until they next restart, so no copy of a disk has it.
     *
     * <p>If the word is wrong, nobody here knows which terms were used in the history that is given up, and that may have begun
     * with a vouch for these very disks. The clock is the only thing that was not put back, so the terms go on from that.
     */
    public CompletableFuture<?> vouchFor(Stalemate stalemate) {
        Floor known = Floor.assuming(stalemate.survivors().values());
        long unused = Math.max(System.currentTimeMillis(), ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH);
        var floor = new Floor(Math.max(known.term(), unused), known.position());
        return Futures.all(stalemate.survivors().keySet().stream()
                .map(node -> transport.call(node, LogMessages.VOUCH, floor))
                .toList());
    }
}
