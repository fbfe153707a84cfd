package dev.shunt.engine;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.segment.SegmentCatalog;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.engine.segment.SegmentWriter;
import dev.shunt.engine.store.Operator;
import dev.shunt.engine.store.PartialAggregate;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Any derived store as a {@link StoreOperator}, by way of the {@link Operator} that works row by row. Its parts lie in traces, and a key's
 * rows are computed from those each time that they are needed. It stands in for the kinds of store that have no operator on batches.
 */
final class RecomputingStore implements StoreOperator {
    private final Store.Derived store;
    private final BitSet columns = new BitSet();
    private final Operator operator;
    private final List<PartShape> parts;

    RecomputingStore(Store.Derived store) {
        this.store = store;
        int fed = store.inputs().getFirst().flow().columns().size();
        columns.set(
                0,
                switch (store) {
                    case Store.Groups groups ->
                        groups.keyWidth() + groups.accumulators().size();
                    case Store.Ranking _ -> fed + 1;
                    case Store.Index _, Store.Check _ -> fed;
                });
        operator = Operator.of(store, columns);
        parts = store.inputs().stream()
                .flatMap(input -> inputs(input).stream())
                .map(BatchInput::shape)
                .distinct()
                .toList();
    }

    @Override
    public List<BatchInput> inputs(StoreInput input) {
        return operator.batchInputs(List.of(input));
    }

    @Override
    public Update apply(
            Map<String, Trace> before, Map<String, Trace> additions, BitSet columns, RunStore runs, WorkContext work) {
        var after = new HashMap<>(before);
        var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
        additions.forEach((name, added) -> {
            after.putIfAbsent(name, Trace.empty(added.shape()));
            added.runs().forEach(run -> after.put(name, after.get(name).attach(run)));
            for (WeightedBatch rows :
                    added.read(List.of(PositionRange.ALL), new BitSet(), work).toList()) {
                PositionRange.ofKeys(added.shape().order(), store.keyColumns().size(), rows, rows.size())
                        .forEach(range -> keys.add(range.prefix()));
            }
        });
        var changes = new ArrayList<Weighted>();
        for (byte[] key : keys) {
            List<PositionRange> range = List.of(PositionRange.within(key));
            changes.addAll(Batches.difference(compute(after, range, work), compute(before, range, work)));
        }
        BatchCursor cursor = BatchCursor.of(Batches.of(changes), work.sizes().batchRows());
        return new Update() {
            @Override
            public WeightedBatch next() {
                return cursor.next();
            }

            @Override
            public Map<String, Trace> after() {
                return after;
            }
        };
    }

    @Override
    public StoreRows rows(Map<String, Trace> state) {
        return (ranges, _, work) -> BatchCursor.of(
                Batches.of(compute(state, ranges, work)), work.sizes().batchRows());
    }

    private List<Weighted> compute(Map<String, Trace> state, List<PositionRange> ranges, WorkContext work) {
        var partials = new KeyMap<PartialAggregate>(0);
        for (PartShape part : parts) {
            var blocks = new ArrayList<byte[]>();
            var writer = new SegmentWriter(part.rows().order(), work.sizes().blockRows(), blocks::add);
            state.getOrDefault(part.name(), Trace.empty(part.rows()))
                    .read(ranges, Batches.allColumns(), work)
                    .toList()
                    .forEach(writer::add);
            var row =
                    new SegmentCursor(writer.finish(), blocks::get, part.rows().order());
            for (row.seek(Keys.EMPTY); row.hasRow(); row.next()) {
                operator.addRow(part, row, partials);
            }
        }
        var fed = new ArrayList<>(partials.values());
        fed.removeIf(PartialAggregate::isEmpty);
        return rowsAfter(fed);
    }

    private List<Weighted> rowsAfter(List<PartialAggregate> fed) {
        var rows = new ArrayList<Weighted>();
        try (var scratch = new MemoryState()) {
            scratch.create(SegmentCatalog.SPACE);
            scratch.create(store.id().number());
            if (store instanceof Store.Groups groups) {
                groups.accumulators().forEach(accumulator -> scratch.create(accumulator.id()));
            }
            operator.apply(scratch, fed, accumulator -> accumulator);
            try (RowScan scan = StoreReader.of(store, columns).scan(scratch, RowScan.Range.ALL)) {
                while (scan.next()) {
                    rows.add(Weighted.of(scan.count(), Arrays.copyOf(scan.row(), columns.length())));
                }
            }
        }
        return rows;
    }
}
