package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.shunt.admin.SinkHost;
import dev.shunt.coordinator.CoordinatorService;
import dev.shunt.engine.build.BuildResources;
import dev.shunt.gateway.EventDrivenGateway;
import dev.shunt.gateway.RelayingTransport;
import dev.shunt.health.Canaries;
import dev.shunt.health.Capacity;
import dev.shunt.health.Latencies;
import dev.shunt.health.Resource;
import dev.shunt.health.SpeedGauge;
import dev.shunt.ledger.ClusterState;
import dev.shunt.load.KeyReader;
import dev.shunt.load.LoadFiles;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.audit.Audits;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.client.Operator;
import dev.shunt.simulation.client.Rows;
import dev.shunt.simulation.client.Traffic;
import dev.shunt.simulation.disk.SimulatedDisk;
import dev.shunt.simulation.disk.SimulatedLoadDisk;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.log.LogGroup;
import dev.shunt.simulation.network.Network;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.SimulatedThread;
import dev.shunt.simulation.world.Weather;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import dev.shunt.work.Credits;
import dev.shunt.worker.Worker;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Nodes put together as the real ones are, with clients on each, under audit. */
final class SimulatedCluster implements Observer {
    static {
        if (!World.TRACING) {
            System.setProperty("org.slf4j.simpleLogger.log.dev.shunt.coordinator", "off");
            System.setProperty("org.slf4j.simpleLogger.log.dev.shunt.worker", "off");
            System.setProperty("org.slf4j.simpleLogger.log.dev.shunt.engine.build", "off");
            System.setProperty("org.slf4j.simpleLogger.log.dev.shunt.load", "off");
            System.setProperty("org.slf4j.simpleLogger.log.dev.shunt.health", "off");
        }
    }

    /** A node's present process, which may be dead. */
    record Member(
            NodeProcess process,
            SimulatedThread coordinatorThread,
            SimulatedReplicas replicas,
            Client client,
            Worker worker) {}

    final World world;
    private final Map<NodeId, SimulatedTrail> trails = new HashMap<>();
    final Setup setup;
    final Network network;
    final LogGroup log;
    final Audits audits;
    final Rows rows;
    final Traffic traffic;
    final Operator operator;

    /** For the processes that start from now on. */
    Duration timeToWarmUp = Duration.ZERO;

    /** Of the {@link SimulatedCores}, where it is not 1. */
    final Map<NodeId, Double> speeds = new HashMap<>();

    final Map<NodeId, SimulatedCores> cores = new HashMap<>();
    final Map<NodeId, Capacity> capacities = new HashMap<>();

    final Map<NodeId, ClusterShape> savedShapes = new HashMap<>();

    private final SortedMap<NodeId, SimulatedDisk> disks = new TreeMap<>();
    private final SortedMap<NodeId, Member> members = new TreeMap<>();
    /** What nodes report while no canaries run. */
    final Map<NodeId, Latencies> canaryTimes = new HashMap<>();

    private final Map<NodeProcess, Canaries> canaries = new HashMap<>();
    private final boolean loads;
    private boolean hasCanaries;
    private Weather weather = Weather.CALM;
    private long lastIncarnation;

    SimulatedCluster(World world, Setup setup) {
        this(world, setup, false);
    }

    /** With {@code loads}, half the writes travel as files. */
    SimulatedCluster(World world, Setup setup, boolean loads) {
        this.loads = loads;
        this.world = world;
        this.setup = setup;
        network = new Network(world, () -> weather);
        log = new LogGroup(world, network, () -> weather, setup.shape().firstVoters());
        audits = Audits.watching(world, setup.shape());
        rows = new Rows(world, setup.orders());
        traffic = new Traffic(world, rows, setup.longestThought());
        operator = new Operator(world, audits.migrations(), this::anyDoor);
        nodes().forEach(this::boot);
        network.notice();
        world.watch(this);
        if (setup.limits().scanRowsPerGrant() < Integer.MAX_VALUE) {
            world.watch(new SlowScans(this));
        }
    }

    /** A node that is added starts a little later, and one that is removed is switched off for good. */
    @Override
    public void committed(Commit commit) {
        if (commit.after().shape().equals(commit.before().shape())) {
            return;
        }
        for (NodeId node : nodes()) {
            if (!members.containsKey(node)) {
                world.count("node: added", node);
                boot(node);
                cutPower(node);
                world.after(world.upTo(ofSeconds(2)), () -> revive(node));
            }
        }
        for (NodeId node : shape().nodes(MembershipState.REMOVED)) {
            world.count("node: removed", node);
            world.after(world.upTo(ofSeconds(1)), () -> crash(node));
        }
    }

    ClusterShape shape() {
        return state().shape().orElse(setup.shape());
    }

    /** All but the removed. */
    List<NodeId> nodes() {
        return shape().nodes();
    }

    Member member(NodeId node) {
        return members.get(node);
    }

    SimulatedDisk disk(NodeId node) {
        return disks.computeIfAbsent(node, _ -> new SimulatedDisk());
    }

    /** The state after all that is committed. */
    ClusterState state() {
        return log.witness().state();
    }

    /** They double the number of messages, so only runs with slow nodes have them. */
    void startCanaries() {
        hasCanaries = true;
        members.values().forEach(member -> startCanaries(member.process));
    }

