package dev.shunt.health;

import static java.util.stream.Collectors.groupingBy;

import dev.shunt.topology.NodeId;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * How much a node's machine could compute for it, over the last half minute or so. No figure of rows goes into it, so a node with a hot
 * key does not seem slow, and one that is relieved does not seem to have recovered.
 *
 * @param sumsPerSecond by one core that nothing interrupts
 * @param stolen the share of the time in which a core had work that went to other virtual machines
 * @param busy the share of the cores' time that all programs took
 * @param own the share that this node took
 */
public record Capacity(ProcessorTimes.Cores cores, double sumsPerSecond, double stolen, double busy, double own) {
    /** Another program takes all that a node leaves, but would have to share a core that both wanted. */
    private static final double FAIR_SHARE = 0.5;

    /** Neighbours that take a core's time also take its caches, which the sum does not need. */
    private static final double CROWDING = 1.5;

    /** On the kind of machine on which the costs of a migration's work were measured. */
    private static final double USUAL_SUMS_PER_SECOND = 5_000;

    /** How many such cores there are for each shard, which can use no more than one of its node's. Empty if no node is given. */
    public static OptionalDouble usualCoresOfAShard(Map<NodeId, Capacity> nodes, double shardsOfANode) {
        return speeds(nodes).entrySet().stream()
                .mapToDouble(node -> Math.min(
                                node.getValue() / shardsOfANode,
                                nodes.get(node.getKey()).speedOfACore())
                        / USUAL_SUMS_PER_SECOND)
                .average();
    }

    /** How many the nodes can use at once. Those that they share count once. */
    public static int coresOf(Map<NodeId, Capacity> nodes) {
        return nodes.values().stream()
                .map(Capacity::cores)
                .collect(groupingBy(ProcessorTimes.Cores::id))
                .values()
                .stream()
                .mapToInt(shared -> Math.min(
                        shared.getFirst().count(),
                        shared.stream().mapToInt(ProcessorTimes.Cores::quota).sum()))
                .sum();
    }

    private double speedOfACore() {
        return sumsPerSecond * Math.pow(1 - stolen, CROWDING);
    }

    /** In sums a second. Nodes on the same cores get equal parts of one figure, whatever each has measured. */
    public static SortedMap<NodeId, Double> speeds(Map<NodeId, Capacity> nodes) {
        Map<String, List<Capacity>> machines = nodes.values().stream().collect(groupingBy(node -> node.cores.id()));
        var speeds = new TreeMap<NodeId, Double>();
        nodes.forEach((node, capacity) -> speeds.put(node, capacity.speedAmong(machines.get(capacity.cores.id()))));
        return speeds;
    }

    private double speedAmong(List<Capacity> sharers) {
        double otherPrograms = mean(sharers, Capacity::busy) - sharers.size() * mean(sharers, Capacity::own);
        double freeCores = cores.count() * Math.clamp(1 - otherPrograms, FAIR_SHARE, 1);
        return Math.min(cores.quota(), freeCores / sharers.size()) * mean(sharers, Capacity::speedOfACore);
    }

    @Override
    public String toString() {
        return "%.0f sums/s, %.0f%% stolen, %.0f%% busy, %.0f%% own"
                .formatted(sumsPerSecond, 100 * stolen, 100 * busy, 100 * own);
    }

    private static double mean(List<Capacity> nodes, ToDoubleFunction<Capacity> figure) {
        return nodes.stream().mapToDouble(figure).average().orElseThrow();
    }
}
