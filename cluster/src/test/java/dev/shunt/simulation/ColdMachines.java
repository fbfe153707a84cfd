package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.Database;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedCache;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.network.SimulatedWork;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * {@link FortyMachines} at 60,000 changes a second, with their memory and a cloud's ordinary disks, for faults. Each leads four shards of
 * 1.2 GB, follows eight, and can cache 7 GB. Few rows stand for many, so that it is quick. See journal/landing-warm.md.
 */
final class ColdMachines {
    /**
     * @param worstLag from an acknowledgement, or the start of the watch, to the publication
     * @param lowestRate the share of the offered writes that was acknowledged in the worst 10 s
     * @param lastRate the same in the last 10 s
     */
    record Outcome(Duration worstLag, double lowestRate, double lastRate, long generations) {}

    static final SimulatedCache.Model CLOUD = new SimulatedCache.Model(1_200L << 20, 7L << 30, 125 << 20, 3_000);

    private static final int NODES = Integer.getInteger("simulation.nodes", 12);
    private static final int ZONES = 3;
    private static final int SHARDS = 4 * NODES;
    private static final int WRITERS = 16;
    private static final Duration BETWEEN_WRITES = ofMillis(250);
    private static final double WRITES_A_SECOND = WRITERS * 1000.0 / BETWEEN_WRITES.toMillis();

    /** What a shard's share of one second's writes takes on the node's four cores. */
    private static final Duration COMPUTING = ofMillis(25);

    private static final Duration BARRIERS = ofMillis(500);
    private static final Duration A_SAVE = ofSeconds(1);

    final World world = new World(Long.getLong("simulation.seed", 1));
    final SimulatedCluster cluster;
    private final Definition definition = Definition.PLAIN.toggle(Feature.NOTES);
    private long acknowledged;

    /** Each leader has its own shards cached, and nobody those that it follows. */
    ColdMachines(SimulatedCache.Model model) {
        cluster = new SimulatedCluster(
                world,
                Setup.steady()
                        .withNodes(NODES, ZONES)
                        .withShards(SHARDS)
                        .withSlowestTask(ofMillis(1))
                        .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000_000))
                        .with(new Limits(512 << 20, 6_000_000, Integer.MAX_VALUE)));
        cluster.traffic.stop();
        world.await("the graph", ofMinutes(1), cluster.operator.setUp(definition, cluster.rows));
        for (NodeId node : cluster.nodes()) {
            cluster.disk(node).cache().reset(model);
            cluster.disk(node).cache().holdOnly(ledBy(node));
        }
        cluster.network.chargeFor(request -> switch (request) {
            case ToWorker.RunEpoch _ -> BARRIERS;
            case ToWorker.AwaitCheckpoint _ -> A_SAVE;
            case null, default -> Duration.ZERO;
        });
        cluster.network.chargeEachNodeWork(this::workOf);
        startWriters();
    }

    /** Its backfill takes 10 s on any machine. */
    void beginAChange() {
        SlowStages.begin(cluster, ofSeconds(10));
        var _ = cluster.operator.migrate(definition.toggle(Feature.OTHER_KEY));
    }

    /** It is not the coordinator, and the writers do not go through it. */
    NodeId someLeader() {
        return cluster.nodes().reversed().stream()
                .filter(node -> !cluster.log.leader().orElseThrow().equals(node))
                .findFirst()
                .orElseThrow();
    }

    /** The writers go through another. */
    List<NodeId> lastZone() {
        return cluster.nodes().stream()
                .filter(node -> node.number() % ZONES == ZONES - 1)
                .toList();
    }

    Set<ShardId> ledBy(NodeId node) {
        var led = new TreeSet<>(cluster.shape().shards());
        led.removeIf(shard ->
                !cluster.state().generation().leaders().get(shard.number()).equals(node));
        return led;
    }

    Outcome watch(int seconds) {
        long firstGeneration = cluster.state().generation().number();
        cluster.audits.writes().forgetLagsSoFar();
        var totals = new long[seconds + 1];
        totals[0] = acknowledged;
        for (int second = 1; second <= seconds; second++) {
            world.runFor(ofSeconds(1));
            totals[second] = acknowledged;
        }
        List<Double> rates = IntStream.rangeClosed(10, seconds)
                .mapToObj(second -> (totals[second] - totals[second - 10]) / 10 / WRITES_A_SECOND)
                .toList();
        return new Outcome(
                cluster.audits.writes().longestUnseenOnceAcknowledged(),
                Collections.min(rates),
                rates.getLast(),
                cluster.state().generation().number() - firstGeneration);
    }

    private SimulatedWork.Charge workOf(NodeId node, ToWorker.RunEpoch order) {
        Set<ShardId> led = ledBy(node);
        double secondsOfWrites =
                order.writes().stream().mapToLong(Portion::rows).sum() / WRITES_A_SECOND / Math.max(1, led.size());
        Duration onTheDisk =
                cluster.disk(node).cache().lookUp(led, (long) (SimulatedCache.LOOKUPS_A_SECOND * secondsOfWrites));
        Duration computing = ofNanos(1 + (long) (COMPUTING.toNanos() * secondsOfWrites * led.size()));
        return new SimulatedWork.Charge(
                computing,
                (double) computing.toNanos() / computing.plus(onTheDisk).toNanos());
    }

    /** A write has a row for each shard, on average. */
    void startWriters() {
        Client.Reading basis = world.await("a read", ofMinutes(1), client(0).read(true, Duration.ZERO, _ -> false));
        for (int writer = 0; writer < WRITERS; writer++) {
            List<Put> rows = IntStream.range(writer * SHARDS, (writer + 1) * SHARDS)
                    .mapToObj(id ->
                            new Put("notes", id, List.of(1), basis.publication().version()))
                    .toList();
            Supplier<CompletableFuture<Database.Outcome>> write =
                    client(writer % 2).repeating(basis, rows);
            world.after(BETWEEN_WRITES.multipliedBy(writer).dividedBy(WRITERS), () -> keepWriting(write, world.now()));
        }
    }

    /** One that has had to wait makes up for a second of that. */
    private void keepWriting(Supplier<CompletableFuture<Database.Outcome>> write, Duration due) {
        var _ = write.get().whenComplete((_, failure) -> {
            acknowledged += failure == null ? 1 : 0;
            Duration next = Collections.max(
                    List.of(due.plus(BETWEEN_WRITES), world.now().minusSeconds(1)));
            Duration wait = next.minus(world.now());
            world.after(wait.isNegative() ? Duration.ZERO : wait, () -> keepWriting(write, next));
        });
    }

    private Client client(int node) {
        return cluster.member(new NodeId(node)).client();
    }
}
