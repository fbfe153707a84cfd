package dev.shunt.coordinator.placement;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.ledger.Placement;
import dev.shunt.ledger.Step;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves replicas when nodes come, leave, are gone or stay slow, finds {@link StandIns} until then, and frees the copies that are no longer wanted. */
public final class ReplicaKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaKeeper.class);

    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** A slow node's copies are behind but not lost, so moving them is less urgent than for a node that is gone. */
    private static final Duration PATIENCE_WITH_SLOW = Duration.ofMinutes(10);

    private final LeaderTerm term;
    private final Roster roster;
    private final Stragglers stragglers;
    private Duration nextReview;
    private SortedSet<NodeId> placedOver = new TreeSet<>();
    private boolean placing;

    private boolean discarding;

    public ReplicaKeeper(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
        stragglers = new Stragglers(term.loop());
        nextReview = term.loop().now();
    }

    public void review() {
        if (!roster.isSettled() || term.loop().now().compareTo(nextReview) < 0) {
            return;
        }
        nextReview = term.loop().now().plus(INTERVAL);
        place();
        discard();
    }

    /** Whether the placement has given this node its share, which may be nothing. */
    public boolean hasPlacedOver(NodeId node) {
        return !placing && placedOver.contains(node);
    }

    private void place() {
        if (placing || !roster.isCurrent()) {
            return;
        }
        SortedSet<NodeId> usable = roster.usable();
        stragglers.note(
                usable,
                term.shape().shards().stream()
                        .anyMatch(shard -> roster.holders(shard, usable).isEmpty()));
        Placement current = term.state().placement();
        SortedSet<NodeId> eligible = eligible(usable);
        Placement homes = eligible.equals(placedOver)
                ? current.homes()
                : PlacementPolicy.place(term.shape(), current, eligible, this::filesOn);
        Placement next = new StandIns(term.shape(), usable, this::filesOn, this::freeDiskBytes)
                .addTo(homes, current, possibleStandIns(usable));
        if (next.equals(current)) {
            placedOver = eligible;
            return;
        }
        LOG.info("placing replicas on {}, with {} stand-ins", eligible, next.standInCount());
        placedOver = new TreeSet<>();
        placing = true;
        term.afterwards(term.append(new Step.Place(next)), () -> placing = false);
    }

    private List<NodeId> possibleStandIns(SortedSet<NodeId> usable) {
        return stragglers.areExpected()
                ? List.of()
                : roster.withoutSlow(
                        term.shape().staying().stream().filter(usable::contains).toList());
    }

    private ShardFiles filesOn(NodeId node, ShardId shard) {
        if (roster.holds(node, shard)) {
            return ShardFiles.CURRENT;
        }
        return roster.hasFilesOf(node, shard) ? ShardFiles.BEHIND : ShardFiles.NONE;
    }

    private long freeDiskBytes(NodeId node) {
        return roster.reports().get(node).pressure().freeDiskBytes();
    }

    /** The nodes that may be a shard's home. */
    private SortedSet<NodeId> eligible(SortedSet<NodeId> usable) {
        List<NodeId> staying = term.shape().staying();
        Placement placement = term.state().placement().homes();
        var eligible = new TreeSet<>(usable);
        eligible.retainAll(staying);
        List<NodeId> placed = staying.stream()
                .filter(node -> placement.replicas().isEmpty() || placement.uses(node))
                .toList();
        placed.stream()
                .filter(node -> !roster.isGone(node) || stragglers.keepTheirReplicas())
                .forEach(eligible::add);
        if (placed.size() >= term.shape().replicaCount()) {
            eligible.removeIf(node -> placed.contains(node)
                    ? roster.slowFor(node).compareTo(PATIENCE_WITH_SLOW) > 0
                    : roster.isSlow(node));
        }
        // Any more absent nodes than make up the number would take replicas away from those that are here.
        for (NodeId absent : placed) {
            if (eligible.size() < term.shape().replicaCount()) {
                eligible.add(absent);
            }
        }
        return eligible;
    }

    /**
     * The order goes out only after the log confirms this coordinator. A later one must probe a node before it relies
     * on its replicas, and from then on the node refuses the order.
     */
    private void discard() {
        if (discarding) {
            return;
        }
        var orders = new ArrayList<Map.Entry<NodeId, ToWorker.Discard>>();
        roster.reports()
                .forEach((node, report) -> report.present().stream()
                        .filter(shard -> isSurplus(node, shard))
                        .forEach(shard -> orders.add(Map.entry(
                                node,
                                new ToWorker.Discard(
                                        roster.fence(node),
                                        shard,
                                        term.state().checkpoint().id())))));
        if (!orders.isEmpty()) {
            discarding = true;
            term.afterwards(
                    term.confirm()
                            .thenComposeAsync(
                                    _ -> Futures.all(orders.stream()
                                            .filter(order -> isSurplus(
                                                    order.getKey(),
                                                    order.getValue().shard()))
                                            .map(order -> term.transport()
                                                    .call(order.getKey(), ToWorker.DISCARD, order.getValue()))
                                            .toList()),
                                    term.loop()),
                    () -> discarding = false);
        }
    }

    /** A copy that checkpoints have passed by, which happens only once the placed replicas have all caught up. */
    private boolean isSurplus(NodeId node, ShardId shard) {
        List<NodeId> placed = term.state().placement().of(shard);
        List<NodeId> leaders = term.state().generation().leaders();
        return !leaders.isEmpty()
                && !leaders.get(shard.number()).equals(node)
                && !placed.contains(node)
                && !roster.holds(node, shard)
                && roster.holders(shard, placed).size() >= term.shape().replicaCount();
    }
}
