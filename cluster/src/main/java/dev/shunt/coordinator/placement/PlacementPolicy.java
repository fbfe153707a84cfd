package dev.shunt.coordinator.placement;

import dev.shunt.ledger.Placement;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayDeque;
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
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Spreads replicas and leaders evenly over nodes and hosts, at first in {@link Copysets}. Later it moves as few as it can, to where
 * their files are, and otherwise so that few sets of nodes share a shard.
 */
public final class PlacementPolicy {
    private final ClusterShape shape;
    private final SortedSet<NodeId> eligible;
    private final ShardFiles.Locator files;
    private final List<List<NodeId>> replicas = new ArrayList<>();
    private final Map<NodeId, Integer> load = new HashMap<>();
    private final Map<Set<NodeId>, Integer> shardsBySet = new HashMap<>();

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
            var kept = new ArrayList<NodeId>();
            policy.replicas.add(kept);
            current.of(shard).stream()
                    .filter(eligible::contains)
                    .limit(shape.replicaCount())
                    .forEach(node -> policy.add(shard.number(), kept.size(), node));
        }
        policy.fill();
        policy.balance();
        if (current.replicas().isEmpty() && eligible.size() > ClusterShape.REPLICAS) {
            policy.regroup();
        }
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
                if (passOn(node, led.get(node) - 2, candidates, leaders, led)) {
                    moved = true;
                }
            }
        }
        return leaders;
    }

    /** Hands one of a node's shards along the shortest chain of other candidates, to one that leads at most {@code light}. */
    private static boolean passOn(
            NodeId from, int light, List<List<NodeId>> candidates, List<NodeId> leaders, Map<NodeId, Integer> led) {
        if (light < Collections.min(led.values())) {
            return false;
        }
        var reachedBy = new HashMap<NodeId, Integer>();
        var givers = new ArrayDeque<>(List.of(from));
        while (!givers.isEmpty()) {
            NodeId giver = givers.remove();
            for (int shard = 0; shard < leaders.size(); shard++) {
                for (NodeId to : leaders.get(shard).equals(giver) ? candidates.get(shard) : List.<NodeId>of()) {
                    if (to.equals(from) || reachedBy.putIfAbsent(to, shard) != null) {
                        continue;
                    }
                    if (led.get(to) <= light) {
                        for (NodeId taker = to; !taker.equals(from); ) {
                            taker = leaders.set(reachedBy.get(taker), taker);
                        }
                        led.merge(from, -1, Integer::sum);
                        led.merge(to, 1, Integer::sum);
                        return true;
                    }
                    givers.add(to);
                }
            }
        }
        return false;
    }

    /** Each node keeps its number of replicas. */
    private void regroup() {
        List<List<NodeId>> dealt = Copysets.deal(shape, load);
        load.replaceAll((_, _) -> 0);
        shardsBySet.clear();
        replicas.forEach(List::clear);
        for (int shard = 0; shard < dealt.size(); shard++) {
            for (NodeId node : dealt.get(shard)) {
                add(shard, replicas.get(shard).size(), node);
            }
        }
        balance();
    }

    private void fill() {
        for (int copies = 1; copies <= Math.min(shape.replicaCount(), eligible.size()); copies++) {
            for (int shard = 0; shard < replicas.size(); shard++) {
                if (replicas.get(shard).size() < copies) {
                    add(shard, copies - 1, bestFor(shard, ShardFiles.NONE).orElseThrow());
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

    /** The heaviest nodes give first, or a few would give so many that they had to be given others. */
    private void balance(ShardFiles worstTarget, Predicate<ShardFiles> movable) {
        for (Integer level = new TreeSet<>(load.values()).lower(Integer.MAX_VALUE);
                level != null;
                level = new TreeSet<>(load.values()).lower(level)) {
            balance(worstTarget, movable, level > Collections.min(load.values()) ? level : 0);
        }
    }

    /** Each move puts a replica on a less shared host or a clearly lighter node, so this ends. */
    private void balance(ShardFiles worstTarget, Predicate<ShardFiles> movable, int leastLoad) {
        boolean moved = true;
        while (moved) {
            moved = false;
            int lightest = Collections.min(load.values());
            for (int shard : thoseOfRareSetsFirst()) {
                for (NodeId node : List.copyOf(replicas.get(shard)).reversed()) {
                    moved |= load.get(node) >= leastLoad
                            && (load.get(node) > lightest + 1 || shape.neighbours(node, replicas.get(shard)) > 1)
                            && movable.test(filesOn(node, shard))
                            && improve(shard, node, worstTarget);
                }
            }
        }
    }

    /** So a node that replaces a lost one takes the replicas that were scattered then. */
    private List<Integer> thoseOfRareSetsFirst() {
        List<Integer> sharing = replicas.stream()
                .map(nodes -> shardsBySet.getOrDefault(Set.copyOf(nodes), 0))
                .toList();
        return IntStream.range(0, replicas.size())
                .boxed()
                .sorted(Comparator.comparing(sharing::get))
                .toList();
    }

    private boolean improve(int shard, NodeId node, ShardFiles worstTarget) {
        List<NodeId> nodes = replicas.get(shard);
        int position = nodes.indexOf(node);
        shardsBySet.merge(Set.copyOf(nodes), -1, Integer::sum);
        nodes.remove(position);
        load.merge(node, -1, Integer::sum);
        NodeId best = bestFor(shard, worstTarget).orElse(node);
        NodeId chosen = suitability(nodes).compare(best, node) < 0 ? best : node;
        add(shard, position, chosen);
        return !chosen.equals(node);
    }

    private void add(int shard, int position, NodeId node) {
        List<NodeId> nodes = replicas.get(shard);
        nodes.add(position, node);
        load.merge(node, 1, Integer::sum);
        if (nodes.size() == Math.min(shape.replicaCount(), eligible.size())) {
            shardsBySet.merge(Set.copyOf(nodes), 1, Integer::sum);
        }
    }

    private int shardsOn(List<NodeId> others, NodeId node) {
        var set = new HashSet<>(others);
        set.add(node);
        return shardsBySet.getOrDefault(set, 0);
    }

    /** Ties are broken differently for each shard, so that a dead node's shards fall to many others. */
    private Optional<NodeId> bestFor(int shard, ShardFiles worst) {
        List<NodeId> nodes = replicas.get(shard);
        return eligible.stream()
                .filter(node -> !nodes.contains(node) && filesOn(node, shard).compareTo(worst) <= 0)
                .min(suitability(nodes)
                        .thenComparing(node -> filesOn(node, shard))
                        .thenComparing(node -> -shardsOn(nodes, node))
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
