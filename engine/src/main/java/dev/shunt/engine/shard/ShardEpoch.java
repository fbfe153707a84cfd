package dev.shunt.engine.shard;

import dev.shunt.dataflow.FillBudget;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.exchange.Inbox;
import dev.shunt.engine.exchange.Parcel;
import dev.shunt.engine.exchange.Shipment;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.SourceNode;
import dev.shunt.engine.program.SourceNode.Input;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.store.PartialAggregate;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** One shard going through the levels of one epoch. Its methods are called one at a time. */
public final class ShardEpoch {
    private final Shard shard;
    private final Program program;
    private final Outgoing outgoing;
    private final FillScans fills;
    private final EpochGuard guard;
    private final Map<Integer, Long> writtenBefore;

    /** Each store's changes, by its index, from when it is applied until its last reader has run. */
    private final Int2ObjectMap<List<Change>> changes = new Int2ObjectOpenHashMap<>();

    /** What the stores of the current level were fed, by their index, where a source reads that. */
    private final Int2ObjectMap<List<PartialAggregate>> applied = new Int2ObjectOpenHashMap<>();

    private final BitSet levelsWithChanges = new BitSet();
    private final BitSet unfilledLevels;
    private long rowsChanged;

    ShardEpoch(Shard shard, Program program, FillBudget budget, EpochGuard guard) {
        this.guard = guard;
        this.shard = shard;
        this.program = program;
        this.outgoing = new Outgoing(program, shard.id, shard.shardCount, shard.lastPartials);
        this.fills = new FillScans(shard.id, shard.state, shard.spaces, shard.cursors, outgoing, budget);
        this.writtenBefore = shard.migrationWrites();
        this.unfilledLevels = shard.unfilledLevels();
    }

    /** Level 0. */
    public void runTables(List<RowChange> writes) {
        Map<StoreId, List<RowChange>> byTable = new HashMap<>();
        writes.forEach(write ->
                byTable.computeIfAbsent(write.table(), _ -> new ArrayList<>()).add(write));
        for (StoreNode node : program.levels().getFirst().stores()) {
            List<RowChange> own = byTable.get(node.store().id());
            if (own != null && node instanceof StoreNode.Table table) {
                rowsChanged += own.size();
                List<Change> made = new ArrayList<>();
                int written = table.readerLevels().isEmpty()
                        ? table.operator().overwrite(shard.state, own)
                        : table.operator().apply(shard.state, own, made);
                shard.rowsWrittenByTable.merge(table.store().id(), (long) written, Long::sum);
                publish(table, made);
            }
        }
        runSources(0, false);
    }

    /** Any other level, given all that the shards sent to this one for it. */
    public void runLevel(int level, List<Parcel> parcels, boolean fillingAbove) {
        Intake intake = new Intake(shard, fills, new Inbox(parcels), outgoing, fillingAbove);
        for (StoreNode node : program.levels().get(level).stores()) {
            if (node instanceof StoreNode.Derived derived) {
                guard.run(List.of(derived.store().id()), () -> apply(derived, intake.take(derived)));
            }
        }
        runSources(level, fillingAbove);
    }

    private void apply(StoreNode.Derived node, List<PartialAggregate> partials) {
        if (partials.isEmpty()) {
            return;
        }
        rowsChanged += partials.size();
        if (program.levels().get(node.level()).readsValuesOf(node)) {
            applied.put(node.index(), partials);
        }
        StoreId id = node.store().id();
        Supplier<List<Change>> write =
                () -> node.operator().apply(shard.state, partials, extreme -> shard.spaces.overflow(id, extreme));
        publish(
                node,
                node.store() instanceof Store.Index index
                        ? shard.countingRows(index, partials.size(), write)
                        : write.get());
        if (node.store() instanceof Store.Check check) {
            shard.checks.refresh(check);
        }
    }

    private void publish(StoreNode store, List<Change> made) {
        if (!made.isEmpty() && !store.readerLevels().isEmpty()) {
            changes.put(store.index(), made);
            levelsWithChanges.or(store.readerLevels());
        }
    }

