package dev.shunt.testing;

import dev.shunt.batch.Sizes;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.Engine;
import dev.shunt.engine.EpochAborted;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildResources;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.LoanMessage;
import dev.shunt.engine.build.OtherReplicas;
import dev.shunt.engine.build.SavedShard;
import dev.shunt.engine.changelog.Stamp;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.engine.guard.WorkLimit;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.operator.table.ShardWrites;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.work.WorkContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The engines of several nodes in one JVM, with no log or network between them. */
public final class EngineRig implements AutoCloseable {
    private static final int MOST_FILL_EPOCHS = 100_000;

    private static final long ROOMY_BYTES = 256 << 20;

    private final int nodes;
    private final long buildBytes;
    private final RigScheduler scheduler;
    private List<? extends ShardState> states;
    private List<Engine> engines;
    private Dataflow dataflow = Dataflow.EMPTY;
    private List<RowFailure> failures = List.of();
    private WorkLimit workLimit = WorkLimit.NONE;
    private long epoch;
    private boolean failsOver;
    private Predicate<StoreId> overwhelmed = _ -> false;
    private int rangesSaved;
    private int loans;
    private long rowsChanged;
    private NodeLimit limit = NodeLimit.NONE;
    private WorkContext pool = WorkContext.ofNode(Long.MAX_VALUE, Sizes.STANDARD);

    private EngineRig(int nodes, List<? extends ShardState> states, RigScheduler scheduler, long buildBytes) {
        this.nodes = nodes;
        this.buildBytes = buildBytes;
        this.scheduler = scheduler;
        start(states);
    }

    /** Repeatable, on the caller's thread. The seed orders the tasks and messages, and doubles some messages. */
    public static EngineRig inMemory(int nodes, int shards, long seed) {
        return seeded(nodes, Stream.generate(MemoryState::new).limit(shards).toList(), seed);
    }

    public static EngineRig seeded(int nodes, List<? extends ShardState> states, long seed) {
        return seeded(nodes, states, seed, ROOMY_BYTES);
    }

    /** With few {@code buildBytes}, even small backfills spill, sort in runs and make many blocks. */
    public static EngineRig seeded(int nodes, List<? extends ShardState> states, long seed, long buildBytes) {
        return new EngineRig(nodes, states, new RigScheduler.Seeded(seed), buildBytes);
    }

    public static EngineRig pooled(int nodes, List<? extends ShardState> states, Executor pool) {
        return new EngineRig(nodes, states, new RigScheduler.Pooled(pool), ROOMY_BYTES);
    }

    private void start(List<? extends ShardState> opened) {
        List<NodeId> leaders = IntStream.range(0, opened.size())
                .mapToObj(shard -> new NodeId(shard % nodes))
                .toList();
        List<Engine> started = new ArrayList<>();
        for (int node = 0; node < nodes; node++) {
            NodeId self = new NodeId(node);
            Map<ShardId, ShardState> led = new HashMap<>();
            for (int shard = node; shard < opened.size(); shard += nodes) {
                led.put(new ShardId(shard), opened.get(shard));
            }
            started.add(new Engine(
                    self,
                    leaders,
                    led,
                    (to, message) ->
                            scheduler.deliver(() -> started.get(to.number()).receive(self, message)),
                    scheduler,
                    new BuildResources(
                            scheduler,
                            2,
                            buildBytes,
                            limit.counting(store ->
                                    overwhelmed.test(store) || limit.extraWork().overwhelms(store)),
                            pool,
                            (to, message) -> scheduler.deliver(
                                    () -> started.get(to.number()).receiveBuilt(self, message))),
                    new OtherReplicas() {
                        @Override
                        public void send(NodeId to, LoanMessage message) {
                            loans += message instanceof LoanMessage.Loan ? 1 : 0;
                            scheduler.deliver(() -> started.get(to.number()).receive(self, message));
                        }

                        @Override
                        public Duration now() {
                            return Duration.ZERO;
                        }

                        @Override
                        public void execute(Runnable task) {
                            scheduler.execute(task);
                        }

                        @Override
                        public CompletableFuture<StateSnapshot> read(ShardId shard, CheckpointId earliest) {
                            return CompletableFuture.supplyAsync(
                                    ((MemoryState) opened.get(shard.number()))::saved, scheduler);
                        }
                    }));
        }
        states = opened;
        engines = started;
    }

