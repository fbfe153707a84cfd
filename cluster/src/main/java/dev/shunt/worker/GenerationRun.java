package dev.shunt.worker;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.Engine;
import dev.shunt.engine.EpochAborted;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.LoanMessage;
import dev.shunt.engine.build.OtherReplicas;
import dev.shunt.engine.build.SavedShard;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.load.LoadFiles;
import dev.shunt.loop.Futures;
import dev.shunt.operator.table.ShardWrites;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.EpochWork;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.ToWorker.EpochReport;
import dev.shunt.protocol.ToWorker.Saved;
import dev.shunt.replica.ShardReplicas;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** This node's part in one generation. Orders must come in sequence, so a late or doubled one changes nothing. */
final class GenerationRun {
    private final ToWorker.StartGeneration start;
    private final Worker.Threads threads;
    private final Transport transport;
    private final ShardReplicas replicas;
    private final LoadFiles loadFiles;
    private final EpochStates epochs;
    private final IntSupplier featureLevel;
    private final Executor compute;
    private final List<ShardId> led;
    private final Map<NodeId, Long> brokenConnections = new HashMap<>();
    private final SortedMap<ShardId, ShardState> states = new TreeMap<>();
    private final Map<ShardId, MigrationDisk> migrationDisks = new HashMap<>();
    private final Map<NodeId, SendWindow> exchanges = new HashMap<>();
    private final WriteMeter meter = new WriteMeter();
    private final ExpectedDataflow expected;
    private final ScanPace scanPace;
    private volatile Engine engine;
    private volatile boolean messageLost;
    private Dataflow dataflow = Dataflow.EMPTY;
    private Map<StoreId, Store> stores = Map.of();
    private EpochId sealed;
    private CheckpointId lastCut;
    private CompletableFuture<Saved> saving = new CompletableFuture<>();
    /** Work on the states that the engine knows nothing of, and that must end before they are closed. */
    private CompletableFuture<?> touchingStates = CompletableFuture.completedFuture(null);

    private CompletableFuture<EpochReport> running = CompletableFuture.completedFuture(null);
    private boolean stateLost;
    private boolean ended;

    GenerationRun(
            ToWorker.StartGeneration start,
            Worker.Threads threads,
            Transport transport,
            ShardReplicas replicas,
            LoadFiles loadFiles,
            EpochStates epochs,
            IntSupplier featureLevel) {
        this.start = start;
        this.threads = threads;
        this.transport = transport;
        this.replicas = replicas;
        this.loadFiles = loadFiles;
        this.epochs = epochs;
        this.featureLevel = featureLevel;
        compute = threads.meter().counting(threads.compute());
        threads.meter().reset();
        expected = new ExpectedDataflow(threads.scans());
        scanPace = new ScanPace(
                threads.loop(), grant -> !ended && (engine.poll(grant).computing() || !running.isDone()));
        led = IntStream.range(0, start.leaders().size())
                .filter(shard -> start.leaders().get(shard).equals(transport.self()))
                .mapToObj(ShardId::new)
                .toList();
        start.leaders().forEach(node -> brokenConnections.put(node, transport.brokenConnections(node)));
        start.leaders()
                .forEach(node -> exchanges.put(
                        node, new SendWindow(message -> send(node, ToWorker.EXCHANGE, message), threads.loop())));
        sealed = new EpochId(start.generation(), 0);
        lastCut = start.checkpoint();
    }

    List<ShardId> shards() {
        return led;
    }

    long generation() {
        return start.generation();
    }

    CompletableFuture<Void> begin(CompletableFuture<Void> earlierRunsEnded) {
        CompletableFuture<Void> opened = earlierRunsEnded.thenComposeAsync(
                _ -> CompletableFuture.allOf(led.stream()
                        .map(shard -> replicas.lead(shard, start.checkpoint())
                                .thenAcceptAsync(state -> states.put(shard, state), threads.loop()))
                        .toArray(CompletableFuture[]::new)),
                threads.loop());
        touchingStates = opened;
        return opened.thenRunAsync(
                () -> {
                    checkNotEnded();
                    var opening = new HashMap<ShardId, StateSnapshot>();
                    states.forEach((shard, state) -> opening.put(shard, state.seal()));
                    epochs.add(sealed, new EpochState(opening, Map.of()), true);
                    engine = new Engine(
                            transport.self(),
                            start.leaders(),
                            states,
                            (to, message) -> exchanges.get(to).add(message),
                            compute,
                            threads.builds().sendingBy((to, message) -> {
                                var _ = send(to, ToWorker.SHUFFLE, message);
                            }),
                            new Lending());
                },
                threads.loop());
    }

