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
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Spreads replicas and leaders evenly over nodes and hosts, moving as few as it can, and to where their files are. */
public final class PlacementPolicy {
    private final ClusterShape shape;
    private final SortedSet<NodeId> eligible;
    private final ShardFiles.Locator files;
    private final List<List<NodeId>> replicas = new ArrayList<>();
    private final Map<NodeId, Integer> load = new HashMap<>();

    private PlacementPolicy(ClusterShape shape, SortedSet<NodeId> eligible, ShardFiles.Locator files) {
        this.shape = shape;
        this.files = files;
        this.eligible = eligible;
        eligible.forEach(node -> load.put(node, 0));
    }

    /** Applied to its own result, it changes nothing. A stand-in stays only in the place of a node that is not eligible. */
    static Placement place(
            ClusterShape shape, Placement current, SortedSet<NodeId> eligible, ShardFiles.Locator files) {
        var policy = new PlacementPolicy(shape, eligible, files);
        for (ShardId shard : shape.shards()) {
            var kept = new ArrayList<>(current.of(shard).stream()
                    .filter(eligible::contains)
                    .limit(shape.replicaCount())
                    .toList());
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
                    add(shard, bestFor(shard, ShardFiles.NONE).orElseThrow());
                }
            }
        }
    }

    /** The cheapest moves come first: to nodes that have the files, and of replicas that are not made yet. */
    private void balance() {
        for (ShardFiles worstTarget : ShardFiles.values()) {
            balance(worstTarget, source -> source != ShardFiles.CURRENT);
            balance(worstTarget, _ -> true);
        }
    }

    /** Each move puts a replica on a less shared host or a clearly lighter node, so this ends. */
    private void balance(ShardFiles worstTarget, Predicate<ShardFiles> movable) {
        boolean moved = true;
        while (moved) {
            moved = false;
            for (int shard = 0; shard < replicas.size(); shard++) {
                for (NodeId node : List.copyOf(replicas.get(shard)).reversed()) {
                    moved |= movable.test(filesOn(node, shard)) && improve(shard, node, worstTarget);
                }
            }
        }
    }

    private boolean improve(int shard, NodeId node, ShardFiles worstTarget) {
        List<NodeId> nodes = replicas.get(shard);
        int position = nodes.indexOf(node);
        nodes.remove(position);
        load.merge(node, -1, Integer::sum);
        NodeId best = bestFor(shard, worstTarget).orElse(node);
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
    private Optional<NodeId> bestFor(int shard, ShardFiles worst) {
        List<NodeId> nodes = replicas.get(shard);
        return eligible.stream()
                .filter(node -> !nodes.contains(node) && filesOn(node, shard).compareTo(worst) <= 0)
                .min(suitability(nodes)
                        .thenComparing(node -> filesOn(node, shard))
                        .thenComparingLong(
                                node -> new SplittableRandom(31L * shard + 65_537L * node.number()).nextLong()));
    }

    private ShardFiles filesOn(NodeId node, int shard) {
        return files.on(node, new ShardId(shard));
    }

    private Comparator<NodeId> suitability(List<NodeId> others) {
        return Comparator.<NodeId>comparingLong(node -> shape.neighbours(node, others))
                .thenComparing(load::get);
    }
}
