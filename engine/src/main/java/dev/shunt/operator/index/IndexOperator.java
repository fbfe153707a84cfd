package dev.shunt.operator.index;

import dev.shunt.algebra.IndexOrder;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.operator.Projected;
import dev.shunt.operator.RowInput;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Keeps an index or a check: the rows as they are fed. An index has one part, and a check one for each width of its inputs. */
public final class IndexOperator implements StoreOperator {
    private final Store.Derived store;

    /** Whether an input retracts what another gives. Otherwise no weight can fall below zero, and a write needs no read. */
    private final boolean mayOweRows;

    public IndexOperator(Store.Derived store) {
        this.store = store;
        mayOweRows =
                store.inputs().stream().anyMatch(input -> !input.flow().copies().equals(Expression.ONE));
    }

    @Override
    public List<BatchInput> inputs(StoreInput input) {
        return List.of(new RowInput(input, partOfWidth(input.flow().columns().size()), List.of()));
    }

    public PartShape partOfWidth(int width) {
        int keyWidth = store.keyColumns().size();
        RowOrder byKey = store.indexOrder().map(IndexOperator::orderOf).orElseGet(() -> RowOrder.byKey(keyWidth));
        var rows = new BatchShape(
                byKey.thenByRow(store.firstWidth(width), width),
                width,
                store.partitionWidth(),
                new Combine.AddWeights(),
                keyWidth,
                store.indexOrder().map(IndexOrder::spread).orElse(0));
        return new PartShape(rows, List.of());
    }

    private static RowOrder orderOf(IndexOrder order) {
        var parts = new ArrayList<RowOrder.Part>();
        order.directions()
                .forEach(direction ->
                        parts.add(new RowOrder.Key(parts.size(), direction.descending(), direction.nullsFirst())));
        return new RowOrder(List.copyOf(parts));
    }

    @Override
    public Update apply(
            Map<String, Trace> before, Map<String, Trace> additions, BitSet columns, RunStore runs, WorkContext work) {
        var wanted = (BitSet) columns.clone();
        wanted.set(0, store.keyColumns().size());
        BatchCursor changes = Sequence.of(additions.keySet(), part -> {
            Trace added = additions.get(part);
            if (!mayOweRows) {
                return added.scan(PositionRange.ALL, wanted, work);
            }
            Trace old = before.getOrDefault(part, Trace.empty(added.shape()));
            return added.read(List.of(PositionRange.ALL), wanted, work)
                    .flatMap(rows -> BatchCursor.of(shownChanges(old, rows, work), rows.size()));
        });
        return Update.of(StoreOperator.sum(before, additions, work), changes);
    }

    /** A row that goes from the weight -2 to 1 appears once. */
    private static WeightedBatch shownChanges(Trace old, WeightedBatch added, WorkContext work) {
        RowOrder order = old.shape().order();
        var weights = new long[added.size()];
        KeyedCursor found = old.lookup(Keys.ofSorted(order, order.parts().size(), added), new BitSet(), work);
        for (WeightedBatch rows = found.next(); rows != null; rows = found.next()) {
            for (int row = 0; row < rows.size(); row++) {
                weights[found.keyIndexes()[row]] = rows.weights()[row];
            }
        }
        for (int row = 0; row < weights.length; row++) {
            weights[row] = Math.max(Math.addExact(weights[row], added.weights()[row]), 0) - Math.max(weights[row], 0);
        }
        return new WeightedBatch(added.columns(), weights, weights.length).whereWeight(weight -> weight != 0);
    }

    @Override
    public Update attach(Map<String, Trace> before, Map<String, Trace> additions, RunStore runs, WorkContext work) {
        return Update.of(StoreOperator.sum(before, additions, work), () -> null);
    }

    @Override
    public Optional<Map<String, Trace>> multisets(Map<String, Trace> state) {
        return Optional.of(state);
    }

    /** A check's rows are in order only within each width. */
    @Override
    public StoreRows rows(Map<String, Trace> state) {
        int keyWidth = store.keyColumns().size();
        return switch (state.size()) {
            case 0 -> StoreRows.NONE;
            case 1 -> new Shown(state.values().iterator().next(), keyWidth);
            default ->
                (ranges, columns, work) -> Sequence.of(
                        new TreeMap<>(state).values(), part -> new Shown(part, keyWidth).read(ranges, columns, work));
        };
    }

    public static StoreRows rowsOf(Trace part, int keyWidth) {
        return new Shown(part, keyWidth);
    }

    private record Shown(Trace part, int keyWidth, ValueBounds bounds) implements StoreRows {
        Shown(Trace part, int keyWidth) {
            this(part, keyWidth, ValueBounds.NONE);
        }

        @Override
        public StoreRows within(ValueBounds wanted) {
            return new Shown(part, keyWidth, wanted);
        }

        @Override
        public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
            var wanted = (BitSet) columns.clone();
            wanted.set(0, keyWidth);
            return Projected.of(part.scan(ranges, wanted, bounds, work), rows -> rows);
        }

        @Override
        public List<PositionRange> split(PositionRange range, int keyWidth, long rows, WorkContext work) {
            return part.split(range, keyWidth, rows, work);
        }

        @Override
        public Optional<byte[]> keyOfLast(int rows, PositionRange range, int keyWidth, WorkContext work) {
            return part.keyOfLast(rows, range, keyWidth, work);
        }

        @Override
        public byte[] anyPosition() {
            return part.anyPosition();
        }

        @Override
        public long storedRows() {
            return part.storedRows();
        }

        @Override
        public KeyedCursor lookupFirst(Keys keys, int limit, BitSet columns, WorkContext work) {
            return Projected.ofKeyed(part.lookupFirst(keys, limit, columns, work), rows -> rows);
        }

        @Override
        public KeyedCursor lookup(Keys keys, BitSet columns, WorkContext work) {
            return Projected.ofKeyed(part.lookup(keys, columns, work), rows -> rows);
        }
    }
}