    void setWeather(Weather next) {
        weather = next;
    }

    /** The machine stays up, so peers hear at once that their connections are gone. */
    SimulatedTrail trailOf(NodeId node) {
        return trails.computeIfAbsent(node, _ -> new SimulatedTrail());
    }

    void crash(NodeId node) {
        cutPower(node);
        network.resetConnectionsTo(node);
    }

    /** As SIGTERM does. Completes once the process has ended, unless a fault ends it first. */
    CompletableFuture<String> stop(NodeId node) {
        var stopped = new CompletableFuture<String>();
        var _ = member(node)
                .worker
                .handOver(shape())
                .thenAccept(reason -> world.after(Duration.ZERO, () -> {
                    world.count("node: stopped, as " + reason, node);
                    crash(node);
                    stopped.complete(reason);
                }));
        return stopped;
    }

    void cutPower(NodeId node) {
        world.trace("down", node);
        member(node).process.kill();
        network.notice();
    }

    void pause(NodeId node) {
        world.trace("paused", node);
        member(node).process.pause();
        network.notice();
    }

    /** Starts the node if it is dead, and wakes it if it is paused. */
    void revive(NodeId node) {
        if (member(node).process.isRunning() || !nodes().contains(node)) {
            return;
        }
        world.trace("revived", node);
        if (member(node).process.isAlive()) {
            member(node).process.resume();
        } else {
            boot(node);
        }
        network.notice();
    }

    private void boot(NodeId node) {
        var process = new NodeProcess(world, node, ++lastIncarnation);
        Transport transport = network.join(process, setup.encoding());
        transport.serve(
                ToWorker.SHAPE,
                (_, offered) -> CompletableFuture.completedFuture(savedShapes.merge(
                        node, offered, (saved, _) -> offered.version() > saved.version() ? offered : saved)));
        transport.serve(ToWorker.FEATURE_LEVEL, (_, _) -> CompletableFuture.completedFuture(setup.featureLevel()));
        Executor background = process.newPool(ofMillis(10));
        var replicas = new SimulatedReplicas(
                world, () -> weather, process.newThread(), transport, disk(node), setup.hardware());
        var relaying = new RelayingTransport(transport, () -> state().shape().orElse(setup.shape()));
        var loadFiles = new LoadFiles(
                relaying, new SimulatedLoadDisk(world, () -> weather, disk(node), log::witness), background);
        var gateway = new EventDrivenGateway(
                process.incarnation(), process.newThread(), relaying, loadFiles, () -> shape().featureLevel());
        var threads = new Worker.Threads(
                process.newThread(),
                process.newPool(setup.slowestTask()),
                background,
                background,
                buildsOf(process),
                Credits.unlimited(),
                network.at(node).work());
        var worker = new Worker(
                process.incarnation(),
                threads,
                transport,
                replicas,
                loadFiles,
                gateway,
                gaugeOf(process),
                new SimulatedColdStart(threads.loop(), timeToWarmUp));
        worker.start();
        if (hasCanaries) {
            startCanaries(process);
        }

        SimulatedThread coordinatorThread = process.newThread();
        var coordinator = new CoordinatorService(coordinatorThread);
        coordinator.attach(
                log.join(process, coordinator.ledger()),
                transport,
                setup.shape(),
                setup.limits(),
                background,
                background,
                new NoSources(),
                SinkHost.NONE,
                new KeyReader(loadFiles, MemoryKeyHashes::new, background));

        var client = new Client(world, audits, gateway, loads);
        members.put(node, new Member(process, coordinatorThread, replicas, client, worker));
        traffic.join(client);
    }

    private BuildResources buildsOf(NodeProcess process) {
        NodeId node = process.node();
        BuildResources builds = setup.cores()
                .map(model -> {
                    cores.put(
                            node, new SimulatedCores(model, process.newThread(), () -> speeds.getOrDefault(node, 1.0)));
                    return cores.get(node).resources();
                })
                .orElseGet(() -> new BuildResources(process.newPool(setup.slowestTask()), 2, 64 << 10));
        return builds.within(builds.limit().leaving(trailOf(node)).counting(world::overwhelms));
    }

    private void startCanaries(NodeProcess process) {
        var hardware = new SimulatedHardware(process, disk(process.node()));
        canaries.put(
                process,
                new Canaries(process.newThread(), hardware, network.at(process.node()), this::nodesThatHaveRun));
        canaries.get(process).start();
    }

    private List<NodeId> nodesThatHaveRun() {
        return nodes().stream().filter(members::containsKey).toList();
    }

    private SpeedGauge gaugeOf(NodeProcess process) {
        return new SpeedGauge() {
            @Override
            public Latencies read(Optional<Resource> slowIn) {
                return hasCanaries
                        ? canaries.get(process).read(slowIn)
                        : canaryTimes.getOrDefault(process.node(), Latencies.NONE);
            }

            @Override
            public long lastRoundTripMicros() {
                return hasCanaries ? canaries.get(process).lastRoundTripMicros() : 0;
            }

            @Override
            public Optional<Capacity> capacity() {
                return Optional.ofNullable(capacities.get(process.node()));
            }
        };
    }

    private Operator.Door anyDoor() {
        Member member = member(world.pick(nodes()));
        return new Operator.Door(member.process, member.client);
    }
}
