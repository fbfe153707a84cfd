package dev.shunt.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;

import dev.shunt.change.Phase;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.Database;
import dev.shunt.engine.build.LoanMessage;
import dev.shunt.health.Capacity;
import dev.shunt.health.ProcessorTimes.Cores;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.network.SimulatedWork;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A stand-in for the benchmark on forty machines: the real coordinator and workers, charged with the times that those machines took.
 * Their speeds differ and wander, barriers are slow, and one backfill follows another. See journal/forty-machines-in-simulation.md.
 */
final class FortyMachines {
    /**
     * What happened while the changes ran.
     *
     * @param rate the share of the offered rows that was acknowledged
     * @param lowestRate the same in the worst 10 s
     * @param worstLag from a commit to its publication
     * @param generations those that began
     * @param changes those that went live
     * @param timeToLive their mean
     */
    record Outcome(
            double rate, double lowestRate, Duration worstLag, long generations, int changes, Duration timeToLive) {}

    enum Stages {
        /** They have few rows, and last 10 s on any machine. That is quick to simulate. */
        HELD_UP,

        /** They take each machine as long as its rows do. */
        SCANNED,
        /** As {@link #HELD_UP}, but epochs and saves take what {@link RobbedMachines} says, and the writers' start counts too. */
        ROBBED
    }

    private static final Path SPEEDS = Path.of("cluster/src/test/resources/simulation/forty-machines.txt");

    /** All forty take minutes to simulate, so by default fewer stand for them, each with the same work. */
    private static final int NODES = Integer.getInteger("simulation.nodes", 16);

    /** Those from here on include machines of each kind: sound, slow throughout, and slow for a while. */
    private static final int FIRST_MACHINE = 19;

    private static final int CORES = 4;
    private static final int SECONDS = Integer.getInteger("simulation.seconds", 100);

    /** As in the benchmark, each writer waits for its answer, and then catches up with its schedule. */
    private static final int WRITERS = 16;

    private static final int ROWS_A_WRITE = 625;
    private static final Duration BETWEEN_WRITES = ofMillis(100);
    private static final int ROWS_A_SECOND = 100_000;

    /** On all the cores of an undisturbed machine. Epochs then take an eighth of its time, as its profile showed. */
    private static final Duration A_ROW = ofNanos(1_250L * NODES);

    /** The first epoch of a generation finds the caches cold. */
    private static final int TIMES_WHEN_COLD = 3;

    private static final Duration SHORTEST_BARRIERS = ofMillis(500);
    private static final Duration LONGEST_BARRIERS = ofSeconds(3);
    private static final Duration A_SAVE = ofSeconds(1);
    private static final Duration A_STAGE = ofSeconds(10);

    /** Each shard's scan takes one core for 7 s, and so 10 s on a sound machine beside its other work. */
    private static final int ROWS_OF_A_SHARD = 140;

    private static final SimulatedCores.Model SCANS = new SimulatedCores.Model(CORES, ofMillis(50));

    /** A quarter of a shard's scan. A follower pays it again when it joins one. */
    private static final Duration LOADING_COPIES = ofMillis(1_750);

    /** The share of a sound machine that steady ingest took, for an even share of the leaders. No follower can take that over. */
    private static final double OTHER_WORK = 0.3;

    private final long seed;
    private final Stages stages;
    private final World world;
    private final SimulatedCluster cluster;
    private final double[] speeds = new double[NODES];
    private Definition definition = Definition.PLAIN.toggle(Feature.NOTES);
    private boolean changing;
    private long acknowledged;
    private int changes;
    private Duration timeToLive = Duration.ZERO;

