package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.operator.BatchCursors;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.Run;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Two states of one store on one shard. They share most of their runs, and can differ only in the keys that the other runs have. So
 * the changes from one to the other are found without reading the rest, and without anybody having recorded them.
 */
final class StoreDifference {
    private final Store store;
    private final StoreOperator operator;
    private final Map<String, Trace> stateBefore;
    private final StoreRows before;
    private final StoreRows after;
    final Map<String, Trace> onlyBefore;
    final Map<String, Trace> onlyAfter;

    /** @param columns if present, a difference in no more than other columns may go unnoticed */
    StoreDifference(
            Store store,
            StoreOperator operator,
            Map<String, Trace> before,
            Map<String, Trace> after,
            Optional<BitSet> columns) {
        this.store = store;
        this.operator = operator;
        stateBefore = before;
        this.before = operator.rows(before);
        this.after = operator.rows(after);
        onlyBefore = without(columns.map(read -> operator.behind(read, before)).orElse(before), after);
        onlyAfter = without(columns.map(read -> operator.behind(read, after)).orElse(after), before);
    }

    private static Map<String, Trace> without(Map<String, Trace> state, Map<String, Trace> other) {
        var rest = new TreeMap<String, Trace>();
        state.forEach((name, trace) -> {
            var runs = new ArrayList<>(trace.runs());
            if (other.containsKey(name)) {
                other.get(name).runs().forEach(runs::remove);
            }
            rest.put(name, new Trace(trace.shape(), List.copyOf(runs)));
        });
        return rest;
    }

    private Stream<Trace> unshared() {
        return Stream.concat(onlyBefore.values().stream(), onlyAfter.values().stream());
    }

    long unsharedRows() {
        return unshared().mapToLong(Trace::storedRows).sum();
    }

    /** The same for any two states of one store, whichever columns are read. */
    static long unsharedRows(Map<String, Trace> before, Map<String, Trace> after) {
        return Stream.concat(without(before, after).values().stream(), without(after, before).values().stream())
                .mapToLong(Trace::storedRows)
                .sum();
    }

    /** Finds the changes within a range. The cursor gives only empty batches, and hands over the result at its end. */
    BatchCursor find(PositionRange range, BitSet needed, Scratch scratch, Consumer<SourceOperator.Transition> result) {
        ExternalSort changes =
                scratch.sort(changes(range, needed, scratch), width -> shapeOfChanges(withKey(needed), width));
        return BatchCursors.inTurn(List.of(() -> changes, () -> {
            result.accept(new SourceOperator.Transition(before, changes.built(), after));
            return () -> null;
        }));
    }

    /** The new rows within a range, less the old ones. It may have rows that cancel. */
    BatchCursor changes(PositionRange range, BitSet needed, Scratch scratch) {
        BitSet columns = withKey(needed);
        BatchCursor rows = operator.multisets(onlyBefore)
                .flatMap(lost ->
                        operator.multisets(onlyAfter).map(gained -> applied(lost, gained, range, columns, scratch)))
                .orElseGet(() -> ofTouchedKeys(range, columns, scratch));
        return BatchCursors.map(rows, batch -> withAllColumns(batch, columns));
    }

    /** What an epoch would give that added the one's runs and retracted the other's. It reads only what those rows can change. */
    private BatchCursor applied(
            Map<String, Trace> lost, Map<String, Trace> gained, PositionRange range, BitSet columns, Scratch scratch) {
        var shapes = new TreeMap<String, BatchShape>();
        Stream.of(lost, gained).forEach(parts -> parts.forEach((name, part) -> shapes.put(name, part.shape())));
        var net = new TreeMap<String, ExternalSort>();
        var steps = new ArrayList<Supplier<BatchCursor>>();
        shapes.forEach((name, shape) -> {
            var all = new BitSet();
            all.set(0, shape.width());
            Function<Map<String, Trace>, BatchCursor> scan =
                    parts -> parts.getOrDefault(name, Trace.empty(shape)).scan(range, all, scratch.work());
            net.put(name, scratch.sort(BatchCursors.minus(scan.apply(gained), scan.apply(lost)), _ -> shape));
            steps.add(() -> net.get(name));
        });
        steps.add(() -> {
            var additions = new TreeMap<String, Trace>();
            net.forEach((name, sort) -> sort.trace().ifPresent(part -> additions.put(name, part)));
            return additions.isEmpty()
                    ? BatchCursor.NONE
                    : operator.changes(stateBefore, additions, columns, scratch.runs(), scratch.work());
        });
        return BatchCursors.inTurn(steps);
    }

