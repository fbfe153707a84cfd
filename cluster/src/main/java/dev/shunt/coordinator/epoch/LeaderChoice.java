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
record LeaderChoice(LeaderTerm term, Roster roster, FailingDisks disks) {
    /** Whether these are the best placed. */
    boolean approves(List<NodeId> leaders) {
        return disks.isEmpty()
                && bestLeaders(node -> roster.isSlow(node) || roster.isStopping(node))
                        .equals(Optional.of(leaders));
    }

    /** Empty while some shard has no usable replica: then the cluster waits, as it must not go on without the data. */
    Optional<List<NodeId>> forANewGeneration() {
        return bestLeaders(node -> roster.isSlow(node) || roster.isSuspect(node) || roster.isStopping(node));
    }

    /** One that leads a shard which a node that is well could take. */
    Optional<NodeId> slowAmong(List<NodeId> leaders, Predicate<NodeId> slow) {
        if (leaders.stream().noneMatch(slow)) {
            return Optional.empty();
        }
        SortedSet<NodeId> usable = roster.usable();
        return term.shape().shards().stream()
                .filter(shard -> candidates(shard, usable).stream()
                        .anyMatch(node -> !roster.isSlow(node) && !roster.isSuspect(node) && !roster.isStopping(node)))
                .map(shard -> leaders.get(shard.number()))
                .filter(slow)
                .findFirst();
    }

    private Optional<List<NodeId>> bestLeaders(Predicate<NodeId> lastResort) {
        SortedSet<NodeId> usable = roster.usable();
        var candidates = new ArrayList<List<NodeId>>();
        for (ShardId shard : term.shape().shards()) {
            List<NodeId> all = candidates(shard, usable);
            List<NodeId> preferred = all.stream().filter(lastResort.negate()).toList();
            candidates.add(preferred.isEmpty() ? all : preferred);
        }
        return candidates.stream().anyMatch(List::isEmpty)
                ? Optional.empty()
                : Optional.of(PlacementPolicy.leaders(candidates));
    }

    private List<NodeId> candidates(ShardId shard, SortedSet<NodeId> usable) {
        List<NodeId> placed = term.state().placement().of(shard);
        List<NodeId> holders =
                roster.holders(shard, placed.stream().filter(usable::contains).toList());
        return disks.bestOf(holders.isEmpty() && !placed.isEmpty() ? roster.holders(shard, usable) : holders);
    }

    /** Whether every replica could take a leader now, but for those on slow nodes, which get none. */
    boolean allReplicasAreReady() {
        SortedSet<NodeId> usable = roster.usable();
        return term.shape().shards().stream()
                .allMatch(shard -> term.state().placement().of(shard).stream()
                        .filter(node -> !roster.isSlow(node))
                        .allMatch(
                                node -> usable.contains(node) && roster.holds(node, shard) && !roster.isSuspect(node)));
    }
}
