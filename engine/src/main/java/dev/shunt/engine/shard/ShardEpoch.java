package dev.shunt.engine.shard;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.exchange.Inbox;
import dev.shunt.engine.exchange.Parcel;
import dev.shunt.engine.exchange.Section;
import dev.shunt.engine.exchange.Shipment;
import dev.shunt.engine.exchange.Sums;
import dev.shunt.engine.guard.ShardGuard;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.SourceNode;
import dev.shunt.engine.program.SourceNode.Input;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.store.PartialAggregate;
import dev.shunt.value.LongValues;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One shard going through the levels of one epoch. Its methods are called one at a time. */
public final class ShardEpoch {
    private final Shard shard;
    private final Program program;
    private final Outgoing outgoing;
    private final BuildOrder order;
    private final BuiltRows builtRows;
    private final ShardGuard guard;
    private final Map<Integer, Long> writtenBefore;

    /** Each store's changes, by its index, from when it is applied until its last reader has run. */
    private final Int2ObjectMap<List<Change>> changes = new Int2ObjectOpenHashMap<>();

    /** What the stores of the current level were fed, by their index, where a source reads that. */
    private final Int2ObjectMap<List<PartialAggregate>> applied = new Int2ObjectOpenHashMap<>();

    private final BitSet levelsWithChanges = new BitSet();
    /** The inlets of the backfills that have not started, and so want no changes. */
    private final BitSet closedInlets = new BitSet();

    /** The levels of the stores whose backfills have changes to apply. */
    private final BitSet applyingLevels = new BitSet();

    private long rowsChanged;

    /** How much of the order's {@link BuildOrder#changeRows} is spent. */
    private long rowsApplied;

    /** The same, by the migrations that have changes to apply. */
    private final Map<Integer, Long> rowsAppliedByMigration = new HashMap<>();