    /** Looks up each key of the unshared runs in both states. That suits stores which have one row for a key. */
    private BatchCursor ofTouchedKeys(PositionRange range, BitSet columns, Scratch scratch) {
        WorkContext work = scratch.work();
        int keyWidth = store.keyColumns().size();
        var keyShape = new BatchShape(RowOrder.byKey(keyWidth), keyWidth, 0, new Combine.AddWeights());
        var keyColumns = new BitSet();
        keyColumns.set(0, keyWidth);
        ExternalSort sorted = scratch.sort(touchedKeys(range, work), _ -> keyShape);
        return BatchCursors.inTurn(List.of(
                () -> sorted,
                () -> sorted.built()
                        .read(List.of(PositionRange.ALL), keyColumns, work)
                        .flatMap(batch -> {
                            Keys keys = Keys.ofSorted(keyShape.order(), keyWidth, batch);
                            return BatchCursors.minus(
                                    after.lookup(keys, columns, work), before.lookup(keys, columns, work));
                        })));
    }

    private BitSet withKey(BitSet needed) {
        var columns = (BitSet) needed.clone();
        store.keyColumns().forEach(columns::set);
        return columns;
    }

    /** For referrers, of which only the old state is read. */
    SourceOperator.Transition withoutChanges() {
        return new SourceOperator.Transition(before, StoreRows.NONE, after);
    }

    private BatchCursor touchedKeys(PositionRange range, WorkContext work) {
        return BatchCursors.inTurn(unshared()
                .flatMap(trace -> trace.runs().stream()
                        .<Supplier<BatchCursor>>map(run -> () -> keysOf(trace.shape(), run, range, work)))
                .toList());
    }

    /** A run is read alone and as a multiset, so that no row cancels and no tombstone hides. */
    private BatchCursor keysOf(BatchShape shape, Run run, PositionRange range, WorkContext work) {
        int keyWidth = store.keyColumns().size();
        var multiset = new BatchShape(
                shape.order(), shape.width(), shape.partitionWidth(), new Combine.AddWeights(), shape.keyWidth());
        BitSet columns = new RowOrder(shape.order().parts().subList(0, keyWidth)).columns();
        return BatchCursors.map(new Trace(multiset, List.of(run)).scan(range, columns, work), rows -> {
            Keys keys = Keys.ofSorted(shape.order(), keyWidth, rows);
            var ones = new long[keys.size()];
            Arrays.fill(ones, 1);
            return new WeightedBatch(keys.columns(), ones, ones.length);
        });
    }

    /** A run must have every column, so those that nobody reads are NULL. */
    private static WeightedBatch withAllColumns(WeightedBatch rows, BitSet columns) {
        Vector nulls = Vectors.nulls(rows.size());
        var all = new Vector[rows.columns().length];
        Arrays.setAll(all, column -> columns.get(column) ? rows.columns()[column] : nulls);
        return new WeightedBatch(all, rows.weights(), rows.size());
    }

    private BatchShape shapeOfChanges(BitSet columns, int width) {
        var parts = new ArrayList<RowOrder.Part>();
        store.keyColumns().forEach(column -> parts.add(new RowOrder.Key(column, false, false)));
        columns.stream().filter(column -> column < width).forEach(column -> parts.add(new RowOrder.Exact(column)));
        return new BatchShape(
                new RowOrder(parts),
                width,
                store.partitionWidth(),
                new Combine.AddWeights(),
                store.keyColumns().size());
    }
}
