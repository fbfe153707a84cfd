package dev.shunt.worker;

import dev.shunt.dataflow.Semantics;
import dev.shunt.engine.build.BuildResources;
import dev.shunt.engine.guard.Trail;
import dev.shunt.health.Resource;
import dev.shunt.health.SpeedGauge;
import dev.shunt.load.LoadFiles;
import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ClientWork;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.Retention;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.ToWorker.Probe;
import dev.shunt.protocol.ToWorker.Report;
import dev.shunt.replica.ShardReplicas;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.work.Credits;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Takes the coordinator's orders, on the event loop, so that checking the fence and acting are one step. */
public final class Worker {
    /** The rest of the node, as far as the coordinator's probes concern it. */
    public interface Readers {
        void learn(NodeId coordinator, Probe probe);

        Retention retention();

        List<Long> openLoads();

        int featureLevel();

        /** Empty if it cannot tell. */
        default Optional<List<Long>> lockHolders() {
            return Optional.empty();
        }
    }

    /**
     * @param compute runs the shards, and has been passed through {@link Credits#prompt}
     * @param scans must not make a short scan wait for a long one
     * @param elastic for work that gets what epochs leave. Its tasks may block
     */
    public record Threads(
            EventLoop loop,
            Executor compute,
            Executor scans,
            Executor elastic,
            BuildResources builds,
            Credits credits,
            WorkMeter meter) {}

    private final long incarnation;
    private final Threads threads;
    private final Transport transport;
    private final UnsteadyLinks links;
    private final ShardReplicas replicas;
    private final LoadFiles loadFiles;
    private final Readers readers;
    private final SpeedGauge speed;
    private final ColdStart coldStart;
    private final EpochStates epochs = new EpochStates();
    private final ReplicaUpkeep upkeep;
    private final ShardWarming warming;
    private final ScanService scans;
    private volatile Optional<GenerationRun> run = Optional.empty();
    private CompletableFuture<Void> earlierRunsEnded = CompletableFuture.completedFuture(null);
    private long term;
    private long newestGeneration;
    private Optional<EpochId> latest = Optional.empty();
    private int staleOrders;
    private Optional<PlannedStop> stop = Optional.empty();
    private Optional<Resource> slowIn = Optional.empty();

    /** {@code incarnation} must differ from that of every earlier run of this node. */
    public Worker(
            long incarnation,
            Threads threads,
            Transport transport,
            ShardReplicas replicas,
            LoadFiles loadFiles,
            Readers readers,
            SpeedGauge speed,
            ColdStart coldStart) {
        this.incarnation = incarnation;
        this.threads = threads;
        this.transport = transport;
        links = new UnsteadyLinks(transport);
        this.replicas = replicas;
        this.loadFiles = loadFiles;
        this.readers = readers;
        this.speed = speed;
        this.coldStart = coldStart;
        scans = new ScanService(epochs, threads.scans);
        warming = new ShardWarming(threads.loop, replicas.cache());
        upkeep = new ReplicaUpkeep(threads.loop, replicas, shard -> run.ifPresent(current -> current.replaced(shard)));
    }

    public void start() {
        EventLoop loop = threads.loop;
        transport.serve(
                ToWorker.PROBE,
                (from, probe) -> loop.submit(() -> CompletableFuture.completedFuture(probed(from, probe))));
        transport.serve(
                ToWorker.RELAY_PROBE,
                (_, relayed) -> relayed.to().equals(transport.self())
                        ? loop.submit(() -> CompletableFuture.completedFuture(probedThroughAnother(relayed)))
                        : transport.call(relayed.to(), ToWorker.RELAY_PROBE, relayed));
        // The first call loads all zones, which would hold the loop up.
        var _ = Semantics.ofThisProcess();
        transport.serve(
                ToWorker.SEMANTICS,
                (_, fence) -> loop.submit(() -> {
                    check(fence);
                    return CompletableFuture.completedFuture(Semantics.ofThisProcess());
                }));
        transport.serve(
                ToWorker.WARM_UP, (_, exercise) -> CompletableFuture.runAsync(() -> coldStart.warmUp(exercise), loop));
        transport.serve(ToWorker.START, (_, order) -> loop.submit(() -> startGeneration(order)));
        transport.serve(
                ToWorker.RUN,
                (_, order) -> loop.submit(
                        () -> run(order.fence(), order.epoch().generation()).run(order)));
        transport.serve(
                ToWorker.CUT,
                (_, order) -> loop.submit(
                        () -> run(order.fence(), order.after().generation()).cut(order)));
        transport.serve(
                ToWorker.SAVED,
                (_, order) -> loop.submit(() ->
                        run(order.fence(), order.checkpoint().generation()).saved(order.checkpoint())));
        transport.serve(ToWorker.DISCARD, (_, order) -> loop.submit(() -> discard(order)));
        transport.serve(
                ToWorker.GRANT_SCANS,
                (_, order) ->
                        loop.submit(() -> run(order.fence(), order.generation()).grantScans(order.scans())));
        transport.serve(
                ToWorker.EXPECT_DATAFLOW,
                (_, hint) ->
                        loop.submit(() -> run(hint.fence(), hint.generation()).expect(hint.dataflow())));
        transport.serve(
                ToWorker.WATCH_BUILDS,
                (_, order) ->
                        loop.submit(() -> run(order.fence(), order.generation()).watchBuilds(order.waiting())));
        transport.serve(ToWorker.SHUFFLE, (from, rows) -> {
            run.filter(current -> current.generation() == rows.generation())
                    .ifPresent(current -> current.receiveBuilt(from, rows.message()));
            return CompletableFuture.completedFuture(null);
        });
        transport.serve(ToWorker.LEND, (from, lending) -> {
            run.filter(current -> current.generation() == lending.generation())
                    .ifPresent(current -> current.receive(from, lending.message()));
            return CompletableFuture.completedFuture(null);
        });
        transport.serve(ToWorker.EXCHANGE, (from, exchange) -> {
            run.filter(current -> current.generation() == exchange.generation())
                    .ifPresent(current -> current.receive(from, exchange.message()));
            return CompletableFuture.completedFuture(null);
        });
        scans.serve(transport);
        new KeyService(epochs, threads.scans).serve(transport);
        new SampleService(epochs, threads.builds.limit().times(), threads.elastic).serve(transport);
        new KeptCounts(threads.loop).serve(transport);
        new BackupService(epochs, threads.elastic).serve(transport);
    }

