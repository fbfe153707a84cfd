package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.placement.PlacementPolicy;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Which nodes should lead the shards, as things stand. */
final class LeaderChoice {
    /**
     * From so many nodes on, the coordinator leads no shard if others can. Every write waits for its cores, and its own work
     * takes half of them on forty machines, so its shards were the last in each backfill. See journal/where-the-time-goes.md.
     */
    private static final int NODES_THAT_SPARE_THE_COORDINATOR = 20;

    private final LeaderTerm term;
    private final Roster roster;
    private final FailingDisks disks;
    private final ColdNodes coldNodes;
    private final Standbys standbys;

    /** Whether the newest generation lacks some of the best placed leaders only because they were not ready. */
    private boolean passedOver;

    LeaderChoice(LeaderTerm term, Roster roster, FailingDisks disks, ColdNodes coldNodes, Standbys standbys) {
        this.standbys = standbys;
        this.coldNodes = coldNodes;
        this.term = term;
        this.roster = roster;
        this.disks = disks;
    }

    /** The leaders to move towards. Empty if that is better put off until more replicas are ready. */
    Optional<List<NodeId>> aim(List<NodeId> leaders) {
        boolean allAreReady = allReplicasAreReady();
        if (!disks.isEmpty() || !(allAreReady || passedOver)) {
            return Optional.empty();
        }
        return readyCandidates(allAreReady ? this::shouldNotLead : this::shouldNotBeginToLead)
                .map(this::bestPlaced)
                .filter(best -> allAreReady || mostLedAmong(best) < mostLedAmong(leaders));
    }

    /** Whether these are the best placed, but for the later steps of a {@link Trial}. */
    boolean approves(List<NodeId> leaders) {
        return disks.isEmpty()
                && readyCandidates(this::shouldNotLead)
                        .filter(candidates -> leadersForNow(candidates).equals(leaders))
                        .filter(candidates -> !coldNodes.anyIsWarmingUp(bestPlaced(candidates)))
                        .isPresent();
    }

    /** Empty while some shard has no usable replica: then the cluster waits, as it must not go on without the data. */
    Optional<List<NodeId>> forANewGeneration() {
        return readyCandidates(this::shouldNotBeginToLead).map(this::leadersForNow);
    }

    void generationStarts(List<NodeId> leaders) {
        passedOver = !readyCandidates(this::shouldNotBeginToLead)
                .map(this::bestPlaced)
                .equals(Optional.of(leaders));
        coldNodes.generationStarts(leaders);
    }

    /** The best placed where they are ready. Any other shard stays where it is warm, or else goes to the warmest. */
    private List<NodeId> leadersForNow(List<List<NodeId>> candidates) {
        List<NodeId> best = bestPlaced(candidates);
        return PlacementPolicy.leaders(standbys.warmestOf(term.shape().shards().stream()
                .map(shard -> warmest(shard, best, candidates.get(shard.number())))
                .toList()));
    }

    private List<NodeId> warmest(ShardId shard, List<NodeId> best, List<NodeId> candidates) {
        NodeId wanted = best.get(shard.number());
        if (coldNodes.mayMove(shard, best)) {
            return List.of(wanted);
        }
        return coldNodes
                .keeperOf(shard)
                .filter(candidates::contains)
                .map(List::of)
                .orElseGet(() -> ifPossibleWithout(coldNodes::isCold, candidates).stream()
                        .sorted(Comparator.comparing(node -> !node.equals(wanted)))
                        .toList());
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

    boolean shouldNotLead(NodeId node) {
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

    private List<NodeId> bestPlaced(List<List<NodeId>> candidates) {
        return PlacementPolicy.leaders(sparingTheCoordinator(candidates));
    }

    /** Not if the busiest node would then lead over a quarter more, as with one shard for each, or when a partner is down. */
    private List<List<NodeId>> sparingTheCoordinator(List<List<NodeId>> candidates) {
        if (term.shape().staying().size() < NODES_THAT_SPARE_THE_COORDINATOR) {
            return candidates;
        }
        List<List<NodeId>> others = candidates.stream()
                .map(nodes -> ifPossibleWithout(term.transport().self()::equals, nodes))
                .toList();
        return 4 * mostLedByOne(others) <= 5 * mostLedByOne(candidates) ? others : candidates;
    }

    private static long mostLedByOne(List<List<NodeId>> candidates) {
        return mostLedAmong(PlacementPolicy.leaders(candidates));
    }

    private static long mostLedAmong(List<NodeId> leaders) {
        return Collections.max(leaders.stream()
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
                .values());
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