    /** Starts again on the same states, which must not be in the middle of anything. */
    public EngineRig within(NodeLimit other) {
        limit = other;
        start(states);
        return this;
    }

    /** Likewise. */
    public EngineRig sized(Sizes other) {
        pool = WorkContext.ofNode(Long.MAX_VALUE, other);
        start(states);
        return this;
    }

    public void limitWork(WorkLimit other) {
        workLimit = other;
    }

    /** From now on backfills save the shortest ranges that they can, and a new generation starts after most of those. */
    public EngineRig failingOverBetweenRanges() {
        failsOver = true;
        return this;
    }

    public int rangesSaved() {
        return rangesSaved;
    }

    /** How often a follower has been given pieces to scan. */
    public int loans() {
        return loans;
    }

    /** Takes a checkpoint of each shard, which all other nodes hold. With tiny sizes every third epoch does. */
    public void saveOnFollowers() {
        for (int shard = 0; shard < states.size(); shard++) {
            ((MemoryState) states.get(shard)).checkpoint();
        }
        tellOfCheckpoint();
    }

    private void tellOfCheckpoint() {
        for (int shard = 0; shard < states.size(); shard++) {
            var followers = new TreeSet<>(
                    IntStream.range(0, nodes).mapToObj(NodeId::new).toList());
            followers.remove(new NodeId(shard % nodes));
            followers.removeIf(node -> node.number() >= states.size());
            engines.get(shard % nodes)
                    .saved(new ShardId(shard), new SavedShard(epoch, CheckpointId.ORIGIN, followers, followers));
        }
    }

    /** {@code slots} holds a value for each of the table's slots. */
    public static RowChange upsert(Store.Table table, Object... slots) {
        Object[] key = table.keyColumns().stream().map(slot -> slots[slot]).toArray();
        return new RowChange(table.id(), KeyCodec.encode(key), RowCodec.encode(slots));
    }

    /** {@code values} is in the order of the table's definition. */
    public static RowChange upsert(Catalog.Writable table, Object... values) {
        Object[] slots = new Object[table.store().missingValues().size()];
        for (int column = 0; column < values.length; column++) {
            slots[table.slots().get(column)] = values[column];
        }
        return upsert(table.store(), slots);
    }

    public static RowChange delete(Store.Table table, Object... key) {
        return RowChange.delete(table.id(), KeyCodec.encode(key));
    }

    /**
     * Runs and seals one epoch on every node, and sums their outcomes. Each shard may scan so many more rows for the backfills,
     * and apply as many.
     */
    public EpochOutcome epoch(Dataflow next, List<RowChange> changes, long fillRowsPerShard) {
        return epochThatMayFailOver(next, changes, order(fillRowsPerShard));
    }

    /** The same, but all stores that have a backfill miss the writes. */
    public EpochOutcome missedEpoch(Dataflow next, List<RowChange> changes, long fillRowsPerShard) {
        return epochThatMayFailOver(
                next, changes, order(fillRowsPerShard).leavingBehind(Set.copyOf(BackfillId.allIn(next))));
    }

    /** Tries an epoch in which the rows that reach some stores are too much for them. Returns whether it was aborted, on all nodes. */
    public boolean isAborted(Dataflow next, List<RowChange> changes, long fillRowsPerShard, Predicate<StoreId> stores) {
        WorkLimit usual = workLimit;
        workLimit = new WorkLimit(0, Integer.MAX_VALUE).aborting();
        overwhelmed = stores;
        var aborted = new ConcurrentLinkedQueue<EpochAborted>();
        end(
                next,
                begin(next, changes, order(fillRowsPerShard)).stream()
                        .map(outcome -> outcome.exceptionally(failure -> {
                            var abort = (EpochAborted) failure.getCause();
                            aborted.add(abort);
                            return abort.outcome();
                        }))
                        .toList());
        workLimit = usual;
        overwhelmed = _ -> false;
        if (!aborted.isEmpty() && aborted.size() < nodes) {
            throw new IllegalStateException("Only some nodes have aborted the epoch");
        }
        return !aborted.isEmpty();
    }

