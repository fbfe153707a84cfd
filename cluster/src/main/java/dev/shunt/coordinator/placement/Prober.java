package dev.shunt.coordinator.placement;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.Prospects;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.ToWorker.Probe;
import dev.shunt.protocol.ToWorker.Report;
import dev.shunt.protocol.Warmth;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;

/** Tells every node what the log has decided, a few times a second. A node that does not answer counts as down. */
public final class Prober {
    private static final Duration INTERVAL = Duration.ofMillis(200);

    private final LeaderTerm term;
    private final Roster roster;
    private final Predicate<NodeId> mayStop;
    private final Function<NodeId, Prospects> prospects;
    private final Set<NodeId> beingTold = new HashSet<>();
    private final Map<NodeId, Long> brokenWhenHeard = new HashMap<>();
    private final Set<NodeId> beingRelayedTo = new HashSet<>();
    private int peersProbed;

    public Prober(LeaderTerm term, Roster roster, Predicate<NodeId> mayStop, Function<NodeId, Prospects> prospects) {
        this.prospects = prospects;
        this.mayStop = mayStop;
        this.term = term;
        this.roster = roster;
    }

    /** Begins to probe the nodes that are new, and gives up on those whose connections have broken. */
    public void review() {
        // The next probe of a killed node would wait seconds to connect, and a generation might start on it.
        for (NodeId node : List.copyOf(roster.reports().keySet())) {
            if (term.transport().brokenConnections(node) != brokenWhenHeard.get(node)) {
                roster.lost(node, new TransportException("the connection to it broke"));
                probeThroughAnother(node);
            }
        }
        while (peersProbed < term.shape().places().size()) {
            probe(new NodeId(peersProbed++));
        }
    }

    private void probe(NodeId node) {
        if (term.hasEnded() || term.shape().membershipStateOf(node) == MembershipState.REMOVED) {
            roster.forget(node);
            term.clock().forget(node);
            return;
        }
        Duration askedAt = term.loop().now();
        term.await(
                term.transport().call(node, ToWorker.PROBE, probeFor(node)),
                report -> {
                    brokenWhenHeard.put(node, term.transport().brokenConnections(node));
                    report.wallMillis()
                            .filter(_ -> !node.equals(term.transport().self()))
                            .ifPresent(millis -> term.clock().heard(node, millis, askedAt));
                    roster.heard(node, report, askedAt);
                    tellShape(node, report.incarnation());
                    countRefusals(report);
                    term.loop().schedule(INTERVAL, () -> probe(node));
                },
                failure -> {
                    roster.lost(node, failure);
                    probeThroughAnother(node);
                    term.clock().forget(node);
                    term.loop().schedule(INTERVAL, () -> probe(node));
                });
    }

    /** Only the link to it may be cut, and its clients are then served all the same. */
    private void probeThroughAnother(NodeId node) {
        if (beingRelayedTo.add(node)) {
            relay(node, 0);
        }
    }

    /** Each failure turns to the next third node. */
    private void relay(NodeId node, int failures) {
        List<NodeId> thirds = roster.reports().entrySet().stream()
                .filter(third -> !third.getKey().equals(term.transport().self())
                        && !third.getValue().silentPeers().contains(node))
                .map(Map.Entry::getKey)
                .toList();
        if (thirds.isEmpty()
                || term.hasEnded()
                || roster.reports().containsKey(node)
                || term.shape().membershipStateOf(node) == MembershipState.REMOVED) {
            beingRelayedTo.remove(node);
            roster.heardThroughAnother(node, Optional.empty());
            return;
        }
        var probe = new ToWorker.RelayedProbe(term.transport().self(), node, probeFor(node));
        term.await(
                term.transport().call(thirds.get(failures % thirds.size()), ToWorker.RELAY_PROBE, probe),
                work -> {
                    roster.heardThroughAnother(node, Optional.of(work));
                    term.loop().schedule(INTERVAL, () -> relay(node, failures));
                },
                _ -> {
                    roster.heardThroughAnother(node, Optional.empty());
                    term.loop().schedule(INTERVAL, () -> relay(node, failures + 1));
                });
    }

    /** A call of its own, because it waits for the node's disk and a probe must not. */
    private void tellShape(NodeId node, long incarnation) {
        if (!roster.knowsShape(node) && beingTold.add(node)) {
            term.await(
                    term.transport().call(node, ToWorker.SHAPE, term.shape()),
                    known -> {
                        beingTold.remove(node);
                        ClusterShape shape = term.shape();
                        long least = leastVersionBeside(known);
                        if (shape.version() < least) {
                            var _ = term.append(new Step.Reshape(
                                    shape.renumbered(shape.maySkipVersions() ? least : shape.version() + 1)));
                        } else {
                            roster.told(node, incarnation, known);
                        }
                    },
                    _ -> beingTold.remove(node));
        }
    }

