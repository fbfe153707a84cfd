package dev.shunt.engine;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expressions;
import dev.shunt.operator.Operators;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.StoreRows;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Space;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Supervision;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Reads one shard's part of a flow, in bounded memory. */
public final class FlowReader {
    private final StoreRows source;
    private final LongConsumer memory;
    private final Evaluator filter;
    private final Evaluator copies;
    private final Evaluator[] columns;
    private final BitSet inputs = new BitSet();
    private final int[] inputsOfFilter;
    private final int[] otherInputs;
    private ScannedRows scanned = new ScannedRows();

    /** @param memory is told of each number of bytes that the read takes, and may throw; and of its negative when they are given back */
    public FlowReader(
            StateReader state, ShardId shard, Function<StoreId, Store> stores, Flow flow, LongConsumer memory) {
        this.memory = memory;
        filter = Evaluator.lenient(flow.filter());
        copies = Evaluator.lenient(flow.copies());
        columns = flow.columns().stream().map(Evaluator::lenient).toArray(Evaluator[]::new);
        flow.expressions().forEach(expression -> inputs.or(Expressions.columns(expression)));
        BitSet tested = Expressions.columns(flow.filter());
        inputsOfFilter = tested.stream().toArray();
        otherInputs = inputs.stream().filter(column -> !tested.get(column)).toArray();
        source = flow.source() instanceof Source.Unit && shard.number() > 0
                ? StoreRows.NONE
                : Operators.of(flow.source(), stores)
                        .narrowedTo(inputs)
                        .rows(id -> Operators.of(stores.apply(id)).rows(state.traces(Space.of(id))));
    }

    public FlowReader countingIn(ScannedRows count) {
        scanned = count;
        return this;
    }

    /** {@code keyPrefix} has values of the first key columns of the flow's store, or of its join's key. */
    public RowCursor within(List<Object> keyPrefix) {
        return read(PositionRange.within(KeyCodec.encode(keyPrefix)));
    }

    /** The rows of a table or of groups come in the order of their keys. */
    public RowCursor read(PositionRange range) {
        return new Rows(List.of(range));
    }

    /** For distinct prefixes of one length. */
    public RowCursor withinAny(List<List<Object>> keyPrefixes) {
        return new Rows(keyPrefixes.stream()
                .map(KeyCodec::encode)
                .sorted(Arrays::compareUnsigned)
                .map(PositionRange::within)
                .toList());
    }

    /** Short ranges of a table or groups that together are this one, the last first. */
    public Iterator<PositionRange> descending(PositionRange range, int keyWidth) {
        return new DescendingRanges(source, keyWidth, range, WorkContext.ofQuery(memory));
    }

    /** A row's columns are computed only when it is asked for, as they may be long, and the reader may want just a few rows. */
    private final class Rows implements RowCursor {
        private final WorkContext work = WorkContext.ofQuery(memory);
        private final Object[] input = new Object[inputs.length()];
        private BatchCursor batches;
        private WeightedBatch batch = WeightedBatch.EMPTY;
        private int place;
        private Object[] row;
        private long copiesLeft;

        Rows(List<PositionRange> ranges) {
            batches = Sequence.of(List.of(ranges), all -> source.read(all, inputs, work));
        }

        @Override
        public Object[] next() {
            Supervision.check();
            while (copiesLeft <= 0) {
                Supervision.nextRow();
                if (batch == null) {
                    return null;
                }
                if (place < batch.size()) {
                    scanned.increment();
                    take(place++);
                } else {
                    batch = batches.next();
                    place = 0;
                }
            }
            copiesLeft--;
            return row;
        }

        private void take(int index) {
            load(inputsOfFilter, index);
            if (!filter.test(input)) {
                return;
            }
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
            copiesLeft = 0;
            work.close();
        }
    }
}