    /** Exchanges are not acknowledged, so after a broken connection an epoch might wait for ever. */
    boolean isBroken(CheckpointId recorded) {
        return messageLost
                || stateLost
                || brokenConnections.entrySet().stream()
                        .anyMatch(peer -> transport.brokenConnections(peer.getKey()) != peer.getValue())
                || led.stream().anyMatch(shard -> !replicas.holds(shard, recorded));
    }

    /** A copy that was asked for before this generation may end during it, and closes the state that it replaces. */
    void replaced(ShardId shard) {
        stateLost |= states.containsKey(shard);
    }

    void receive(NodeId from, byte[] message) {
        Engine current = engine;
        if (current != null) {
            current.receive(from, message);
        }
    }

    void receiveBuilt(NodeId from, byte[] message) {
        Engine current = engine;
        if (current != null) {
            current.receiveBuilt(from, message);
        }
    }

    void receive(NodeId from, LoanMessage message) {
        Engine current = engine;
        if (current != null) {
            current.receive(from, message);
        }
    }

    /** Only a coordinator of feature level 5 asks for this. */
    CompletableFuture<Void> grantScans(ScanGrant scans) {
        if (engine != null) {
            engine.poll(scans);
        }
        return CompletableFuture.completedFuture(null);
    }

    CompletableFuture<BuildStatus> watchBuilds(int waiting) {
        checkNotEnded();
        return engine == null ? CompletableFuture.completedFuture(BuildStatus.UNKNOWN) : engine.watchBuilds(waiting);
    }

    CompletableFuture<Void> expect(byte[] edits) {
        if (engine != null) {
            expected.compileAhead(edits, dataflow, engine);
        }
        return CompletableFuture.completedFuture(null);
    }

    CompletableFuture<EpochReport> run(ToWorker.RunEpoch order) {
        checkIdle(order.epoch().equals(sealed.next()));
        var result = new CompletableFuture<EpochReport>();
        running = result;
        CompletableFuture<Optional<Dataflow>> next = order.dataflow()
                .map(edits -> expected.decode(edits).thenApply(dataflow::with).thenApply(Optional::of))
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
        if (order.builds().advances()) {
            scanPace.follow(order.builds().scans());
        }
        threads.credits().watch(result, sealed.number() == 0);
        Futures.forward(
                gather(order)
                        .thenCombineAsync(next, (blocks, edited) -> unpack(order, edited, blocks), compute)
                        .thenComposeAsync(input -> compute(order, input), threads.loop())
                        .handle(Computed::of)
                        .thenComposeAsync(computed -> seal(order, computed), threads.loop()),
                result);
        return result.exceptionallyCompose(failure -> EpochFailures.report(order.epoch(), failure));
    }

    /** That of the epoch after the last sealed one. */
    Optional<EpochWork> workSoFar() {
        return Optional.of(threads.meter().read(sealed.next())).filter(_ -> featureLevel.getAsInt() >= EpochWork.LEVEL);
    }

