package dev.shunt.operator.join;

import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.operator.BatchFilter;
import dev.shunt.operator.FilterBounds;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * A compiled {@link Source.Side}. Its rows are the {@link #keyWidth} columns of its key, and then the side's own columns. Those that
 * nobody wants are null, and so may the key be in rows that were looked up.
 */
final class JoinSide {
    static final Vector NULLS = Vector.repeating(null);

    final StoreId store;
    final int keyWidth;
    final RowOrder keyOrder;

    /** Whether the store has at most one row for a key. */
    final boolean unique;

    /** The store's columns that the filter and the wanted columns are made from. */
    final BitSet storedColumns = new BitSet();

    /** Those of the side's own columns that it gives, counted from 0. */
    final int[] wanted;

    /** Whether all rows pass, and each column is a stored one or a constant. */
    final boolean onlyPicks;

    /** Those of its filter. */
    final ValueBounds bounds;

    private final BatchFilter filter;

    /** For each column, the stored one that it equals, or -1. */
    private final int[] picked;

    /** Null where a column is not wanted. */
    private final VectorEvaluator[] columns;

    JoinSide(Source.Side side, Store of, int keyWidth, BitSet wanted) {
        this.keyWidth = keyWidth;
        store = side.store();
        keyOrder = RowOrder.byKey(keyWidth);
        unique = (of instanceof Store.Table || of instanceof Store.Groups)
                && of.keyColumns().size() == keyWidth;
        int width = keyWidth + side.columns().size();
        this.wanted = wanted.stream().toArray();
        var compiler = new VectorCompiler();
        filter = BatchFilter.of(side.filter(), compiler);
        bounds = FilterBounds.of(side.filter());
        storedColumns.or(Expressions.columns(side.filter()));
        picked = new int[width];
        Arrays.fill(picked, -1);
        columns = new VectorEvaluator[width];
        for (int part = 0; part < keyWidth; part++) {
            picked[part] = of.keyColumns().get(part);
        }
        boolean computes = false;
        for (int column = keyWidth; column < width; column++) {
            if (wanted.get(column - keyWidth)) {
                Expression value = side.columns().get(column - keyWidth);
                storedColumns.or(Expressions.columns(value));
                columns[column] = compiler.compile(value);
                picked[column] = value instanceof Expression.Column stored ? stored.index() : -1;
                computes |= picked[column] < 0 && !Expressions.columns(value).isEmpty();
            }
        }
        onlyPicks = !computes && filter.conditions().isEmpty();
    }

    static BitSet columnsOf(StoreId store, Stream<JoinSide> sides) {
        var columns = new BitSet();
        sides.filter(side -> side.store.equals(store)).forEach(side -> columns.or(side.storedColumns));
        return columns;
    }

    /** There must be from one row to a batch of them. */
    KeyedRows project(KeyedRows keyed) {
        WeightedBatch stored = keyed.rows();
        if (onlyPicks) {
            return new KeyedRows(
                    new WeightedBatch(compute(stored, stored.asBatch()), stored.weights(), stored.size()),
                    keyed.keys());
        }
        Batch passed = filter.apply(stored.asBatch());
        if (passed.size() == 0) {
            return KeyedRows.EMPTY;
        }
        return new KeyedRows(
                new WeightedBatch(compute(stored, passed), WeightedBatch.weightsOf(passed), passed.size()),
                keyed.keys() == null ? null : KeyedRows.select(keyed.keys(), passed.sourceRows(), passed.size()));
    }

    private Vector[] compute(WeightedBatch stored, Batch passed) {
        var result = new Vector[columns.length];
        for (int column = 0; column < result.length; column++) {
            if (picked[column] >= 0) {
                Vector all = stored.columns()[picked[column]];
                result[column] = onlyPicks || all == null ? all : passed.column(picked[column]);
            } else if (columns[column] != null) {
                result[column] = columns[column].evaluate(passed);
            }
        }
        return result;
    }

    /** Only the key's columns, without weights, and before the filter. */
    WeightedBatch keysOfStored(WeightedBatch stored) {
        var key = new Vector[keyWidth];
        Arrays.setAll(key, part -> stored.columns()[picked[part]]);
        return new WeightedBatch(key, null, stored.size());
    }

    /** Those of some rows, which are in order and start with the key, that lie in a range whose bounds are keys. */
    WeightedBatch within(PositionRange range, WeightedBatch rows) {
        if (range.isAll() || rows.size() == 0) {
            return rows;
        }
        int from = firstFrom(range.start(), rows);
        int until = range.upperBound().map(end -> firstFrom(end, rows)).orElse(rows.size());
        return from < until ? rows.slice(from, until) : WeightedBatch.EMPTY;
    }

    private int firstFrom(byte[] bound, WeightedBatch rows) {
        return Positions.first(0, rows.size(), row -> Arrays.compareUnsigned(keyOrder.position(rows, row), bound) >= 0);
    }

    /** The distinct keys of some of its rows, which are in order. */
    Keys keysOf(WeightedBatch rows) {
        return Keys.ofSorted(keyOrder, keyWidth, rows);
    }
}
