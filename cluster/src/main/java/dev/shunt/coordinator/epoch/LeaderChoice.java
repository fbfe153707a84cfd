package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.placement.PlacementPolicy;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.Predicate;

/** Which nodes should lead the shards, as things stand. */
final class LeaderChoice {
    private final LeaderTerm term;
    private final Roster roster;
    private final FailingDisks disks;

    LeaderChoice(LeaderTerm term, Roster roster, FailingDisks disks) {
        this.term = term;
        this.roster = roster;
        this.disks = disks;
    }

    /** Whether a new generation would have better leaders, and is not better put off until more replicas are ready. */
    boolean canImproveOn(List<NodeId> leaders) {
        return disks.isEmpty() && allReplicasAreReady() && !approves(leaders);
    }

    /** Whether these are the best placed. */
    boolean approves(List<NodeId> leaders) {
        return disks.isEmpty()
                && readyCandidates(this::shouldNotLead)
                        .map(PlacementPolicy::leaders)
                        .equals(Optional.of(leaders));
    }

    /** Empty while some shard has no usable replica: then the cluster waits, as it must not go on without the data. */
    Optional<List<NodeId>> forANewGeneration() {
        return readyCandidates(this::shouldNotBeginToLead).map(PlacementPolicy::leaders);
    }

    /** Whether each shard has a replica that is up and will stay, even one that has yet to copy the last checkpoint. */
    boolean shardsOutliveTheStops() {
        return term.shape().shards().stream()
                .allMatch(shard -> roster.reports().keySet().stream()
                        .filter(node -> !roster.isStopping(node))
                        .anyMatch(node ->
                                term.state().placement().of(shard).contains(node) || roster.holds(node, shard)));
    }

    /** One that leads a shard which a node that is well could take. */
    Optional<NodeId> slowAmong(List<NodeId> leaders, Predicate<NodeId> slow) {
        if (leaders.stream().noneMatch(slow)) {
            return Optional.empty();
        }
        SortedSet<NodeId> usable = roster.usable();
        return term.shape().shards().stream()
                .filter(shard -> candidates(shard, usable).stream().anyMatch(node -> !shouldNotBeginToLead(node)))
                .map(shard -> leaders.get(shard.number()))
                .filter(slow)
                .findFirst();
    }

    private boolean shouldNotLead(NodeId node) {
        return roster.shouldGiveUpItsShards(node) || roster.isStopping(node);
    }

    private boolean shouldNotBeginToLead(NodeId node) {
        return shouldNotLead(node) || mayBeSlow(node);
    }

    private boolean mayBeSlow(NodeId node) {
        return roster.isSlow(node) || roster.isSuspect(node);
    }

    /** For each shard. Empty if one has none. */
    private Optional<List<List<NodeId>>> readyCandidates(Predicate<NodeId> lastResort) {
        SortedSet<NodeId> usable = roster.usable();
        var candidates = new ArrayList<List<NodeId>>();
        for (ShardId shard : term.shape().shards()) {
            candidates.add(
                    ifPossibleWithout(lastResort, ifPossibleWithout(roster::isStopping, candidates(shard, usable))));
        }
        return candidates.stream().anyMatch(List::isEmpty) ? Optional.empty() : Optional.of(candidates);
    }

    private static List<NodeId> ifPossibleWithout(Predicate<NodeId> unwanted, List<NodeId> nodes) {
        List<NodeId> others = nodes.stream().filter(unwanted.negate()).toList();
        return others.isEmpty() ? nodes : others;
    }

    private List<NodeId> placed(ShardId shard, SortedSet<NodeId> usable) {
        return term.state().placement().of(shard).stream()
                .filter(usable::contains)
                .toList();
    }

    private List<NodeId> candidates(ShardId shard, SortedSet<NodeId> usable) {
        List<NodeId> placed = term.state().placement().of(shard);
        List<NodeId> holders = roster.holders(shard, placed(shard, usable));
        return disks.bestOf(holders.isEmpty() && !placed.isEmpty() ? roster.holders(shard, usable) : holders);
    }

    /** Whether every replica could take a leader now, but for those on slow nodes, which get none. */
    boolean allReplicasAreReady() {
        SortedSet<NodeId> usable = roster.usable();
        return term.shape().shards().stream()
                .allMatch(shard -> term.state().placement().of(shard).stream()
                        .filter(node -> !roster.shouldGiveUpItsShards(node))
                        .allMatch(node -> usable.contains(node) && roster.holds(node, shard) && !mayBeSlow(node)));
    }
}