    private FortyMachines(long seed, Stages stages) {
        this.seed = seed;
        this.stages = stages;
        world = new World(seed);
        Setup setup = Setup.steady()
                .withNodes(NODES)
                .withShards(NODES * CORES)
                .withSlowestTask(ofMillis(1))
                .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000_000))
                .with(new Limits(512 << 20, 6_000_000, Integer.MAX_VALUE));
        cluster = new SimulatedCluster(
                world,
                switch (stages) {
                    case HELD_UP -> setup;
                    case ROBBED -> setup.withNodes(RobbedMachines.NODES).withShards(RobbedMachines.NODES);
                    case SCANNED ->
                        setup.withOrders(NODES * CORES * ROWS_OF_A_SHARD).with(SCANS);
                });
    }

    static Outcome run(long seed, Stages stages) {
        return new FortyMachines(seed, stages).run();
    }

    private Outcome run() {
        cluster.traffic.stop();
        world.await("the graph", ofMinutes(1), cluster.operator.setUp(definition, cluster.rows));
        if (stages == Stages.ROBBED) {
            return runRobbed();
        }
        Arrays.fill(speeds, 1);
        cluster.network.chargeFor(this::waitOf);
        cluster.network.chargeEachNodeWork(this::workOf);
        startWriters();
        world.runFor(ofSeconds(10));

        changing = true;
        followTheSpeeds();
        switch (stages) {
            case HELD_UP, ROBBED -> SlowStages.begin(cluster, A_STAGE);
            case SCANNED -> chargeFollowersForCopies();
        }
        keepChanging();
        return measure(SECONDS);
    }

    /** As in the benchmark, the first 15 s of writes are not measured, and changes begin after a steady phase. */
    private Outcome runRobbed() {
        Arrays.fill(speeds, 1);
        var machines = new RobbedMachines(cluster, seed, () -> changing);
        cluster.network.chargeFor(machines::waitOf);
        cluster.network.chargeEachNodeWork(machines::workOf);
        startWriters();
        world.runFor(ofSeconds(15));
        world.after(ofSeconds(15), () -> {
            changing = true;
            SlowStages.begin(cluster, A_STAGE);
            keepChanging();
        });
        return measure(70);
    }

    private Outcome measure(int seconds) {
        long firstGeneration = cluster.state().generation().number();
        var totals = new long[seconds + 1];
        totals[0] = acknowledged;
        for (int second = 1; second <= seconds; second++) {
            cluster.nodes().forEach(node -> cluster.speeds.put(node, speedOfScans(node)));
            world.runFor(ofSeconds(1));
            totals[second] = acknowledged;
        }
        long lowest = IntStream.rangeClosed(10, seconds)
                .mapToLong(second -> totals[second] - totals[second - 10])
                .min()
                .orElseThrow();
        return new Outcome(
                (totals[seconds] - totals[0]) / (double) seconds / ROWS_A_SECOND,
                lowest / 10.0 / ROWS_A_SECOND,
                cluster.audits.writes().longestUnseen(),
                cluster.state().generation().number() - firstGeneration,
                changes,
                timeToLive.dividedBy(Math.max(1, changes)));
    }

    /** They keep an eighth of the cores whatever else there is to do. */
    private double speedOfScans(NodeId node) {
        double speed = speeds[node.number()];
        int led = Collections.frequency(cluster.state().generation().leaders(), node);
        return Math.max(speed / 8, speed - OTHER_WORK * led / CORES);
    }

    private void chargeFollowersForCopies() {
        var asks = new HashMap<NodeId, List<Object>>();
        var joined = new HashMap<NodeId, List<Object>>();
        world.watch(new Observer() {
            @Override
            public <Q> void sending(NodeId from, NodeId to, Endpoint<Q, ?> endpoint, Q request) {
                LoanMessage message = request instanceof ToWorker.Lending lending ? lending.message() : null;
                if (message instanceof LoanMessage.Ask ask) {
                    asks.put(from, List.of(ask.scan(), ask.shard()));
                } else if (message instanceof LoanMessage.Loan && !asks.get(to).equals(joined.put(to, asks.get(to)))) {
                    cluster.cores.get(to).occupyOne(LOADING_COPIES);
                }
            }
        });
    }

    private Duration waitOf(Object request) {
        return switch (request) {
            case ToWorker.RunEpoch order -> barriersOf(order);
            case ToWorker.AwaitCheckpoint _ -> A_SAVE;
            case null, default -> Duration.ZERO;
        };
    }

    /** The same on all nodes, however few the rows. Beside a backfill, half are under 0.8 s, and a tenth over 2.3 s. */
    private Duration barriersOf(ToWorker.RunEpoch order) {
        long epoch = 1_000_000 * order.epoch().generation() + order.epoch().number();
        double draw = changing ? new SplittableRandom(31 * epoch + seed).nextDouble() : 0;
        return SHORTEST_BARRIERS.plus(times(LONGEST_BARRIERS.minus(SHORTEST_BARRIERS), Math.pow(draw, 3)));
    }

    private SimulatedWork.Charge workOf(NodeId node, ToWorker.RunEpoch order) {
        long rows = order.writes().stream().mapToLong(Portion::rows).sum();
        return new SimulatedWork.Charge(
                A_ROW.multipliedBy(rows * (order.epoch().number() == 1 ? TIMES_WHEN_COLD : 1)), speeds[node.number()]);
    }

    private void followTheSpeeds() {
        try {
            Files.readAllLines(SPEEDS, UTF_8).stream()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> Arrays.stream(line.strip().split(" +"))
                            .mapToInt(Integer::parseInt)
                            .toArray())
                    .forEach(line -> world.after(
                            ofSeconds(line[0]),
                            () -> cluster.nodes()
                                    .forEach(node ->
                                            setSpeed(node, line[1 + (FIRST_MACHINE + node.number()) % 40] / 100.0))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void setSpeed(NodeId node, double speed) {
        speeds[node.number()] = speed;
        var cores = new Cores(node.toString(), CORES, CORES);
        cluster.capacities.put(node, new Capacity(cores, 5_000, 1 - speed, 0.4 * speed, 0.4 * speed));
    }

    private void keepChanging() {
        definition = definition.toggle(Feature.OTHER_KEY);
        Duration start = world.now();
        var _ = cluster.operator.migrate(definition).whenComplete((report, failure) -> {
            world.check(
                    failure == null && report.orElseThrow().phase() == Phase.DONE,
                    "a change ended as %s, with %s",
                    report,
                    failure);
            changes++;
            timeToLive = timeToLive.plus(world.now().minus(start));
            world.after(ofSeconds(3), this::keepChanging);
        });
    }

    private void startWriters() {
        Client.Reading basis = world.await("a read", ofMinutes(1), client(0).read(true, Duration.ZERO, _ -> false));
        List<Put> rows = IntStream.range(0, ROWS_A_WRITE)
                .mapToObj(id ->
                        new Put("notes", id, List.of(1), basis.publication().version()))
                .toList();
        for (int writer = 0; writer < WRITERS; writer++) {
            Supplier<CompletableFuture<Database.Outcome>> write =
                    client(writer % cluster.nodes().size()).repeating(basis, rows);
            world.after(BETWEEN_WRITES.multipliedBy(writer).dividedBy(WRITERS), () -> keepWriting(write, world.now()));
        }
    }

    private void keepWriting(Supplier<CompletableFuture<Database.Outcome>> write, Duration due) {
        var _ = write.get().whenComplete((_, failure) -> {
            acknowledged += failure == null ? ROWS_A_WRITE : 0;
            Duration next = due.plus(BETWEEN_WRITES);
            Duration wait = next.minus(world.now());
            world.after(wait.isNegative() ? Duration.ZERO : wait, () -> keepWriting(write, next));
        });
    }

    private Client client(int node) {
        return cluster.member(new NodeId(node)).client();
    }

    private static Duration times(Duration time, double factor) {
        return ofNanos((long) (time.toNanos() * factor));
    }
}
