package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Names for each shard the follower that keeps it warm, and gives lost leaders' shards to those whose disks will have the least to do.
 * That goes by what the nodes report, so a new coordinator chooses alike. See journal/landing-warm.md.
 */
final class Standbys {
    /** So many lookups a second hold no disk up. It is also what leading one more shard counts for. */
    private static final long FEW_MISSES = 100;

    /** Of an ordinary cloud disk. A test would show its burst, and not what it keeps up. */
    private static final double READS_A_SECOND = 3_000;

    private final LeaderTerm term;
    private final Roster roster;
    private final Map<NodeId, SortedSet<ShardId>> byNode = new HashMap<>();

    Standbys(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
    }

    /** One leader's shards go to as many nodes as can be. None is named during a backfill, which needs all the memory and the disk. */
    void review(List<NodeId> leaders, Predicate<NodeId> lastResort) {
        byNode.clear();
        if (!term.state().journal().filling().stream()
                .allMatch(running -> running.progress().finished())) {
            return;
        }
        var byLeader = new HashMap<NodeId, List<NodeId>>();
        for (ShardId shard : term.shape().shards()) {
            NodeId leader = leaders.get(shard.number());
            List<NodeId> others = byLeader.computeIfAbsent(leader, _ -> new ArrayList<>());
            term.state().placement().of(shard).stream()
                    .filter(node -> !node.equals(leader) && roster.reports().containsKey(node))
                    .min(Comparator.comparing(lastResort::test)
                            .thenComparing(node -> Collections.frequency(others, node))
                            .thenComparing(node -> of(node).size()))
                    .ifPresent(node -> {
                        others.add(node);
                        byNode.computeIfAbsent(node, _ -> new TreeSet<>()).add(shard);
                    });
        }
    }

    /** What a replay would wait for the disk, for each second of writes, on the worst taker of any one leader's shards. */
    double secondsToReplayASecond(List<NodeId> leaders) {
        var misses = new HashMap<List<NodeId>, Long>();
        byNode.forEach((node, shards) -> shards.forEach(shard -> misses.merge(
                List.of(leaders.get(shard.number()), node),
                reportedMisses(node, shard).orElse(0L),
                Long::sum)));
        return misses.values().stream().mapToLong(Long::longValue).max().orElse(0) / READS_A_SECOND;
    }

    SortedSet<ShardId> of(NodeId node) {
        return new TreeSet<>(byNode.getOrDefault(node, Collections.emptySortedSet()));
    }

    Map<ShardId, NodeId> leadersOfReplicasOn(NodeId node) {
        List<NodeId> leaders = term.state().generation().leaders();
        var ofReplicas = new TreeMap<ShardId, NodeId>();
        for (ShardId shard :
                leaders.isEmpty() ? List.<ShardId>of() : term.shape().shards()) {
            if (term.state().placement().of(shard).contains(node)) {
                ofReplicas.put(shard, leaders.get(shard.number()));
            }
        }
        return ofReplicas;
    }

    /**
     * Leaves one candidate for each shard that would be cold on any of them. Those for which the choice matters most choose first.
     *
     * @param candidates for each shard. One that has several has lost its leader
     */
    List<List<NodeId>> warmestOf(List<List<NodeId>> candidates) {
        var load = new HashMap<NodeId, Long>();
        var cold = new TreeMap<ShardId, SortedMap<NodeId, Long>>();
        for (ShardId shard : term.shape().shards()) {
            List<NodeId> nodes = candidates.get(shard.number());
            if (nodes.size() == 1) {
                load.merge(
                        nodes.getFirst(),
                        FEW_MISSES + reportedMisses(nodes.getFirst(), shard).orElse(0L),
                        Long::sum);
            } else {
                missesOn(nodes, shard).ifPresent(misses -> cold.put(shard, misses));
            }
        }
        var chosen = new ArrayList<>(candidates);
        for (ShardId shard : cold.keySet().stream()
                .sorted(Comparator.comparing(
                        each -> Collections.min(cold.get(each).values())
                                - Collections.max(cold.get(each).values())))
                .toList()) {
            Map<NodeId, Long> misses = cold.get(shard);
            NodeId taker = Collections.min(
                    candidates.get(shard.number()),
                    Comparator.comparing(node -> load.getOrDefault(node, 0L) + misses.get(node)));
            load.merge(taker, FEW_MISSES + misses.get(taker), Long::sum);
            chosen.set(shard.number(), List.of(taker));
        }
        return chosen;
    }

    /** Empty if none has many. One that does not tell is taken to be as cold as the coldest. */
    private Optional<SortedMap<NodeId, Long>> missesOn(List<NodeId> nodes, ShardId shard) {
        long most = nodes.stream()
                .mapToLong(node -> reportedMisses(node, shard).orElse(0L))
                .max()
                .orElse(0);
        var misses = new TreeMap<NodeId, Long>();
        nodes.forEach(node -> misses.put(node, reportedMisses(node, shard).orElse(most)));
        return most > FEW_MISSES ? Optional.of(misses) : Optional.empty();
    }

    private Optional<Long> reportedMisses(NodeId node, ShardId shard) {
        return Optional.ofNullable(roster.reports().get(node))
                .flatMap(ToWorker.Report::warmth)
                .map(warmth -> warmth.missesASecond().get(shard));
    }
}