    /** Nodes take the highest version from each other, so the ledger's must pass any that a vouch gave up, also on nodes that are still away. */
    private long leastVersionBeside(ClusterShape known) {
        ClusterShape shape = term.shape();
        if (!term.followsAVouch()) {
            return 0;
        }
        return Math.max(
                shape.maySkipVersions() ? term.number() : 0,
                known.version() == 0 || known.equals(shape) ? 0 : known.version() + 1);
    }

    private Probe probeFor(NodeId node) {
        // The ledger moves on meanwhile. A node that is let go, and still has the probe's latest epoch, leaves at once.
        boolean isLetGo = mayStop.test(node);
        ClusterState state = term.state();
        var assigned = new TreeSet<ShardId>();
        var repairs = new TreeMap<ShardId, NodeId>();
        var remains = new TreeMap<ShardId, List<NodeId>>();
        var lagging = new TreeSet<ShardId>();
        for (ShardId shard : term.shape().shards()) {
            if (state.placement().of(shard).contains(node)) {
                assigned.add(shard);
                if (!state.placement().of(shard).stream().allMatch(placed -> roster.holds(placed, shard))) {
                    lagging.add(shard);
                }
                if (!roster.holds(node, shard)) {
                    sourceOf(shard, node)
                            .ifPresentOrElse(
                                    source -> repairs.put(shard, source),
                                    () -> remainsOf(shard).ifPresent(nodes -> remains.put(shard, nodes)));
                }
            }
        }
        return new Probe(
                term.number(),
                state.generation().number(),
                state.checkpoint().id(),
                state.published().epoch(),
                term.ledger().latest().epoch(),
                term.ledger().readable().version(),
                roster.retention(),
                assigned,
                repairs,
                remains,
                lagging,
                roster.slowIn(node),
                term.ledger().loads().keptFiles(),
                relieved(),
                isLetGo,
                Optional.of(term.loop().now().toNanos()),
                Optional.of(withTwoHolders(repairs.keySet()))
                        .filter(_ -> term.shape().featureLevel() >= 6),
                Optional.of(prospects.apply(node)).filter(_ -> term.shape().featureLevel() >= Warmth.LEVEL),
                Optional.of(roster.reservedDiskBytes(node))
                        .filter(_ -> term.shape().featureLevel() >= 7));
    }

    private SortedSet<ShardId> withTwoHolders(Set<ShardId> shards) {
        var held = new TreeSet<>(shards);
        held.removeIf(shard -> roster.holders(shard, roster.reports().keySet()).size() < 2);
        return held;
    }

    /** A node that a new coordinator has yet to hear from is not silent, and may still serve reads from before a handover. */
    private SortedSet<NodeId> relieved() {
        var relieved = new TreeSet<>(term.shape().nodes());
        relieved.removeIf(
                node -> (!roster.isSlow(node) && (roster.reports().containsKey(node) || roster.isWorthWaitingFor(node)))
                        || term.state().generation().leaders().contains(node));
        return relieved;
    }

    /** Many shards have the same holders, which take turns. A stand-in has kept no files from before it was made. */
    private Optional<NodeId> sourceOf(ShardId shard, NodeId repaired) {
        Set<NodeId> unreachable = Optional.ofNullable(roster.reports().get(repaired))
                .<Set<NodeId>>map(Report::silentPeers)
                .orElse(Set.of());
        List<NodeId> home = term.state().placement().homeOf(shard);
        var holders = new ArrayList<>(roster.holders(shard, roster.reports().keySet()));
        holders.removeAll(unreachable);
        Collections.rotate(holders, shard.number());
        return holders.stream()
                .max(Comparator.comparing((NodeId holder) -> !roster.isSlow(holder))
                        .thenComparing(holder -> !roster.isTakingOver(holder))
                        .thenComparing(home::contains));
    }

    private Optional<List<NodeId>> remainsOf(ShardId shard) {
        List<NodeId> nodes = roster.reports().keySet().stream()
                .filter(node -> roster.hasFilesOf(node, shard))
                .toList();
        return Optional.of(nodes)
                .filter(_ -> nodes.size() > 1
                        && roster.isSettled()
                        && roster.isCurrent()
                        && roster.holders(shard, nodes).isEmpty());
    }

    private void countRefusals(Report report) {
        if (report.staleOrders() > 0) {
            var _ = term.append(new Step.CountRefusals(report.staleOrders()));
        }
    }
}
