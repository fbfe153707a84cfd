package dev.shunt.coordinator.placement;

import dev.shunt.topology.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** How fast the nodes are, where the median and any that is not named have 1, and the leaders that follow from that. */
record NodeSpeeds(Map<NodeId, Double> relative) {
    static final NodeSpeeds ALIKE = new NodeSpeeds(Map.of());

    /** What a node does for its other replicas and its clients, as a part of what an even share of the leaders costs it. */
    private static final double OTHER_WORK = 0.4;

    /** Over an even share. A failover can give a node as many, so its memory must do for them anyway. */
    private static final double MOST_LEADERS = 1.5;

    /**
     * A lead over the median is only half believed, as the fastest machine of the moment seldom stays so. A lag counts half as much
     * again, as a backfill gets only the time that epochs leave.
     */
    static NodeSpeeds of(Map<NodeId, Double> speeds) {
        double median = speeds.values().stream().sorted().toList().get(speeds.size() / 2);
        var relative = new TreeMap<>(speeds);
        relative.replaceAll((_, speed) -> Math.pow(speed / median, speed > median ? 0.5 : 1.5));
        return new NodeSpeeds(relative);
    }

    NodeSpeeds scaling(NodeId node, double factor) {
        var scaled = new TreeMap<>(relative);
        scaled.put(node, factor * speedOf(node));
        return new NodeSpeeds(scaled);
    }

    /** One of each shard's candidates. They differ from an even spread only as far as that makes the last node finish sooner. */
    List<NodeId> leaders(List<List<NodeId>> candidates) {
        var leaders = new ArrayList<>(PlacementPolicy.leaders(candidates));
        double evenShare = evenShare(candidates);
        boolean moved = !equals(ALIKE);
        while (moved) {
            moved = relieveTheLast(leaders, candidates, evenShare);
        }
        return leaders;
    }

    /** How many times as long the last node takes with the leaders {@code before} as with those {@code after}. */
    double gain(List<NodeId> before, List<NodeId> after, List<List<NodeId>> candidates) {
        double evenShare = evenShare(candidates);
        return longestTime(before, evenShare) / longestTime(after, evenShare);
    }

    /** A node shares its shards with only about four others, so those may have to pass one of theirs on in turn. */
    private boolean relieveTheLast(List<NodeId> leaders, List<List<NodeId>> candidates, double evenShare) {
        SortedMap<NodeId, List<Integer>> led = shardsByLeader(leaders);
        NodeId last = Collections.max(
                led.keySet(), Comparator.comparingDouble(node -> time(node, count(led, node), evenShare)));
        Map<NodeId, Integer> offers = offers(last, led, candidates);
        Optional<NodeId> taker = offers.keySet().stream()
                .filter(node -> count(led, node) < MOST_LEADERS * evenShare)
                .min(Comparator.comparingDouble(node -> time(node, count(led, node) + 1, evenShare)))
                .filter(node -> time(node, count(led, node) + 1, evenShare) < time(last, count(led, last), evenShare));
        NodeId next = taker.orElse(last);
        while (!next.equals(last)) {
            next = leaders.set(offers.get(next), next);
        }
        return taker.isPresent();
    }

    /** The nodes that a chain of moves from {@code first} can reach, the nearest first, with the shard that each would take. */
    private static Map<NodeId, Integer> offers(
            NodeId first, Map<NodeId, List<Integer>> led, List<List<NodeId>> candidates) {
        var offers = new LinkedHashMap<NodeId, Integer>();
        for (var givers = new ArrayDeque<>(List.of(first)); !givers.isEmpty(); ) {
            for (int shard : led.getOrDefault(givers.remove(), List.of())) {
                for (NodeId node : candidates.get(shard)) {
                    if (!node.equals(first) && offers.putIfAbsent(node, shard) == null) {
                        givers.add(node);
                    }
                }
            }
        }
        return offers;
    }

    /** Nothing waits for a node that leads no shard. */
    private double longestTime(List<NodeId> leaders, double evenShare) {
        return shardsByLeader(leaders).entrySet().stream()
                .mapToDouble(led -> time(led.getKey(), led.getValue().size(), evenShare))
                .max()
                .orElseThrow();
    }

    private double time(NodeId node, int shards, double evenShare) {
        return (shards / evenShare + OTHER_WORK) / speedOf(node);
    }

    private double speedOf(NodeId node) {
        return relative.getOrDefault(node, 1.0);
    }

    private static double evenShare(List<List<NodeId>> candidates) {
        return (double) candidates.size()
                / candidates.stream().flatMap(List::stream).distinct().count();
    }

    private static int count(Map<NodeId, List<Integer>> led, NodeId node) {
        return led.getOrDefault(node, List.of()).size();
    }

    private static SortedMap<NodeId, List<Integer>> shardsByLeader(List<NodeId> leaders) {
        var led = new TreeMap<NodeId, List<Integer>>();
        for (int shard = 0; shard < leaders.size(); shard++) {
            led.computeIfAbsent(leaders.get(shard), _ -> new ArrayList<>()).add(shard);
        }
        return led;
    }

    /** Each node's speed and how many shards it leads, the slowest first. */
    String describe(List<NodeId> leaders) {
        return relative.keySet().stream()
                .sorted(Comparator.comparingDouble(this::speedOf))
                .map(node -> String.format(
                        Locale.ROOT, "%s %.2f (%d)", node, speedOf(node), Collections.frequency(leaders, node)))
                .collect(Collectors.joining(", "));
    }
}
