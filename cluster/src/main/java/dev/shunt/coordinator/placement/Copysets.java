package dev.shunt.coordinator.placement;

import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Deals shards to a few sets of three nodes, as only the loss of such a set loses a shard. Each node is in about two, so that its
 * work and its repairs fall to four others. See journal/copysets.md.
 */
final class Copysets {
    private final ClusterShape shape;
    private final int mostShardsOfASet;
    private final List<List<NodeId>> sets = new ArrayList<>();
    private final List<List<NodeId>> byShard = new ArrayList<>();

    // The replicas that each has yet to get.
    private final SortedMap<NodeId, Integer> owedByNode;
    private final SortedMap<String, Integer> owedByHost = new TreeMap<>();

    private Copysets(ClusterShape shape, Map<NodeId, Integer> shares, int mostShardsOfASet) {
        this.shape = shape;
        this.mostShardsOfASet = mostShardsOfASet;
        owedByNode = new TreeMap<>(shares);
        shares.forEach((node, share) -> owedByHost.merge(shape.hostOf(node), share, Integer::sum));
    }

    /**
     * Each shard's nodes. What is left over of a share makes a small set, so the size that leaves the fewest is taken.
     * It stays near half a share, or a lost node's shards would fall unevenly to its partners.
     *
     * @param shares how many replicas each of at least three nodes should have
     */
    static List<List<NodeId>> deal(ClusterShape shape, Map<NodeId, Integer> shares) {
        int half = Math.ceilDiv(ClusterShape.REPLICAS * shape.shardCount(), 2 * shares.size());
        return IntStream.rangeClosed(half, half + Math.min(half / 8, 3))
                .mapToObj(size -> new Copysets(shape, shares, size).deal())
                .min(Comparator.comparingLong(
                        dealt -> dealt.stream().map(Set::copyOf).distinct().count()))
                .orElseThrow();
    }

    private List<List<NodeId>> deal() {
        while (shardsLeft() > 0) {
            var set = new ArrayList<NodeId>();
            while (set.size() < ClusterShape.REPLICAS) {
                set.add(bestBeside(set));
            }
            int shards = shardsFor(set);
            for (NodeId node : set) {
                owedByNode.merge(node, -shards, Integer::sum);
                owedByHost.merge(shape.hostOf(node), -shards, Integer::sum);
            }
            sets.add(set);
            for (int shard = 0; shard < shards; shard++) {
                // They take turns to come first, so that a node leads in all its sets, and its shards fall to all its
                // partners.
                byShard.add(List.copyOf(set));
                Collections.rotate(set, 1);
            }
        }
        return byShard;
    }

    private NodeId bestBeside(List<NodeId> others) {
        List<NodeId> partners = sets.stream()
                .filter(set -> !Collections.disjoint(set, others))
                .flatMap(List::stream)
                .toList();
        return owedByNode.keySet().stream()
                .filter(node -> !others.contains(node))
                .min(Comparator.<NodeId>comparingLong(node -> shape.neighbours(node, others))
                        .thenComparing(node -> owedByHost.get(shape.hostOf(node)) < shardsLeft())
                        .thenComparing(node -> -owedByNode.get(node))
                        .thenComparing(node -> Collections.frequency(partners, node)))
                .orElseThrow();
    }

    /** Enough shards must be left for the nodes and hosts outside the set, each of which can take only one replica of a shard. */
    private int shardsFor(List<NodeId> set) {
        int shards = Math.min(mostShardsOfASet, shardsLeft());
        for (NodeId node : owedByNode.keySet()) {
            int owed = shape.neighbours(node, set) > 0 ? owedByNode.get(node) : owedByHost.get(shape.hostOf(node));
            shards = Math.min(shards, set.contains(node) ? owed : shardsLeft() - owed);
        }
        return Math.max(1, shards);
    }

    private int shardsLeft() {
        return shape.shardCount() - byShard.size();
    }
}
