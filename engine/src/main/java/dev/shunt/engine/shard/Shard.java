package dev.shunt.engine.shard;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.BuiltSegment;
import dev.shunt.engine.build.SavedRanges;
import dev.shunt.engine.build.ShardSnapshot;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.guard.ShardGuard;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.segment.SegmentCatalog;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What the engine knows of a led shard between epochs. All of it that counts can be read again from the state. */
public final class Shard {
    final ShardId id;
    final int shardCount;
    final ShardState state;
    final SpaceReconciler spaces;
    final Checks checks;
    final Map<StoreId, Long> rowsWrittenByTable = new HashMap<>();

    /** By their stores' {@link StoreNode#index indexes}. */
    final Map<Integer, ShardBackfill> backfills = new TreeMap<>();

    int[] lastPartials;

    /** For each store's number, the rows that were written without an entry of their own in its space. */
    private final Int2LongOpenHashMap rowsBeyondEntries = new Int2LongOpenHashMap();

    /** The forks, and the stores that have a backfill. */
    private final List<Store> migrating = new ArrayList<>();

    private Program program;

    /** Reads the state, so it belongs on the shard's thread. */
    public Shard(ShardId id, int shardCount, ShardState state) {
        this.shardCount = shardCount;
        this.id = id;
        this.state = state;
        this.spaces = new SpaceReconciler(state);
        this.checks = new Checks(state);
    }

    /** Makes the state that of a program, whichever it was for. */
    public void adopt(Program next) {
        adoptBackfills(next.backfills());
        List<Store> stores = next.stores().stream().map(StoreNode::store).toList();
        spaces.reconcile(stores, backfillSpaces());
        checks.reconcile(stores);
        migrating.clear();
        for (StoreNode node : next.stores()) {
            if (node.store() instanceof Store.Derived derived
                    && !StoreId.isTwin(derived.id())
                    && (derived.forkOf().isPresent() || backfills.containsKey(node.index()))) {
                migrating.add(derived);
            }
        }
        lastPartials = new int[next.inletCount()];
        program = next;
    }

    private void adoptBackfills(List<Backfill> wanted) {
        var known = new HashMap<BackfillId, ShardBackfill>();
        backfills.values().forEach(own -> known.put(own.backfill().id(), own));
        var recorded = new TreeMap<Long, byte[]>();
        try (StateReader.Entries entries = state.scan(SpaceReconciler.BACKFILLS, Keys.EMPTY, Keys.EMPTY)) {
            while (entries.next()) {
                recorded.put(ByteBuffer.wrap(entries.key()).getLong(), entries.value());
            }
        }
        backfills.clear();
        for (Backfill backfill : wanted) {
            byte[] record = recorded.remove(backfill.id().number());
            byte[] saved = recorded.remove(ShardBackfill.rangesNumber(backfill.id()));
            ShardBackfill own = known.computeIfAbsent(
                    backfill.id(), _ -> new ShardBackfill(backfill, state, spaces, record, saved));
            own.recompiled(backfill);
            backfills.put(backfill.target().index(), own);
        }
        recorded.keySet().forEach(number -> state.delete(SpaceReconciler.BACKFILLS, StateReader.keyOf(number)));
    }

    private Set<Integer> backfillSpaces() {
        return backfills.values().stream()
                .flatMapToInt(ShardBackfill::spaces)
                .boxed()
                .collect(Collectors.toSet());
    }

    public ShardEpoch begin(BuildStep step, EpochGuard guard) {
        Map<Integer, Long> writtenBefore = migrationWrites();
        Set<Integer> freed = step.attaching().isEmpty() ? new TreeSet<>() : rangeSpaces();
        for (ShardBackfill own : backfills.values()) {
            ShardGuard.runUntimed(List.of(own.backfill().target().store().id()), () -> takeBuilt(own, step));
            step.builtRows().note(own);
        }
        if (!freed.isEmpty()) {
            freed.removeAll(rangeSpaces());
            freed.forEach(state::drop);
        }
        if (!step.starting().isEmpty()) {
            start(step);
        }
        return new ShardEpoch(this, program, step, guard.forShard(id), writtenBefore);
    }

