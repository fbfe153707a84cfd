package dev.shunt.engine;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.operator.FilterBounds;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.StoreRows;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Supervision;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Reads shards' parts of a flow, in bounded memory. It takes the first rows of each one by one, and the rest by column. */
public final class FlowReader {
    /** Compiling for batches costs about as much as computing so many rows. */
    public static final int ROWS_BEFORE_BATCHES = 256;

    private final Flow flow;
    private final LongConsumer memory;
    private final ScannedRows scanned;
    private final int rowsBeforeBatches;
    private final Evaluator filter;
    private final ValueBounds bounds;
    private final Evaluator copies;
    private final Evaluator[] columns;
    private final BitSet inputs;
    private final int[] inputsOfFilter;
    private final int[] otherInputs;

    /** @param memory is told of each number of bytes that the read takes, and may throw; and of its negative when they are given back */
    public FlowReader(
            PreparedFlow compiled, Flow flow, LongConsumer memory, ScannedRows scanned, int rowsBeforeBatches) {
        this.flow = flow;
        this.memory = memory;
        this.scanned = scanned;
        this.rowsBeforeBatches = rowsBeforeBatches;
        filter = Evaluator.lenient(flow.filter());
        bounds = FilterBounds.of(flow.filter());
        copies = Evaluator.lenient(flow.copies());
        columns = compiled.formulasOf(flow);
        inputs = compiled.columns();
        BitSet tested = Expressions.columns(flow.filter());
        inputsOfFilter = tested.stream().toArray();
        otherInputs = inputs.stream().filter(column -> !tested.get(column)).toArray();
    }

    /** For a single read. {@code keyPrefix} has values of the first key columns of the flow's store, or of its join's key. */
    public static RowCursor within(
            List<Object> keyPrefix,
            StateReader state,
            ShardId shard,
            Function<StoreId, Store> stores,
            Flow flow,
            LongConsumer memory) {
        var compiled = new PreparedFlow(flow, stores);
        return new FlowReader(compiled, flow, memory, new ScannedRows(), ROWS_BEFORE_BATCHES)
                .withinAny(compiled.rowsOn(shard, state), List.of(keyPrefix));
    }

    /** The rows of a table or of groups come in the order of their keys. */
    public RowCursor read(StoreRows source, PositionRange range) {
        return new Rows(source, List.of(range));
    }

    /** For distinct prefixes of one length. */
    public RowCursor withinAny(StoreRows source, List<List<Object>> keyPrefixes) {
        return new Rows(
                source,
                keyPrefixes.stream()
                        .map(KeyCodec::encode)
                        .sorted(Arrays::compareUnsigned)
                        .map(PositionRange::within)
                        .toList());
    }

    /** Short ranges of a table or groups that together are this one, the last first. */
    public Iterator<PositionRange> descending(StoreRows source, PositionRange range, int keyWidth) {
        return new DescendingRanges(source, keyWidth, range, WorkContext.ofQuery(memory));
    }

    /** Long columns are computed only when their row is asked for, as the reader may want just a few rows. */
    private final class Rows implements ScreenedRows {
        private final WorkContext work = WorkContext.ofQuery(memory);
        private final Object[] input = new Object[inputs.length()];
        private BatchCursor batches;
        private WeightedBatch batch = WeightedBatch.EMPTY;
        private long rowsSeen;
        private Optional<Screen> screen = Optional.empty();
        private Optional<FlowByColumns> byColumns = Optional.empty();
        /** Null if this batch is taken row by row. */
        private FlowByColumns.Passed passed;

        private int place;
        private Object[] row;
        private long copiesLeft;

        Rows(StoreRows source, List<PositionRange> ranges) {
            batches = Sequence.of(List.of(ranges), all -> source.within(bounds).read(all, inputs, work));
        }

        @Override
        public void screenWith(Screen screen) {
            this.screen = Optional.of(screen);
        }

        @Override
        public Object[] next() {
            Supervision.check();
            while (copiesLeft <= 0) {
                Supervision.nextRow();
                if (batch == null) {
                    return null;
                }
                if (place == (passed == null ? batch.size() : passed.size())) {
                    nextBatch();
                } else if (passed == null) {
                    scanned.add(1);
                    test(place++);
                } else {
                    takePassed(place++);
                }
            }
            copiesLeft--;
            return row;
        }

        private void nextBatch() {
            batch = batches.next();
            place = 0;
            passed = null;
            if (batch == null || batch.size() == 0) {
                return;
            }
            if (rowsSeen <= rowsBeforeBatches && rowsSeen + batch.size() > rowsBeforeBatches) {
                byColumns = FlowByColumns.of(flow, screen, work);
            }
            rowsSeen += batch.size();
            passed = byColumns.isPresent() && batch.size() <= Vector.MOST_ROWS
                    ? byColumns.get().apply(batch)
                    : null;
            scanned.add(passed == null ? 0 : batch.size());
        }

        private void test(int index) {
            load(inputsOfFilter, index);
            if (filter.test(input)) {
                take(index);
            }
        }

        private void takePassed(int number) {
            int index = passed.rows()[number];
            if (passed.columns() == null || !flow.copies().equals(Expression.ONE)) {
                load(inputsOfFilter, index);
                take(index);
                return;
            }
            copiesLeft = batch.weights()[index];
            row = new Object[columns.length];
            for (int column = 0; column < row.length; column++) {
                row[column] = passed.columns()[column].get(number);
            }
        }

        private void take(int index) {
            load(otherInputs, index);
            copiesLeft = copies.evaluate(input) instanceof Long times
                    ? Math.multiplyExact(times, batch.weights()[index])
                    : 0;
            if (copiesLeft > 0) {
                row = new Object[columns.length];
                for (int column = 0; column < row.length; column++) {
                    row[column] = Evaluator.valueOf(columns[column], input);
                }
            }
        }

        private void load(int[] wanted, int index) {
            for (int column : wanted) {
                input[column] = batch.get(column, index);
            }
        }

        @Override
        public void close() {
            batches = null;
            batch = null;
            passed = null;
            copiesLeft = 0;
            work.close();
        }
    }
}
