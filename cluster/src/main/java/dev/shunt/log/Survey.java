package dev.shunt.log;

import dev.shunt.log.raft.LogMessages;
import dev.shunt.log.raft.RaftSettings;
import dev.shunt.log.trust.LogReport;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The latest that each other node has said of its log since this one started. It belongs to one thread. */
final class Survey {
    /** With a margin for clocks that run at different rates. */
    private static final long SETTLING_NANOS = RaftSettings.ACKNOWLEDGEMENT_LIFETIME.toNanos() * 9 / 8;

    private final Transport transport;
    private final Set<NodeId> peers;
    private final Set<NodeId> expected;
    private final Executor thread;
    private final Map<NodeId, LogReport> reports = new HashMap<>();
    private final Set<NodeId> beingAsked = new HashSet<>();
    private final Set<NodeId> tried = new HashSet<>();
    private final Set<NodeId> silent = new HashSet<>();
    private final Set<NodeId> leaders = new HashSet<>();
    private final Set<NodeId> askedEarly = new HashSet<>();
    private final Set<NodeId> introduced = new HashSet<>();
    private Function<NodeId, CompletableFuture<?>> introduction = _ -> CompletableFuture.completedFuture(null);
    private long beganNanos = System.nanoTime();

    /** {@code expected} are the peers that something other than this disk has told of. Others may change both sets. */
    Survey(Transport transport, Set<NodeId> peers, Set<NodeId> expected, Executor thread) {
        this.expected = expected;
        this.transport = transport;
        this.peers = peers;
        this.thread = thread;
        tried.add(transport.self());
    }

    /** It must succeed once with each node before that is asked. */
    void introduceBy(Function<NodeId, CompletableFuture<?>> exchange) {
        introduction = exchange;
    }

    Map<NodeId, LogReport> reports() {
        return Collections.unmodifiableMap(reports);
    }

    /**
     * Whether a floor may rest on these reports. A voter that is not among them may lead, and for a while still count what
     * this node acknowledged before it started. They must then have been asked for after that.
     */
    boolean areConclusive(Map<NodeId, LogReport> heard, Set<NodeId> voters) {
        return voters.stream().allMatch(node -> node.equals(transport.self()) || heard.containsKey(node))
                || voters.stream().noneMatch(node -> heard.containsKey(node) && askedEarly.contains(node));
    }

    /** Without those that did not answer when they were last asked. */
    Map<NodeId, LogReport> reportsOfTheLiving() {
        var living = new HashMap<>(reports);
        living.keySet().removeAll(silent);
        return living;
    }

    Set<NodeId> expected() {
        return Collections.unmodifiableSet(expected);
    }

    /** The slowest to answer may be the only one whose disk is not old. */
    boolean hasTried(Collection<NodeId> nodes) {
        return tried.containsAll(nodes);
    }

    boolean hasHeardEnoughToStandAlone() {
        return hasTried(peers) && reports.keySet().containsAll(expected);
    }

    boolean foundLeader() {
        return !leaders.isEmpty();
    }

    /** What was heard before this node lost something says nothing of what it lost. */
    void forget() {
        reports.clear();
        beganNanos = System.nanoTime();
    }

    /** Asks the voters, and everyone else too if none of them leads, as the voters may have moved. */
    void refresh(Collection<NodeId> voters) {
        var asked = new TreeSet<>(voters);
        asked.addAll(foundLeader() ? leaders : peers);
        asked.remove(transport.self());
        for (NodeId node : asked) {
            if (beingAsked.add(node)) {
                long sentNanos = System.nanoTime();
                var _ = (introduced.contains(node) ? CompletableFuture.completedFuture(null) : introduction.apply(node))
                        .thenCompose(_ -> transport.call(node, LogMessages.REPORT, null))
                        .whenCompleteAsync((report, _) -> record(node, report, sentNanos), thread);
            }
        }
    }

    private void record(NodeId node, LogReport reportOrNull, long sentNanos) {
        beingAsked.remove(node);
        tried.add(node);
        leaders.remove(node);
        if (reportOrNull == null) {
            silent.add(node);
        } else {
            silent.remove(node);
            introduced.add(node);
            reports.put(node, reportOrNull);
            if (sentNanos - beganNanos < SETTLING_NANOS) {
                askedEarly.add(node);
            } else {
                askedEarly.remove(node);
            }
            if (reportOrNull.leads()) {
                leaders.add(node);
            }
        }
    }
}
