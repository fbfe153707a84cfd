package dev.shunt.engine.shard;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.exchange.Inbox;
import dev.shunt.engine.exchange.ShardOutput;
import dev.shunt.engine.exchange.Shipment;
import dev.shunt.engine.guard.ShardGuard;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.engine.program.Inlet;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.SourceNode;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.group.FedValues;
import dev.shunt.operator.table.ShardWrites;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** One shard going through the levels of one epoch. Its methods are called one at a time. */
public final class ShardEpoch {
    private static final List<PositionRange> ALL_ROWS = List.of(PositionRange.ALL);

    private final Shard shard;
    private final Program program;
    private final ShardBackfills backfills;
    private final ShardGuard guard;
    private final Outgoing outgoing;
    private final EpochWrites puts;
    private final Map<Integer, Long> writtenBefore;

    /** By the store's index. */
    private final Int2ObjectMap<StoreChanges> changes = new Int2ObjectOpenHashMap<>();

    /** What the stores of the current level were fed, by their index. */
    private final Int2ObjectMap<Map<String, Trace>> fed = new Int2ObjectOpenHashMap<>();

    /** Those at which this shard has work even if it is sent nothing. */
    private final BitSet busyLevels = new BitSet();

    /** Null until it is needed. */
    private RunStore runs;

    private long rowsChanged;

    ShardEpoch(
            Shard shard,
            Program program,
            ShardBackfills backfills,
            ShardGuard guard,
            Map<Integer, Long> writtenBefore) {
        this.shard = shard;
        this.program = program;
        this.backfills = backfills;
        this.guard = guard;
        this.writtenBefore = writtenBefore;
        puts = new EpochWrites(shard);
        outgoing = new Outgoing(shard.id, shard.router, guard, program.sizes());
    }

    private RunStore runs() {
        if (runs == null) {
            runs = shard.state.runs();
        }
        return runs;
    }

    /** Level 0. */
    public void runTables(ShardWrites writes) {
        writes.forEach((id, own) -> {
            if (program.node(id) instanceof StoreNode.Table table) {

                rowsChanged += own.size();
                guard.runTable(id, work -> apply(table, table.operator().additions(own, work), weigher(table), work));
            }
        });
        runSources(0);
    }

    /** A table cannot be set aside, so a long value that was decoded is charged to the stores that read its column. */
    private Consumer<WeightedBatch> weigher(StoreNode.Table table) {
        var readers = new HashMap<Integer, List<StoreId>>();
        return rows -> {
            for (int column = 0; column < rows.columns().length; column++) {
                long bytes = LongBytes.of(rows.columns()[column], rows.size());
                if (bytes > 0) {
                    guard.keep(readers.computeIfAbsent(column, its -> program.readersOf(table, its)), bytes);
                }
            }
        };
    }

    /** Whether {@link #runLevel} has anything to do with an empty inbox. */
    public boolean isBusyAt(int level) {
        return busyLevels.get(level);
    }

    /** Any other level, given all that the shards sent to this one for it. */
    public void runLevel(int level, Inbox inbox) {
        for (StoreNode node : program.levels().get(level).stores()) {
            List<Inbox.Piece> pieces = inbox.take(node);
            if (!pieces.isEmpty()) {
                guard.run(List.of(node.store().id()), work -> maintain((StoreNode.Derived) node, pieces, work));
            }
        }
        runSources(level);
    }

    private void maintain(StoreNode.Derived node, List<Inbox.Piece> pieces, WorkContext work) {
        guard.arriving(node.store().id());
        Map<String, Trace> additions = addUp(pieces, Optional.empty(), work);
        for (ShardBackfill backfill : backfills.of(node)) {
            backfill.admit(addUp(pieces, Optional.of(backfill.id()), work), puts, work)
                    .forEach((part, rows) -> additions.merge(part, rows, (live, owed) -> live.plus(owed, work)));
        }
        additions.values().removeIf(trace -> trace.runs().isEmpty());
        if (!additions.isEmpty()) {
            long rows = rowsIn(additions);
            rowsChanged += rows;
            guard.expectEntries(rows);

            fed.put(node.index(), additions);
            apply(node, additions, guard.changeCounter(rows), work);
        }
    }

    /** The pieces of the inputs that are part of a backfill, or of the others, by the name of their part. */
    private Map<String, Trace> addUp(List<Inbox.Piece> pieces, Optional<BackfillId> owedBy, WorkContext work) {
        var builders = new HashMap<String, TraceBuilder>();
        for (Inbox.Piece piece : pieces) {
            Inlet inlet = piece.inlet();
            if (inlet.owedBy().equals(owedBy)) {
                WeightedBatch rows = piece.rows().get();
                long longBytes = LongBytes.of(rows);
                guard.expectRows(rows.size());
                guard.keep(longBytes);
                builders.computeIfAbsent(inlet.part(), _ -> new TraceBuilder(inlet.shape(), this::runs, work))
                        .add(rows, longBytes);
            }
        }
        var parts = new HashMap<String, Trace>();
        builders.forEach((part, builder) -> parts.put(part, builder.finish()));
        return parts;
    }

    /** A group that is fed has a row in most of its store's parts. */
    private static long rowsIn(Map<String, Trace> parts) {
        long rows = 0;
        for (Trace part : parts.values()) {
            rows = Math.max(rows, part.storedRows());
        }
        return rows;
    }