    ShardEpoch(Shard shard, Program program, BuildStep step, ShardGuard guard, Map<Integer, Long> writtenBefore) {
        this.guard = guard;
        this.shard = shard;
        this.program = program;
        this.outgoing = new Outgoing(program, shard.id, shard.shardCount, shard.lastPartials);
        this.order = step.order();
        this.builtRows = step.builtRows();
        this.writtenBefore = writtenBefore;
        for (ShardBackfill own : shard.backfills.values()) {
            if (own.phase() == ShardBackfill.Phase.WAITING) {
                closedInlets.set(own.backfill().inlet());
            } else if (own.isApplying()) {
                applyingLevels.set(own.backfill().target().level());
                rowsAppliedByMigration.put(migrationOf(own), 0L);
            }
        }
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
                        : table.operator().apply(shard.state, own, made, weigher(table));
                shard.rowsWrittenByTable.merge(table.store().id(), (long) written, Long::sum);
                publish(table, made);
            }
        }
        runSources(0);
    }

    /** A table cannot be set aside, so a long value that was decoded is charged to the stores that read its column. */
    private Consumer<Object[]> weigher(StoreNode.Table table) {
        var readers = new HashMap<Integer, List<StoreId>>();
        return row -> {
            for (int column = 0; column < row.length; column++) {
                long bytes = LongValues.bytesOf(row[column]);
                if (bytes > 0) {
                    guard.keep(readers.computeIfAbsent(column, its -> program.readersOf(table, its)), bytes);
                }
            }
        };
    }

    /** Any other level, given all that the shards sent to this one for it. */
    public void runLevel(int level, List<Parcel> parcels) {
        Inbox inbox = new Inbox(parcels);
        try {
            for (StoreNode node : program.levels().get(level).stores()) {
                if (node instanceof StoreNode.Derived derived) {
                    guard.run(List.of(derived.store().id()), () -> apply(derived, gather(derived, inbox)));
                }
            }
            runSources(level);
        } catch (StoreFailure failure) {
            throw isLastWordOnAPiece(failure)
                            && builtRows.leaveOnlyWritesFor(failure.stores(), shard.backfills.values())
                    ? failure.dueToWrites()
                    : failure;
        }
    }

    /** Whether it is an overrun that no smaller piece could avoid. */
    private boolean isLastWordOnAPiece(StoreFailure failure) {
        return order.advances()
                && failure.getCause() == null
                && (failure.whyIndivisible().isPresent() || order.changeRows() == 1);
    }

    /** The partial aggregates that a store applies now. */
    private List<PartialAggregate> gather(StoreNode.Derived store, Inbox inbox) {
        List<Section> direct = inbox.take(store.index());
        List<PartialAggregate> kept = outgoing.takeKept(store);
        ShardBackfill own = shard.backfills.get(store.index());
        if (direct.isEmpty() && own == null) {
            return kept;
        }
        guard.expectRows(direct.stream().mapToLong(Section::partials).sum());
        Sums sums = new Sums(
                store.operator(),
                kept.size() + direct.stream().mapToInt(Section::partials).sum());
        sums.startWith(kept);
        direct.forEach(sums::add);
        if (own != null && own.phase() != ShardBackfill.Phase.WAITING) {
            // Only what is taken as changes has readers, which its rows may fan out to.
            long price = own.backfill().asChanges()
                    ? own.backfill().fills().map(order::surchargeOf).max().orElse(1)
                    : 1;
            long left = order.changeRows() / Math.max(1, rowsAppliedByMigration.size())
                    - rowsAppliedByMigration.getOrDefault(migrationOf(own), 0L);
            long budget = order.advances() ? Math.max(1, left / price) : 0;
            long spent = price
                    * own.take(
                            inbox.take(own.backfill().inlet()), budget, builtRows.areAppliedFor(own.backfill()), sums);
            if (spent > 0) {
                rowsApplied += spent;
                rowsAppliedByMigration.merge(migrationOf(own), spent, Long::sum);
            }
        }
        return sums.partials();
    }

    private int migrationOf(ShardBackfill own) {
        return order.scans().migrationOf(own.backfill().id().fill());
    }

    private void apply(StoreNode.Derived node, List<PartialAggregate> partials) {
        if (partials.isEmpty()) {
            return;
        }
        rowsChanged += partials.size();
        guard.expectEntries(partials.size());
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
        } else {
            guard.changesPassedOn(store.store().id());
        }
    }

    private void runSources(int level) {
        for (SourceNode source : program.levels().get(level).sources()) {
            if (levelsWithChanges.get(level) || source.input() instanceof Input.Values) {
                List<SourceNode.InputNode> inputs = closedInlets.isEmpty()
                        ? source.inputs()
                        : source.inputs().stream()
                                .filter(input -> !closedInlets.get(input.inlet()))
                                .toList();
                if (!inputs.isEmpty()) {
                    guard.run(
                            inputs.stream()
                                    .map(input -> input.target().store().id())
                                    .toList(),
                            () -> passOn(source.input(), inputs));
                }
            }
        }
        applied.clear();
        for (int store : changes.keySet().toIntArray()) {
            StoreNode node = program.stores().get(store);
            if (node.readerLevels().length() <= level + 1) {
                changes.remove(store);
                guard.changesPassedOn(node.store().id());
            }
        }
    }

    private void passOn(Input source, List<SourceNode.InputNode> inputs) {
        Consumer<List<Change>> give = all -> give(inputs, all);
        switch (source) {
            case Input.Unit _ -> {}
            case Input.Stored stored -> give.accept(changesOf(stored.store()));
            case Input.Values values -> give.accept(changesOf(values));
            case Input.Joined joined -> {
                List<Change> left = changesOf(joined.left());
                List<Change> right = changesOf(joined.right());
                if (!(left.isEmpty() && right.isEmpty())) {
                    guard.expectEntries(left.size() + right.size());
                    Batcher batcher = new Batcher(
                            program.sizes().batchRows(), give.andThen(batch -> rowsChanged += batch.size()));
                    joined.join().derive(shard.state, left, right, batcher);
                    batcher.flush();
                }
            }
        }
    }

    /** A batch at a time, as the values that the inputs share are kept until the last has had its turn. */
    private void give(List<SourceNode.InputNode> inputs, List<Change> all) {
        guard.inBatches(all, batch -> {
            for (SourceNode.InputNode input : inputs) {
                guard.run(List.of(input.target().store().id()), () -> {
                    guard.expectRows(batch.size());
                    outgoing.add(input, batch);
                });
            }
            batch.forEach(Change::forgetSharedValues);
        });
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
        if (order.advances()) {
            busy.or(applyingLevels);
        }
        int busyLevel = busy.nextSetBit(level);
        return new Shipment(outgoing.ship(level), busyLevel < 0 ? Shipment.IDLE : busyLevel);
    }

    public ShardReport report() {
        Map<Integer, Long> written = shard.migrationWrites();
        written.replaceAll((store, total) -> total - writtenBefore.get(store));
        return new ShardReport(shard.checks.failures(), written, rowsChanged, rowsApplied);
    }
}