    private void runSources(int level, boolean fillingAbove) {
        for (SourceNode source : program.levels().get(level).sources()) {
            if (levelsWithChanges.get(level) || source.input() instanceof Input.Values) {
                guard.run(source.targets(), () -> feedChanges(source));
            }
            if (unfilledLevels.get(level) && !(fillingAbove && source.awaitsMatches())) {
                guard.run(source.filledTargets(), () -> fills.advance(source, () -> arrivals(source.input())));
            }
        }
        applied.clear();
        changes.keySet()
                .removeIf(store -> program.stores().get(store).readerLevels().length() <= level + 1);
    }

    private void feedChanges(SourceNode source) {
        switch (source.input()) {
            case Input.Unit _ -> {}
            case Input.Stored stored -> feed(source, changesOf(stored.store()));
            case Input.Values values -> feed(source, changesOf(values));
            case Input.Joined joined -> {
                FillCursor furthest = furthest(source);
                List<Change> left = changesOf(joined.left());
                List<Change> right = changesOf(joined.right());
                if (furthest.started() && !(left.isEmpty() && right.isEmpty())) {
                    Batcher batcher = new Batcher(batch -> {
                        rowsChanged += batch.size();
                        feed(source, batch);
                    });
                    joined.join()
                            .derive(
                                    shard.state,
                                    left,
                                    right,
                                    furthest.finished() ? null : furthest::passed,
                                    isScanning(source),
                                    batcher);
                    batcher.flush();
                }
            }
        }
    }

    private boolean isScanning(SourceNode source) {
        return source.fills().stream()
                .map(fill -> shard.cursors.of(fill.id()))
                .anyMatch(cursor -> cursor.started() && !cursor.finished());
    }

    /** No input wants the changes beyond this. */
    private FillCursor furthest(SourceNode source) {
        if (!source.inputs().isEmpty()) {
            return FillCursor.END;
        }
        return source.fills().stream()
                .map(fill -> shard.cursors.of(fill.id()))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private void feed(SourceNode source, List<Change> batch) {
        source.inputs().forEach(storeInput -> feed(storeInput, batch, FillCursor.END));
        for (SourceNode.FillNode fill : source.fills()) {
            FillCursor cursor = shard.cursors.of(fill.id());
            if (cursor.started()) {
                fill.inputs().forEach(storeInput -> feed(storeInput, batch, cursor));
            }
        }
    }

    private void feed(SourceNode.InputNode input, List<Change> batch, FillCursor cursor) {
        if (!batch.isEmpty()) {
            guard.run(List.of(input.target().store().id()), () -> outgoing.feed(input, batch, cursor));
        }
    }

    private long arrivals(Input input) {
        return switch (input) {
            case Input.Unit _ -> 0;
            case Input.Stored stored -> arrivals(stored.store());
            case Input.Values values ->
                changesOf(values).stream()
                        .filter(change -> change.before() == null)
                        .count();
            case Input.Joined joined -> arrivals(joined.left()) + arrivals(joined.right());
        };
    }

    private long arrivals(int store) {
        return changesOf(store).stream()
                .filter(change -> change.before() == null)
                .count();
    }

    private List<Change> changesOf(Input.Values input) {
        return input.values().changes(applied.getOrDefault(input.store(), List.of()));
    }

    private List<Change> changesOf(int store) {
        return changes.getOrDefault(store, List.of());
    }

    /** What this shard sends for a level, once all the levels above it have run or been found idle. */
    public Shipment ship(int level) {
        BitSet busy = new BitSet();
        busy.or(outgoing.levels());
        busy.or(levelsWithChanges);
        if (fills.hasBudget()) {
            busy.or(unfilledLevels);
        }
        int busyLevel = busy.nextSetBit(level);
        boolean fillingAbove = hasAnyAbove(unfilledLevels, level) && hasAnyAbove(shard.unfilledLevels(), level);
        return new Shipment(outgoing.ship(level), busyLevel < 0 ? Shipment.IDLE : busyLevel, fillingAbove);
    }

    private static boolean hasAnyAbove(BitSet levels, int level) {
        return levels.previousSetBit(level - 1) >= 0;
    }

    public ShardReport report() {
        Map<Integer, Long> written = shard.migrationWrites();
        written.replaceAll((store, total) -> total - writtenBefore.get(store));
        return new ShardReport(
                shard.unfilledLevels().isEmpty(), shard.checks.failures(), fills.scannedByFill(), written, rowsChanged);
    }
}