    private Set<Integer> rangeSpaces() {
        return backfills.values().stream()
                .flatMapToInt(ShardBackfill::rangeSpaces)
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Backfills that start together share their forks, as a write is copied to each fork of its space. */
    private void start(BuildStep step) {
        var forks = new HashMap<Integer, Integer>();
        var resumed = new TreeMap<BackfillId, SavedRanges>();
        for (Backfill backfill : step.starting()) {
            ShardBackfill own = backfills.get(backfill.target().index());
            if (isSuspended(backfill)) {
                resumed.put(backfill.id(), own.resume());
            } else if (step.order().endsRanges().isEmpty()) {
                own.start(null);
            } else {
                var its = new TreeMap<Integer, Integer>();
                sourceSpaces(backfill).forEach(space -> its.put(space, forks.computeIfAbsent(space, spaces::fork)));
                own.start(its);
            }
        }
        step.scans().accept(new ShardSnapshot(id, state.seal(), spaces.overflowsNow(), resumed));
    }

    private Set<Integer> sourceSpaces(Backfill backfill) {
        var read = new HashSet<StoreId>();
        backfill.sources().forEach(source -> source.stores().forEach(read::add));
        var all = new TreeSet<>(Set.of(SegmentCatalog.SPACE));
        for (StoreNode node : program.stores()) {
            if (read.contains(node.store().id())) {
                all.addAll(spaces.of(node.store()));
                SegmentCatalog.read(state, node.store().id()).forEach(segment -> all.add(segment.space()));
            }
        }
        return all;
    }

    private void takeBuilt(ShardBackfill own, BuildStep step) {
        BackfillId backfill = own.backfill().id();
        if (step.attaching().contains(backfill)) {
            rowsBeyondEntries.addTo(backfill.store(), own.attach(step.builder().segments(backfill, id)));
        } else if (own.phase() == ShardBackfill.Phase.RUNNING) {
            List<BuiltSegment> built = step.builder().segments(backfill, id);
            own.save(step.builder().takeShuffled(backfill, id));
            own.store(built, step.order().advances() ? step.builder().bytesForEachShard() : 0);
        }
    }

    /** Backfills start and are attached on all shards at once, so any shard can answer this and the next for all. */
    public boolean isWaiting(Backfill backfill) {
        return backfills.get(backfill.target().index()).phase() == ShardBackfill.Phase.WAITING;
    }

    public boolean isSuspended(Backfill backfill) {
        return backfills.get(backfill.target().index()).phase() == ShardBackfill.Phase.SUSPENDED;
    }

    public boolean isRunning(Backfill backfill) {
        return backfills.get(backfill.target().index()).phase() == ShardBackfill.Phase.RUNNING;
    }

    public boolean isDone(Backfill backfill) {
        return backfills.get(backfill.target().index()).isDone();
    }

    /** Whether an attached backfill has changes left to apply. */
    public boolean isApplying() {
        return backfills.values().stream().anyMatch(ShardBackfill::isApplying);
    }

    /** Since the state was opened: the entries written, with each row of a table, an index or a segment counted as one. */
    public long written(Store store) {
        return store instanceof Store.Table
                ? rowsWrittenByTable.getOrDefault(store.id(), 0L)
                : written(store.id().number());
    }

    private long written(int space) {
        return state.usage(space).written() + rowsBeyondEntries.get(space);
    }

    /** Runs what writes some rows to an index, where they may share entries. */
    <T> T countingRows(Store.Index index, int rows, Supplier<T> write) {
        int space = index.id().number();
        long before = state.usage(space).written();
        T result = write.get();
        rowsBeyondEntries.addTo(space, rows - (state.usage(space).written() - before));
        return result;
    }

    /** The spaces that a migration writes: those of its forks, of the stores that it fills, and of its backfills. */
    public Set<Integer> migratingSpaces() {
        Set<Integer> all = new HashSet<>(backfillSpaces());
        for (Store store : migrating) {
            all.addAll(spaces.of(store));
            SegmentCatalog.read(state, store.id()).forEach(segment -> all.add(segment.space()));
        }
        return all;
    }

    /** The entries written to each migrating store since the state was opened. */
    Map<Integer, Long> migrationWrites() {
        Map<Integer, Long> written = new TreeMap<>();
        migrating.forEach(store -> written.put(
                store.id().number(),
                spaces.of(store).stream().mapToLong(this::written).sum()));
        return written;
    }
}
