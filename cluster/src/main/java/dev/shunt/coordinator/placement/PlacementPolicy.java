package dev.shunt.coordinator.placement;

import dev.shunt.ledger.Placement;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Spreads replicas and leaders evenly over nodes and hosts, moving as few as it can. */
public final class PlacementPolicy {
    private final ClusterShape shape;
    private final SortedSet<NodeId> eligible;
    private final List<List<NodeId>> replicas = new ArrayList<>();
    private final Map<NodeId, Integer> load = new HashMap<>();

    private PlacementPolicy(ClusterShape shape, SortedSet<NodeId> eligible) {
        this.shape = shape;
        this.eligible = eligible;
        eligible.forEach(node -> load.put(node, 0));
    }

    /** Applied to its own result, it changes nothing. */
    static Placement place(ClusterShape shape, Placement current, SortedSet<NodeId> eligible) {
        var policy = new PlacementPolicy(shape, eligible);
        for (ShardId shard : shape.shards()) {
            var kept = new ArrayList<>(current.of(shard));
            kept.retainAll(eligible);
            kept.forEach(node -> policy.load.merge(node, 1, Integer::sum));
            policy.replicas.add(kept);
        }
        policy.fill();
        policy.balance();
        List<NodeId> leaders = leaders(policy.replicas);
        for (int shard = 0; shard < leaders.size(); shard++) {
            policy.replicas.get(shard).remove(leaders.get(shard));
            policy.replicas.get(shard).addFirst(leaders.get(shard));
        }
        return new Placement(policy.replicas);
    }

    /** Picks one of each shard's candidates, the first unless another evens the load. */
    public static List<NodeId> leaders(List<List<NodeId>> candidates) {
        var leaders = new ArrayList<>(candidates.stream().map(List::getFirst).toList());
        var led = new TreeMap<NodeId, Integer>();
        candidates.forEach(nodes -> nodes.forEach(node -> led.put(node, 0)));
        leaders.forEach(node -> led.merge(node, 1, Integer::sum));
        boolean moved = true;
        while (moved) {
            moved = false;
            for (NodeId node : led.keySet()) {
                if (passOn(node, led.get(node) - 2, candidates, leaders, led, new HashSet<>(Set.of(node)))) {
                    moved = true;
                }
            }
        }
        return leaders;
    }

    /** Hands one of a node's shards along a chain of other candidates, to one that leads at most {@code light}. */
    private static boolean passOn(
            NodeId from,
            int light,
            List<List<NodeId>> candidates,
            List<NodeId> leaders,
            Map<NodeId, Integer> led,
            Set<NodeId> visited) {
        for (int shard = 0; shard < leaders.size(); shard++) {
            if (!leaders.get(shard).equals(from)) {
                continue;
            }
            for (NodeId to : candidates.get(shard)) {
                if (visited.add(to) && (led.get(to) <= light || passOn(to, light, candidates, leaders, led, visited))) {
                    leaders.set(shard, to);
                    led.merge(from, -1, Integer::sum);
                    led.merge(to, 1, Integer::sum);
                    return true;
                }
            }
        }
        return false;
    }

    private void fill() {
        for (int copies = 1; copies <= Math.min(shape.replicaCount(), eligible.size()); copies++) {
            for (int shard = 0; shard < replicas.size(); shard++) {
                if (replicas.get(shard).size() < copies) {
                    add(shard, bestFor(shard));
                }
            }
        }
    }

    /** Each move puts a replica on a less shared host or a clearly lighter node, so this ends. */
    private void balance() {
        boolean moved = true;
        while (moved) {
            moved = false;
            for (int shard = 0; shard < replicas.size(); shard++) {
                for (NodeId node : List.copyOf(replicas.get(shard)).reversed()) {
                    moved |= improve(shard, node);
                }
            }
        }
    }

    private boolean improve(int shard, NodeId node) {
        List<NodeId> nodes = replicas.get(shard);
        int position = nodes.indexOf(node);
        nodes.remove(position);
        load.merge(node, -1, Integer::sum);
        NodeId best = bestFor(shard);
        NodeId chosen = suitability(nodes).compare(best, node) < 0 ? best : node;
        nodes.add(position, chosen);
        load.merge(chosen, 1, Integer::sum);
        return !chosen.equals(node);
    }

    private void add(int shard, NodeId node) {
        replicas.get(shard).add(node);
        load.merge(node, 1, Integer::sum);
    }

    /** Ties are broken differently for each shard, so that a dead node's shards fall to many others. */
    private NodeId bestFor(int shard) {
        List<NodeId> nodes = replicas.get(shard);
        return eligible.stream()
                .filter(node -> !nodes.contains(node))
                .min(suitability(nodes)
                        .thenComparingLong(
                                node -> new SplittableRandom(31L * shard + 65_537L * node.number()).nextLong()))
                .orElseThrow();
    }

    private Comparator<NodeId> suitability(List<NodeId> others) {
        return Comparator.<NodeId>comparingLong(node -> shape.neighbours(node, others))
                .thenComparing(load::get);
    }
}