    private void apply(StoreNode node, Map<String, Trace> additions, Consumer<WeightedBatch> weigh, WorkContext work) {
        Map<String, Trace> before = shard.state.traces(node.space());
        boolean isRead = !node.readers().levels().isEmpty();
        StoreOperator.Update update = isRead
                ? node.operator().apply(before, additions, node.readers().columns(), runs(), work)
                : node.operator().attach(before, additions, runs(), work);
        var made = new StoreChanges(
                node.store(),
                before,
                this::runs,
                guard.unlimited(),
                guard.buffers().newReservation());
        for (WeightedBatch rows = update.next(); rows != null; rows = update.next()) {
            guard.betweenBatches();
            if (isRead && rows.size() > 0) {
                weigh.accept(rows);
                made.add(rows);
            }
        }
        puts.put(node.space(), update.after(), rowsIn(additions));
        if (made.size() > 0) {
            changes.put(node.index(), made);
            busyLevels.or(node.readers().levels());
        }
    }

    private void runSources(int level) {
        for (SourceNode source : program.levels().get(level).sources()) {
            if (hasChanges(source.origin())) {
                var inputs = new ArrayList<SourceNode.InputNode>();
                var targets = new ArrayList<StoreId>();
                for (SourceNode.InputNode input : source.inputs()) {
                    if (input.owedBy().isEmpty()
                            || backfills.wantsChanges(input.owedBy().get())) {
                        inputs.add(input);
                        targets.add(input.target().store().id());
                    }
                }
                if (!inputs.isEmpty()) {
                    guard.run(targets, work -> passOn(source.origin(), inputs, work));
                }
            }
        }
        fed.clear();
        for (int store : changes.keySet().toIntArray()) {
            if (program.stores().get(store).readers().levels().length() <= level + 1) {
                changes.remove(store).close();
            }
        }
    }

    private boolean hasChanges(SourceNode.Origin origin) {
        return switch (origin) {
            case SourceNode.Origin.Stored(StoreNode store) -> changes.containsKey(store.index());
            case SourceNode.Origin.Values(StoreNode store, FedValues _) -> fed.containsKey(store.index());
            case SourceNode.Origin.Joined join ->
                join.columns().keySet().stream()
                        .anyMatch(id -> changes.containsKey(program.node(id).index()));
        };
    }

    private void passOn(SourceNode.Origin origin, List<SourceNode.InputNode> inputs, WorkContext work) {
        switch (origin) {
            case SourceNode.Origin.Stored(StoreNode node) -> {
                StoreChanges rows = changes.get(node.index());
                List<Integer> key = node.store().keyColumns();
                guard.inBatches(
                        rows.size(),
                        () -> rows.read(ALL_ROWS, node.readers().columns(), work),
                        new SourcePass(inputs, key, guard, outgoing::add)::give,
                        new SourcePass(inputs, key, guard, (_, _) -> {})::give);
            }
            case SourceNode.Origin.Values(StoreNode node, FedValues values) -> {
                var columns = new BitSet();
                inputs.forEach(input -> columns.or(input.flow().columns()));
                giveAll(values.rows(fed.get(node.index())).read(ALL_ROWS, columns, work), inputs, work);
            }
            case SourceNode.Origin.Joined join -> {
                var transitions = new HashMap<StoreId, SourceOperator.Transition>();
                join.columns().keySet().forEach(id -> transitions.put(id, transitionOf(program.node(id))));
                rowsChanged += giveAll(join.operator().changes(transitions::get, work), inputs, work);
            }
        }
    }

    private SourceOperator.Transition transitionOf(StoreNode node) {
        StoreRows after = node.operator().rows(shard.state.traces(node.space()));
        StoreChanges made = changes.get(node.index());
        if (made == null) {
            return new SourceOperator.Transition(after, StoreRows.NONE, after);
        }
        guard.expectEntries(made.size());
        return new SourceOperator.Transition(
                node.operator().rows(made.before()), made, after, !shard.backfilled.get(node.index()));
    }

    /** Returns how many rows there were. */
    private long giveAll(BatchCursor cursor, List<SourceNode.InputNode> inputs, WorkContext work) {
        var pass = new SourcePass(inputs, List.of(), guard, outgoing::add);
        long given = 0;
        for (WeightedBatch rows = cursor.next(); rows != null; rows = cursor.next()) {
            guard.betweenBatches();
            if (rows.size() > 0) {
                pass.give(rows);
                given += rows.size();
            }
        }
        return given;
    }

    /** Whether {@link #ship} has rows to add up and route. */
    public boolean hasRowsFor(int level) {
        return outgoing.levels().get(level);
    }

    /** What this shard sends for a level, once all the levels above it have run or been found idle. */
    public ShardOutput ship(int level) {
        var busy = (BitSet) busyLevels.clone();
        busy.or(outgoing.levels());
        int busyLevel = busy.nextSetBit(level);
        return outgoing.ship(level, busyLevel < 0 ? Shipment.IDLE : busyLevel);
    }

    /** Ends it as if it had had no writes. */
    public ShardReport abort() {
        puts.takeBack();
        rowsChanged = 0;
        return end();
    }

    public ShardReport end() {
        if (runs != null) {
            runs.close();
        }

        Map<Integer, Long> written = shard.migrationWrites();
        written.replaceAll((store, total) -> total - writtenBefore.get(store));
        return new ShardReport(shard.checks.failures(guard.unlimited()), written, rowsChanged);
    }
}
