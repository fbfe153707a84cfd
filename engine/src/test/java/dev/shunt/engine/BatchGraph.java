package dev.shunt.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.FlowOperator;
import dev.shunt.operator.Operators;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.SourceOperator.Transition;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs a dataflow over traces with the operators on batches, on one thread, and holds them to their interfaces. An input that it meets
 * for the first time is backfilled within that epoch. {@link #operatorOf} says which operator serves what.
 */
final class BatchGraph {
    private static final String TABLE = "rows";
    private static final StoreRows NONE = (_, _, _) -> () -> null;

    private final int shardCount;
    private final WorkContext work;
    private final Set<List<Object>> filled = new HashSet<>();
    private Map<StoreId, Store> stores = Map.of();

    /** Each store's traces on each shard, before and after the last epoch. */
    private Map<StoreId, List<Map<String, Trace>>> before = Map.of();

    private Map<StoreId, List<Map<String, Trace>>> after = Map.of();
    private final Map<StoreId, List<StoreRows>> changes = new HashMap<>();

    BatchGraph(int shardCount, WorkContext work) {
        this.shardCount = shardCount;
        this.work = work;
    }

    private SourceOperator operatorOf(Source.Joined join) {
        return Operators.of(join, stores::get);
    }

    /** @param writes each table's changes, with the old row of an update retracted */
    void epoch(Dataflow dataflow, Map<StoreId, List<Weighted>> writes) {
        stores = dataflow.storesById();
        var start = new HashMap<StoreId, List<Map<String, Trace>>>();
        for (Store store : dataflow.stores()) {
            start.put(store.id(), after.containsKey(store.id()) ? after.get(store.id()) : onEachShard(_ -> Map.of()));
        }
        before = start;
        after = new HashMap<>();
        for (Store store : dataflow.stores()) {
            after.put(store.id(), new ArrayList<>());
            changes.put(store.id(), new ArrayList<>());
            switch (store) {
                case Store.Table table -> write(table, Batches.of(writes.getOrDefault(table.id(), List.of())));
                case Store.Derived derived -> maintain(derived);
            }
        }
    }

    private void write(Store.Table table, WeightedBatch rows) {
        BatchShape shape = shapeOfRows(table, table.missingValues().size());
        WeightedBatch[] parts = shape.partition(rows, shardCount);
        for (int shard = 0; shard < shardCount; shard++) {
            WeightedBatch own = parts[shard] == null ? WeightedBatch.EMPTY : parts[shard];
            Trace old = before.get(table.id()).get(shard).getOrDefault(TABLE, Trace.empty(shape));
            after.get(table.id()).add(Map.of(TABLE, merged(old.insert(own, work))));
            changes.get(table.id()).add(Trace.empty(shape).insert(own, work)::read);
        }
    }

    private void maintain(Store.Derived store) {
        StoreOperator operator = Operators.of(store);
        List<Map<String, Trace>> additions = onEachShard(_ -> new HashMap<>());
        for (StoreInput input : store.inputs()) {
            boolean isNew = input.fill().isPresent()
                    && filled.add(List.of(store.id(), input.fill().getAsInt()));
            for (int shard = 0; shard < shardCount; shard++) {
                Source source = input.flow().source();
                BatchCursor rows = isNew
                        ? rows(source, after, shard).read(List.of(PositionRange.ALL), Batches.allColumns(), work)
                        : changes(source, shard);
                exchange(input, operator.inputs(input), bounded(rows), additions);
            }
        }
        for (int shard = 0; shard < shardCount; shard++) {
            StoreOperator.Update update = operator.apply(
                    before.get(store.id()).get(shard), additions.get(shard), Batches.allColumns(), RunStore.HEAP, work);
            changes.get(store.id()).add(indexed(store, bounded(update)));
            var state = new HashMap<>(update.after());
            state.replaceAll((_, trace) -> merged(trace));
            after.get(store.id()).add(state);
        }
    }

    private void exchange(
            StoreInput input, List<BatchInput> parts, List<WeightedBatch> rows, List<Map<String, Trace>> additions) {
        var compiler = new VectorCompiler();
        var flow = new FlowOperator(input.flow(), compiler);
        var conversions = parts.stream().map(part -> part.compile(compiler)).toList();
        for (WeightedBatch batch : rows) {
            List<WeightedBatch> made = work.evaluate(() -> flow.apply(batch.asBatch(), conversions));
            for (int part = 0; part < made.size(); part++) {
                BatchShape shape = parts.get(part).shape().rows();
                String name = parts.get(part).shape().name();
                WeightedBatch[] byShard = shape.partition(made.get(part), shardCount);
                for (int shard = 0; shard < shardCount; shard++) {
                    if (byShard[shard] != null) {
                        Trace sofar = additions.get(shard).getOrDefault(name, Trace.empty(shape));
                        additions.get(shard).put(name, merged(sofar.insert(byShard[shard], work)));
                    }
                }
            }
        }
    }

    /** A source's rows on all shards, after the last epoch. */
    List<Weighted> read(Source source, PositionRange range) {
        return IntStream.range(0, shardCount)
                .mapToObj(shard -> rows(source, after, shard).read(List.of(range), Batches.allColumns(), work))
                .flatMap(cursor -> Batches.rows(cursor).stream())
                .toList();
    }

    /** What the last epoch said of a store, on all shards. */
    List<Weighted> changesOf(StoreId store) {
        return changes.get(store).stream()
                .flatMap(rows ->
                        Batches.rows(rows.read(List.of(PositionRange.ALL), Batches.allColumns(), work)).stream())
                .toList();
    }

    private StoreRows rows(Source source, Map<StoreId, List<Map<String, Trace>>> moment, int shard) {
        return switch (source) {
            case Source.Unit _ ->
                shard > 0 ? NONE : (_, _, _) -> BatchCursor.of(Batches.of(List.of(Weighted.of(1))), 1);
            case Source.Stored(StoreId id) -> {
                Map<String, Trace> state = moment.get(id).get(shard);
                yield stores.get(id) instanceof Store.Derived store
                        ? Operators.of(store).rows(state)
                        : state.containsKey(TABLE) ? state.get(TABLE)::read : NONE;
            }
            case Source.FedValues values -> {
                Trace part = moment.get(values.store()).get(shard).get(partOf(values));
                yield part == null ? NONE : withCanonicalKeys(part);
            }
            case Source.LookedUp _ -> throw new UnsupportedOperationException("lookups");
            case Source.Joined join -> operatorOf(join).rows(id -> rows(new Source.Stored(id), moment, shard));
        };
    }

    private BatchCursor changes(Source source, int shard) {
        List<PositionRange> all = List.of(PositionRange.ALL);
        Function<StoreRows, List<Weighted>> list = rows -> Batches.rows(rows.read(all, Batches.allColumns(), work));
        return switch (source) {
            case Source.Unit _ -> () -> null;
            case Source.Stored(StoreId id) -> changes.get(id).get(shard).read(all, Batches.allColumns(), work);
            case Source.FedValues _ ->
                BatchCursor.of(
                        Batches.of(Batches.difference(
                                list.apply(rows(source, after, shard)), list.apply(rows(source, before, shard)))),
                        work.sizes().batchRows());
            case Source.LookedUp _ -> throw new UnsupportedOperationException("lookups");
            case Source.Joined join ->
                operatorOf(join)
                        .changes(
                                id -> new Transition(
                                        rows(new Source.Stored(id), before, shard),
                                        changes.get(id).get(shard),
                                        rows(new Source.Stored(id), after, shard)),
                                work);
        };
    }

    /** A part has a group's key as it was fed, perhaps as 1.50, and the group has it as 1.5. */
    private static StoreRows withCanonicalKeys(Trace values) {
        return (ranges, columns, work) -> values.read(ranges, columns, work).flatMap(batch -> {
            var rows = new ArrayList<Weighted>();
            for (Weighted each : Batches.rows(BatchCursor.of(batch, batch.size()))) {
                var row = new ArrayList<>(
                        Oracle.canonical(each.row().subList(0, each.row().size() - 1)));
                row.add(each.row().getLast());
                rows.add(new Weighted(row, each.weight()));
            }
            return BatchCursor.of(Batches.of(rows), rows.size());
        });
    }

    private String partOf(Source.FedValues values) {
        var groups = (Store.Groups) stores.get(values.store());
        return groups.inputs().stream()
                .flatMap(input -> Operators.of(groups).inputs(input).stream())
                .map(BatchInput::shape)
                .filter(part -> part.accumulators().equals(List.of(values.accumulator())))
                .findAny()
                .orElseThrow()
                .name();
    }

    private StoreRows indexed(Store store, List<WeightedBatch> batches) {
        if (batches.isEmpty()) {
            return NONE;
        }
        BatchShape shape = shapeOfRows(store, batches.getFirst().columns().length);
        return Trace.empty(shape).insert(shape.concatenate(batches), work)::read;
    }

    private static BatchShape shapeOfRows(Store store, int width) {
        var byKey = new RowOrder(store.keyColumns().stream()
                .<RowOrder.Part>map(column -> new RowOrder.Key(column, false, false))
                .toList());
        return new BatchShape(byKey.thenByRow(width), width, store.partitionWidth(), new Combine.AddWeights());
    }

    private List<WeightedBatch> bounded(BatchCursor cursor) {
        List<WeightedBatch> batches = cursor.toList();
        assertThat(batches).allMatch(batch -> batch.size() <= work.sizes().batchRows());
        return batches;
    }

    private Trace merged(Trace trace) {
        List<Run> runs = trace.runs();
        List<Run> due =
                runs.size() < work.sizes().mergedRuns() ? List.of() : runs.subList(runs.size() % 2, runs.size());
        return due.isEmpty()
                ? trace
                : merged(trace.replace(
                        due, Run.onHeap(trace.shape(), trace.merge(due, work).toList(), work)));
    }

    private <T> List<T> onEachShard(Function<Integer, T> make) {
        return Stream.iterate(0, shard -> shard + 1).limit(shardCount).map(make).toList();
    }
}