    private EpochOutcome epochThatMayFailOver(Dataflow next, List<RowChange> changes, BuildOrder order) {
        if (!failsOver) {
            return epoch(next, changes, order);
        }
        // An epoch that finds a range ended lets the scans go on, whatever its order says.
        EpochOutcome outcome = epoch(next, changes, order.inRanges(true));
        if (order.advances() && !order.agreed().endedRanges().isEmpty() && ++rangesSaved % 3 != 0) {
            restart(checkpoint());
        }
        return outcome;
    }

    private BuildOrder order(long fillRowsPerShard) {
        long rows = Math.min(fillRowsPerShard, Integer.MAX_VALUE);
        return BuildOrder.scanning(status(), rows);
    }

    public EpochOutcome epoch(Dataflow next, List<RowChange> changes, BuildOrder order) {
        return end(next, begin(next, changes, order));
    }

    private EpochOutcome end(Dataflow next, List<CompletableFuture<EpochOutcome>> outcomes) {
        CompletableFuture<Void> done = CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new));
        for (CompletableFuture<EpochOutcome> outcome : outcomes) {
            // The others would wait for a failed node for ever.
            var _ = outcome.whenComplete((_, failure) -> {
                if (failure != null) {
                    done.completeExceptionally(failure);
                }
            });
        }
        scheduler.await(done);
        scheduler.await(CompletableFuture.allOf(states.stream()
                .map(state -> CompletableFuture.runAsync(() -> seal(state), scheduler))
                .toArray(CompletableFuture[]::new)));
        if (scheduler instanceof RigScheduler.Seeded && states.stream().allMatch(this::isSavedNow)) {
            tellOfCheckpoint();
        }
        EpochOutcome sum = sum(outcomes.stream().map(CompletableFuture::join).toList());
        rowsChanged += sum.rowsChanged();
        dataflow = next;
        failures = sum.failures();
        if (!sum.filled()) {
            scheduler.runBackground(false);
        }
        return sum;
    }

    /** With tiny sizes, shards in memory often move their runs to files, so that reads meet both kinds. */
    private void seal(ShardState state) {
        state.seal().close();
        if (isSavedNow(state)) {
            ((MemoryState) state).checkpoint();
        }
    }

    private boolean isSavedNow(ShardState state) {
        return state instanceof MemoryState && !pool.sizes().equals(Sizes.STANDARD) && epoch % 3 == 0;
    }

    /** Runs an epoch in which the fills stand still. */
    public EpochOutcome write(Dataflow next, List<RowChange> changes) {
        return epoch(next, changes, 0);
    }

    /** Runs epochs without writes until every fill has finished, and sums their outcomes. */
    public EpochOutcome fill(Dataflow next, long fillRowsPerShard) {
        List<EpochOutcome> outcomes = new ArrayList<>();
        do {
            if (outcomes.size() == MOST_FILL_EPOCHS) {
                throw new IllegalStateException("The fills do not end");
            }
            outcomes.add(epoch(next, List.of(), fillRowsPerShard));
            finishComputing();
        } while (!outcomes.getLast().filled());
        EpochOutcome sum = sum(outcomes);
        return new EpochOutcome(true, failures, sum.rowsScannedByFill(), sum.rowsWrittenByStore(), sum.rowsChanged());
    }

    /** Lets the running backfills go as far as they can without an epoch. */
    public void finishComputing() {
        scheduler.runBackground(true);
    }

    public void stamp(Stamp stamp) {
        for (int shard = 0; shard < states.size(); shard++) {
            engines.get(shard % nodes).stamp(new ShardId(shard), stamp);
            seal(states.get(shard));
        }
    }

    /** What all nodes agree on. */
    public BuildStatus status() {
        return engines.stream()
                .map(engine -> engine.poll(0))
                .reduce(BuildStatus::and)
                .orElseThrow();
    }

    /** Runs only so many tasks of an epoch of a seeded rig, as if it crashed there. A {@link #restart} must follow. */
    public void interrupt(Dataflow next, List<RowChange> changes, long fillRowsPerShard, int tasks) {
        begin(next, changes, order(fillRowsPerShard));
        for (int task = 0; task < tasks; task++) {
            ((RigScheduler.Seeded) scheduler).step();
        }
    }

    private List<CompletableFuture<EpochOutcome>> begin(Dataflow next, List<RowChange> changes, BuildOrder fills) {
        Map<ShardId, ShardWrites> byShard = ShardWrites.byShard(changes, states.size());
        epoch++;
        return engines.stream()
                .map(engine -> engine.run(epoch, next, byShard, fills, workLimit))
                .toList();
    }

    private static EpochOutcome sum(List<EpochOutcome> outcomes) {
        Map<Integer, RowFailure> failures = new TreeMap<>();
        Map<Integer, Long> scanned = new TreeMap<>();
        Map<Integer, Long> written = new TreeMap<>();
        for (EpochOutcome outcome : outcomes) {
            outcome.failures().forEach(each -> failures.putIfAbsent(each.check().number(), each));
            outcome.rowsScannedByFill().forEach((fill, rows) -> scanned.merge(fill, rows, Long::sum));
            outcome.rowsWrittenByStore().forEach((store, rows) -> written.merge(store, rows, Long::sum));
        }
        return new EpochOutcome(
                outcomes.stream().allMatch(EpochOutcome::filled),
                List.copyOf(failures.values()),
                scanned,
                written,
                outcomes.stream().mapToLong(EpochOutcome::rowsChanged).sum());
    }

    /** The last epoch, read through a catalog that fits its dataflow. */
    public Snapshot snapshot(Catalog catalog) {
        return snapshot(catalog, Optional.empty());
    }

    public Snapshot snapshot(Catalog catalog, Optional<Freeze> freeze) {
        return new RigSnapshot(
                new CommitPoint(epoch),
                catalog,
                dataflow.stores().stream().collect(Collectors.toMap(Store::id, store -> store)),
                failures,
                freeze,
                states.stream().map(ShardState::seal).toList(),
                new ConcurrentLinkedQueue<>(),
                new AtomicLong());
    }

    /** A flow's rows after the last epoch, in no particular order. */
    public List<Object[]> read(Flow flow, Object... keyPrefix) {
        List<Object[]> rows = new ArrayList<>();
        try (Snapshot snapshot = snapshot(Catalog.EMPTY);
                RowCursor cursor = snapshot.scan(flow, Arrays.asList(keyPrefix))) {
            for (Object[] row = cursor.next(); row != null; row = cursor.next()) {
                rows.add(row);
            }
        }
        return rows;
    }

    /** That of the last epoch. */
    public Dataflow dataflow() {
        return dataflow;
    }

    public List<? extends ShardState> states() {
        return states;
    }

    /** What a node would report as written to a store since the last start. */
    public long written(StoreId store) {
        return engines.stream()
                .mapToLong(engine -> engine.written(dataflow.storesById().get(store)))
                .sum();
    }

    /** The stored rows that epochs and backfills have decoded. */
    public long rowsRead() {
        return pool.rowsRead();
    }

    /** Those, and the rows that stores have taken in and joins have given. */
    public long rowsTouched() {
        return rowsRead() + rowsChanged;
    }

    /** What the engines hold of their nodes' memory. */
    public long bytesHeld() {
        return pool.bytes();
    }

    /** Copies the states of a rig in memory, for {@link #restart}. */
    public List<MemoryState> checkpoint() {
        return states.stream().map(state -> ((MemoryState) state).copy()).toList();
    }

    /** Starts a new generation on a copy of a checkpoint. The caller replays the writes since. */
    public void restart(List<MemoryState> checkpoint) {
        restartOn(() -> checkpoint.stream().map(MemoryState::copy).toList());
    }

    /** Closes the engines and their states, and only then opens the next. */
    public void restartOn(Supplier<List<? extends ShardState>> open) {
        close();
        start(open.get());
    }

    @Override
    public void close() {
        engines.forEach(engine -> scheduler.await(engine.close()));
        states.forEach(ShardState::close);
    }
}
