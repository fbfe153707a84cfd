package dev.shunt.coordinator.placement;

import dev.shunt.health.Capacity;
import dev.shunt.health.ProcessorTimes.Cores;
import dev.shunt.ledger.Placement;
import dev.shunt.topology.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.stream.IntStream;

/**
 * The model of journal/leaders-by-speed.md. A line of the data has each machine's busy percentage for ten seconds, in which all led four
 * shards. Compile it against target/lib, and run it with "forty.txt 1" or "fifteen.txt 0".
 */
public class Replay {
    static final double OTHER_WORK = 0.4;
    static final double HANDOVER_SECONDS = 3;
    static int nodes;
    static int coordinator;
    static List<List<NodeId>> replicas;

    public static void main(String[] arguments) throws Exception {
        List<double[]> windows = Files.readAllLines(Path.of(arguments[0])).stream()
                .map(line -> Arrays.stream(line.split(" ")).mapToDouble(Double::parseDouble).toArray())
                .toList();
        nodes = windows.getFirst().length;
        coordinator = Integer.parseInt(arguments[1]);
        var shape = new ClusterShape(
                IntStream.range(0, nodes).mapToObj(n -> new Peer(new NodeId(n), "z" + n % 3, "127.0.0.1", n)).toList(), 4 * nodes);
        replicas = PlacementPolicy.place(shape, Placement.NONE, new TreeSet<>(shape.nodes()), (_, _) -> ShardFiles.NONE).replicas();
        for (int reach : new int[] {1, 3}) {
            System.out.printf("%nSpeeds over %d s. As recorded: %d s%n", 10 + 20 * reach, 10 * windows.size());
            compare(IntStream.range(0, windows.size())
                    .mapToObj(at -> mean(windows.subList(Math.max(0, at - reach), Math.min(windows.size(), at + reach + 1))))
                    .toList());
        }
    }

    static double[] mean(List<double[]> windows) {
        return IntStream.range(0, nodes).mapToDouble(n -> windows.stream().mapToDouble(busy -> busy[n]).average().orElseThrow()).toArray();
    }

    static void compare(List<double[]> windows) {
        System.out.printf("any work anywhere: %.0f s%n", windows.stream()
                .mapToDouble(busy -> 10 * nodes / Arrays.stream(busy).map(x -> 1 / x).sum() / max(busy)).sum());
        System.out.printf("leaders, with foresight and free moves: %.0f s%n", windows.stream()
                .mapToDouble(busy -> 10 * time(busy, NodeSpeeds.of(Capacity.speeds(capacities(busy, 1))).leaders(replicas))).sum());
        for (double seen : new double[] {1, 0.5}) {
            balance(windows, seen);
        }
        for (double scans : new double[] {0.3, 0.5}) {
            System.out.printf("pieces of scans, which are %.1f of a node's work: %.0f s%n", scans,
                    windows.stream().mapToDouble(busy -> 10 * withStolenPieces(busy, scans)).sum());
        }
    }

    /** The gauge sees a machine that is x times as slow as x to the power of {@code seen}. */
    static void balance(List<double[]> windows, double seen) {
        var balancer = new LeaderBalancer(new NodeId(coordinator), Duration.ZERO);
        double[] average = new double[nodes];
        double total = 0;
        int moves = 0;
        for (int second = 0; second < 10 * windows.size(); second++) {
            double[] busy = windows.get(second / 10);
            Arrays.setAll(average, n -> average[n] * Math.pow(0.5, 1 / 20.0) + busy[n] / (n == coordinator ? 1 + 0.006 * nodes : 1));
            List<NodeId> before = balancer.leaders(replicas);
            balancer.review(capacities(average, seen), replicas, Duration.ofSeconds(second));
            moves += balancer.leaders(replicas).equals(before) ? 0 : 1;
            total += time(busy, before);
        }
        System.out.printf("leaders, seeing %.2f: %.0f s with %d moves%n", seen, total + moves * HANDOVER_SECONDS, moves);
    }

    static Map<NodeId, Capacity> capacities(double[] busy, double seen) {
        var all = new TreeMap<NodeId, Capacity>();
        for (int n = 0; n < nodes; n++) {
            all.put(new NodeId(n), new Capacity(new Cores("" + n, 4, 4), Math.pow(busy[n], -seen), 0, 0.6, 0.6));
        }
        return all;
    }

    static double time(double[] busy, List<NodeId> leaders) {
        return leaders.stream()
                .mapToDouble(n -> busy[n.number()] * (Collections.frequency(leaders, n) / 4.0 + OTHER_WORK) / (1 + OTHER_WORK))
                .max().orElseThrow() / max(busy);
    }

    /** Each piece goes, at no cost, to the replica that would end it first. */
    static double withStolenPieces(double[] busy, double scans) {
        double[] time = Arrays.stream(busy).map(x -> x * (1 - scans)).toArray();
        for (int piece = 0; piece < 100; piece++) {
            for (List<NodeId> holders : replicas) {
                int n = Collections.min(holders, Comparator.comparingDouble(node -> time[node.number()])).number();
                time[n] += busy[n] * scans / 400;
            }
        }
        return max(time) / max(busy);
    }

    static double max(double[] values) {
        return Arrays.stream(values).max().orElseThrow();
    }
}