    /** Has the coordinator move this node's work to others. Completes, with the reason, when there is no more to wait for. */
    public CompletableFuture<String> handOver(ClusterShape shape) {
        return threads.loop.submit(() -> {
            stop = stop.or(() ->
                    Optional.of(new PlannedStop(threads.loop, () -> transport.reachesMostOf(shape.possibleVoters()))));
            return stop.orElseThrow().over();
        });
    }

    private ClientWork probedThroughAnother(ToWorker.RelayedProbe relayed) {
        checkTerm(relayed.probe().term());
        readers.learn(relayed.coordinator(), relayed.probe());
        return new ClientWork(
                incarnation,
                readers.retention(),
                readers.openLoads(),
                readers.lockHolders().orElse(List.of()));
    }

    private Report probed(NodeId coordinator, Probe probe) {
        checkTerm(probe.term());
        readers.learn(coordinator, probe);
        if (run.filter(current -> current.generation() < probe.generation()).isPresent()) {
            endRun();
        }
        upkeep.follow(probe);
        warming.follow(probe);
        loadFiles.sweep(probe.files());
        epochs.retain(probe.retention());
        epochs.releaseUnpublished(probe.latest(), probe.generation());
        scans.cancelOrphans();
        stop.ifPresent(planned -> planned.follow(probe, epochs));
        ShardReplicas.Pressure pressure = replicas.pressure();
        if (pressure.pinned() > 1) {
            // During a large load the published epoch may itself take most of the memory, and cannot be given up.
            epochs.releaseOldestBefore(pressure.pinned() > 2 ? probe.latest() : probe.published(), probe.published());
        }
        SortedSet<ShardId> held = upkeep.held(probe.assigned());
        long broken = run.filter(current -> current.isBroken(upkeep.recorded()))
                .map(GenerationRun::generation)
                .orElse(0L);
        Trail trail = threads.builds.limit().trail();
        if (latest.filter(before -> !before.equals(probe.latest())).isPresent()) {
            trail.interrupt(List.of());
        }
        latest = Optional.of(probe.latest());
        var report = new Report(
                incarnation,
                upkeep.recorded(),
                held,
                new TreeSet<>(replicas.present()),
                links.unreachable(threads.loop().now()),
                broken,
                readers.retention(),
                pressure,
                staleOrders,
                readers.openLoads(),
                speed.read(probe.slowIn()),
                speed.capacity(),
                slowIn,
                trail.deaths(),
                trail.interruptedIn(),
                new ToWorker.ReadableShards(probe.latest().generation(), epochs.shardsOf(probe.latest())),
                stop.isPresent(),
                !coldStart.isOver(),
                probe.clockNanos().map(_ -> threads.loop().wallMillis()),
                readers.lockHolders(),
                Optional.of(replicas.backfillBytes()).filter(_ -> readers.featureLevel() >= 6),
                run.flatMap(GenerationRun::workSoFar),
                Optional.of(speed.lastRoundTripMicros()).filter(_ -> readers.featureLevel() >= 6),
                probe.prospects().map(_ -> warming.of(held)));
        slowIn = probe.slowIn();
        staleOrders = 0;
        return report;
    }

    private CompletableFuture<Void> startGeneration(ToWorker.StartGeneration order) {
        check(order.fence());
        if (order.generation() <= newestGeneration) {
            throw refusal("generation " + order.generation() + " is not new");
        }
        newestGeneration = order.generation();
        coldStart.end();
        links.watch(order.leaders(), threads.loop().now());
        endRun();
        upkeep.learn(order.checkpoint());
        var next = new GenerationRun(order, threads, transport, replicas, loadFiles, epochs, readers::featureLevel);
        run = Optional.of(next);
        warming.lead(order.generation(), next.shards());
        return next.begin(earlierRunsEnded);
    }

    private void endRun() {
        run.ifPresent(ending -> earlierRunsEnded = ending.end());
        run = Optional.empty();
    }

    private CompletableFuture<Void> discard(ToWorker.Discard order) {
        check(order.fence());
        return upkeep.discard(order.shard(), order.replicated());
    }

    private GenerationRun run(ToWorker.Fence fence, long generation) {
        check(fence);
        return run.filter(current -> current.generation() == generation)
                .orElseThrow(() -> refusal("generation " + generation + " is over"));
    }

    private void check(ToWorker.Fence fence) {
        if (fence.incarnation() != incarnation) {
            throw refusal("the order was for an earlier run of this node");
        }
        if (fence.term() < term) {
            staleOrders++;
        }
        checkTerm(fence.term());
    }

    private void checkTerm(long offered) {
        if (offered < term) {
            throw refusal("term " + offered + " has been followed by term " + term);
        }
        term = offered;
    }

    static SqlException refusal(String reason) {
        return new SqlException(SqlState.CLUSTER_UNAVAILABLE, reason);
    }
}