    CompletableFuture<Void> cut(ToWorker.CutCheckpoint order) {
        checkIdle(order.after().equals(sealed) && order.parent().equals(lastCut));
        lastCut = order.checkpoint();
        saving = Futures.all(led.stream().map(shard -> save(shard, order)).toList())
                .thenApply(Saved::together);
        return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Saved> save(ShardId shard, ToWorker.CutCheckpoint order) {
        MigrationDisk disk = migrationDisks.computeIfAbsent(shard, _ -> new MigrationDisk());
        return replicas.save(
                        shard,
                        order.parent(),
                        order.checkpoint(),
                        order.followers().get(shard))
                .thenApply(save -> {
                    SortedSet<NodeId> helpers =
                            mayHelp(order.followers().get(shard).all());
                    var holders = new TreeSet<>(helpers);
                    holders.retainAll(save.holders());
                    engine.saved(shard, new SavedShard(order.after().number(), order.checkpoint(), helpers, holders));
                    return new Saved(
                            Map.of(shard, save.holders()),
                            Map.of(shard, disk.weigh(order.migrations(), save.runs())),
                            Map.of(shard, disk.kept()));
                });
    }

    /** A loan is never taken back, so it goes only to a node whose failure ends the generation. */
    private SortedSet<NodeId> mayHelp(Set<NodeId> followers) {
        var helpers = new TreeSet<>(followers);
        helpers.retainAll(featureLevel.getAsInt() >= ToWorker.Lending.LEVEL ? brokenConnections.keySet() : Set.of());
        return helpers;
    }

    CompletableFuture<Saved> saved(CheckpointId checkpoint) {
        if (!checkpoint.equals(lastCut)) {
            throw Worker.refusal(checkpoint + " is not being saved");
        }
        return saving;
    }

    /** Completes once the replicas may be led again. Snapshots stay, so that reads under way can finish. */
    CompletableFuture<Void> end() {
        ended = true;
        exchanges.values().forEach(SendWindow::clear);
        running.completeExceptionally(over());
        CompletableFuture<Void> stopped = engine == null ? CompletableFuture.completedFuture(null) : engine.close();
        return CompletableFuture.allOf(stopped, touchingStates)
                .handleAsync(
                        (_, _) -> {
                            states.values().forEach(ShardState::close);
                            return null;
                        },
                        threads.loop());
    }

    private record Input(Optional<Dataflow> dataflow, Map<ShardId, ShardWrites> changes) {}

    private record Gathered(ChangeBlock changes, boolean alsoForTwins) {}

    private CompletableFuture<List<Gathered>> gather(ToWorker.RunEpoch order) {
        var blocks = new ArrayList<CompletableFuture<Gathered>>();
        for (Portion portion : order.writes()) {
            blocks.add(CompletableFuture.completedFuture(new Gathered(portion.changes(), true)));
            for (LoadFile file : portion.files()) {
                boolean alsoForTwins = !order.loadKeptFromTwins()
                        .equals(Optional.of(file.name().load()));
                blocks.add(loadFiles
                        .read(file, start.leaders())
                        .thenApply(all -> new Gathered(portion.select(file, all), alsoForTwins)));
            }
        }
        return Futures.all(blocks);
    }

    /** A file that was cut for other leaders also has rows of shards that are not led here. */
    private Input unpack(ToWorker.RunEpoch order, Optional<Dataflow> next, List<Gathered> blocks) {
        Map<StoreId, StoreId> twins =
                order.loadKeptFromTwins().isEmpty() ? Map.of() : twinsOfTables(next.orElse(dataflow));
        var changes = new HashMap<ShardId, ShardWrites>();
        led.forEach(shard -> changes.put(shard, new ShardWrites()));
        var byNumber = new ShardWrites[start.leaders().size()];
        changes.forEach((shard, own) -> byNumber[shard.number()] = own);
        blocks.forEach(block -> distribute(block.changes, block.alsoForTwins ? twins : Map.of(), byNumber));
        return new Input(next, changes);
    }

    private static void distribute(ChangeBlock block, Map<StoreId, StoreId> twins, ShardWrites[] shards) {
        for (ChangeBlock.Cursor change = block.cursor(); change.next(); ) {
            ShardWrites own = shards[change.shard(shards.length)];
            if (own != null) {
                change.addTo(own.to(change.table()));
                StoreId twin = twins.isEmpty() ? null : twins.get(new StoreId(change.table()));
                if (twin != null) {
                    change.addTo(own.to(twin.number()));
                }
            }
        }
    }

    private static Map<StoreId, StoreId> twinsOfTables(Dataflow dataflow) {
        var twins = new HashMap<StoreId, StoreId>();
        dataflow.stores().stream()
                .filter(store -> store instanceof Store.Table && StoreId.isTwin(store.id()))
                .forEach(table -> table.forkOf().ifPresent(origin -> twins.put(origin, table.id())));
        return twins;
    }

    private CompletableFuture<EpochOutcome> compute(ToWorker.RunEpoch order, Input input) {
        checkNotEnded();
        input.dataflow.ifPresent(next -> {
            dataflow = next;
            stores = next.storesById();
        });
        return engine.run(order.epoch().number(), dataflow, input.changes, order.builds(), order.limit());
    }

    private record Computed(EpochOutcome outcome, Optional<EpochAborted> aborted) {
        static Computed of(EpochOutcome outcome, Throwable failure) {
            if (failure == null) {
                return new Computed(outcome, Optional.empty());
            } else if (Futures.cause(failure) instanceof EpochAborted aborted) {
                return new Computed(aborted.outcome(), Optional.of(aborted));
            }
            throw new CompletionException(Futures.cause(failure));
        }
    }

    private CompletableFuture<EpochReport> seal(ToWorker.RunEpoch order, Computed computed) {
        EpochId epoch = order.epoch();
        checkNotEnded();
        boolean aborted = computed.aborted.isPresent();
        if (!order.endsTransaction() && !aborted) {
            engine.continueTransaction();
        }
        Map<StoreId, Long> written = meter.sinceLastEpoch(dataflow, engine);
        var snapshots = new ConcurrentHashMap<ShardId, StateSnapshot>();
        CompletableFuture<Void> sealing = CompletableFuture.allOf(led.stream()
                .map(shard -> CompletableFuture.runAsync(
                        () -> {
                            order.stamp().ifPresent(stamp -> engine.stamp(shard, stamp));
                            snapshots.put(shard, states.get(shard).seal());
                        },
                        compute))
                .toArray(CompletableFuture[]::new));
        touchingStates = sealing;
        return sealing.whenCompleteAsync(
                        (_, _) -> epochs.add(
                                epoch, new EpochState(snapshots, stores), order.endsTransaction() && !aborted),
                        threads.loop())
                .thenApplyAsync(
                        _ -> {
                            Optional<EpochWork> work = workSoFar();
                            threads.meter().reset();
                            sealed = epoch;
                            return new EpochReport(
                                    computed.outcome,
                                    engine.poll(0),
                                    replicas.pressure().unsaved(),
                                    written,
                                    computed.aborted
                                            .flatMap(EpochAborted::failure)
                                            .map(own -> EpochFailures.of(epoch, own)),
                                    Optional.of(engine.takeEfforts())
                                            .filter(some -> !some.isEmpty() && featureLevel.getAsInt() >= 6),
                                    work,
                                    computed.aborted.map(_ -> true));
                        },
                        threads.loop());
    }

    private CompletableFuture<Void> send(NodeId to, Endpoint<ToWorker.Exchange, Void> endpoint, byte[] message) {
        return watched(transport.send(to, endpoint, new ToWorker.Exchange(generation(), message)));
    }

    private CompletableFuture<Void> watched(CompletableFuture<Void> sending) {
        return sending.exceptionally(_ -> {
            messageLost = true;
            return null;
        });
    }

    private final class Lending implements OtherReplicas {
        @Override
        public void send(NodeId to, LoanMessage message) {
            var _ = watched(transport.send(to, ToWorker.LEND, new ToWorker.Lending(generation(), message)));
        }

        @Override
        public int featureLevel() {
            return featureLevel.getAsInt();
        }

        @Override
        public Duration now() {
            return threads.loop().now();
        }

        @Override
        public void execute(Runnable task) {
            threads.scans().execute(task);
        }

        @Override
        public CompletableFuture<StateSnapshot> read(ShardId shard, CheckpointId earliest) {
            return replicas.read(shard, earliest);
        }
    }

    private void checkIdle(boolean inSequence) {
        if (engine == null || !running.isDone() || running.isCompletedExceptionally() || !inSequence) {
            throw Worker.refusal("the order is out of sequence after " + sealed);
        }
    }

    private void checkNotEnded() {
        if (ended) {
            throw over();
        }
    }

    private SqlException over() {
        return Worker.refusal("generation " + generation() + " is over");
    }
}
