package dev.shunt.simulation;

import static java.time.Duration.ofMillis;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The size and speed of a simulated cluster. Its limits are tiny, so that a few dozen rows meet them all.
 *
 * @param slowestTask how long one task of the engine may take
 * @param longestThought how long a client may wait between its requests
 * @param encoding whether messages go through the codec
 * @param featureLevel the highest that the nodes say they have, which is lower during an upgrade
 * @param cores present if backfills take time by their rows, and not by their tasks
 */
record Setup(
        ClusterShape shape,
        Limits limits,
        SimulatedReplicas.Hardware hardware,
        Duration slowestTask,
        Duration longestThought,
        int orders,
        boolean encoding,
        int featureLevel,
        Optional<SimulatedCores.Model> cores) {

    /** A fill takes many epochs and several checkpoints here, with writes in most of them. */
    static Setup steady() {
        return new Setup(
                shape(3, 3, 4),
                new Limits(100_000, 20, 1),
                new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 80),
                ofMillis(30),
                ofMillis(400),
                48,
                false,
                Format.featureLevel(),
                Optional.empty());
    }

    Setup withNodes(int nodes) {
        return withNodes(nodes, nodes);
    }

    Setup withNodes(int nodes, int hosts) {
        return new Setup(
                shape(nodes, hosts, shape.shardCount()),
                limits,
                hardware,
                slowestTask,
                longestThought,
                orders,
                encoding,
                featureLevel,
                cores);
    }

    Setup withShards(int count) {
        return new Setup(
                new ClusterShape(shape.peers(), count),
                limits,
                hardware,
                slowestTask,
                longestThought,
                orders,
                encoding,
                featureLevel,
                cores);
    }

    Setup withOrders(int count) {
        return new Setup(shape, limits, hardware, slowestTask, longestThought, count, encoding, featureLevel, cores);
    }

    Setup withSlowestTask(Duration other) {
        return new Setup(shape, limits, hardware, other, longestThought, orders, encoding, featureLevel, cores);
    }

    Setup atFeatureLevel(int level) {
        return new Setup(shape, limits, hardware, slowestTask, longestThought, orders, encoding, level, cores);
    }

    Setup with(Limits other) {
        return new Setup(shape, other, hardware, slowestTask, longestThought, orders, encoding, featureLevel, cores);
    }

    Setup with(SimulatedReplicas.Hardware other) {
        return new Setup(shape, limits, other, slowestTask, longestThought, orders, encoding, featureLevel, cores);
    }

    Setup with(SimulatedCores.Model other) {
        return new Setup(
                shape,
                limits,
                hardware,
                slowestTask,
                longestThought,
                orders,
                encoding,
                featureLevel,
                Optional.of(other));
    }

    static Setup draw(World world) {
        int nodes = world.pick(List.of(1, 2, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6));
        int hosts = nodes > 3 && world.chance(0.3) ? 3 : nodes;
        return new Setup(
                shape(nodes, hosts, world.between(1, 5)),
                new Limits(
                        world.pick(List.of(2_000, 100_000)),
                        world.pick(List.of(3, 10, 1_000)),
                        world.pick(List.of(1, 2, 5, 100))),
                new SimulatedReplicas.Hardware(
                        ofMillis(world.pick(List.of(2, 20, 100))),
                        ofMillis(world.pick(List.of(50, 1_000, 4_000))),
                        world.pick(List.of(30, 100, 10_000))),
                ofMillis(world.pick(List.of(5, 40, 100))),
                ofMillis(nodes * world.pick(List.of(250L, 600L, 3_000L))),
                world.between(4, 30),
                world.chance(0.05),
                Format.featureLevel(),
                Optional.empty());
    }

    private static ClusterShape shape(int nodes, int hosts, int shards) {
        return new ClusterShape(
                IntStream.range(0, nodes)
                        .mapToObj(node -> new Peer(new NodeId(node), "host-" + node % hosts, "founder", 1 + node))
                        .toList(),
                shards);
    }
}
