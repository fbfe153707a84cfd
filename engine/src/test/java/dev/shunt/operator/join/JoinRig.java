package dev.shunt.operator.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.operator.Operators;
import dev.shunt.operator.Projected;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.index.IndexOperator;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.trace.Trace;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One shard's stores as plain multisets, and the same in traces, for a join to read. It counts what is read of each. */
final class JoinRig {
    private final Map<StoreId, Store> shapes = new HashMap<>();
    private final Map<StoreId, Contents> contents = new LinkedHashMap<>();
    private final WorkContext writing;
    final WorkContext work;

    /** How often its cursors were asked for a batch. */
    long calls;

    JoinRig(Sizes sizes, long memory) {

        writing = WorkContext.ofNode(Long.MAX_VALUE, sizes);
        work = writing.child("the join", memory);
    }

    static Expression column(int index) {
        return new Expression.Column(index, Type.BIGINT);
    }

    static List<Expression> columns(int... indexes) {
        return IntStream.of(indexes).mapToObj(JoinRig::column).toList();
    }

    static BitSet set(int... members) {
        var set = new BitSet();
        IntStream.of(members).forEach(set::set);
        return set;
    }

    static Expression less(Expression left, Expression right) {
        return new Expression.Call(dev.shunt.expression.Function.LESS, List.of(left, right), Type.BOOLEAN);
    }

    static Expression constant(long value) {
        return new Expression.Constant(value, Type.BIGINT);
    }

    /** It has one row for each value of its first columns. */
    Contents table(int keyWidth, int width) {
        return add(
                new Store.Table(nextId(), IntStream.range(0, keyWidth).boxed().toList(), List.of()), width);
    }

    Contents groups(int keyWidth, int partitionWidth, int width) {
        return add(new Store.Groups(nextId(), keyWidth, partitionWidth, List.of(), List.of(), Optional.empty()), width);
    }

    Contents index(int keyWidth, int width) {
        return index(keyWidth, width, OptionalInt.empty());
    }

    Contents index(int keyWidth, int width, OptionalInt mostListed) {
        return add(
                new Store.Index(nextId(), keyWidth, Math.min(1, keyWidth), mostListed, List.of(), Optional.empty()),
                width);
    }

    private StoreId nextId() {
        return new StoreId(shapes.size() + 1);
    }

    private Contents add(Store store, int width) {
        shapes.put(store.id(), store);
        contents.put(store.id(), new Contents(store, width));
        return contents.get(store.id());
    }

    Contents contentsOf(StoreId id) {
        return contents.get(id);
    }

    SourceOperator compile(Source source) {
        return Operators.of(source, shapes::get);
    }

    /** Ends an epoch, and forgets what has been read. */
    void commit() {
        contents.values().forEach(Contents::commit);
    }

    /** Ends an epoch, and gives what it did to the source. */
    BatchCursor changes(SourceOperator source) {
        commit();
        return bounded(source.changes(id -> contents.get(id).transition, work));
    }

    SourceOperator.Transition transition(StoreId id) {
        return contents.get(id).transition;
    }

    StoreRows rows(SourceOperator source) {
        return source.rows(this::current);
    }

    StoreRows current(StoreId id) {
        return contents.get(id).transition.after();
    }

    BatchCursor scan(StoreRows rows, PositionRange range) {
        return bounded(rows.read(List.of(range), Batches.allColumns(), work));
    }

    static Map<List<Object>, Long> sum(BatchCursor rows) {
        return Batches.sum(Batches.rows(rows));
    }

    /** It keeps no batch. */
    static long count(BatchCursor cursor) {
        long rows = 0;
        for (WeightedBatch batch = cursor.next(); batch != null; batch = cursor.next()) {
            rows += batch.size();
        }
        return rows;
    }

    private BatchCursor bounded(BatchCursor cursor) {
        return () -> {
            calls++;
            WeightedBatch batch = cursor.next();
            assertThat(batch == null ? 0 : batch.size())
                    .isLessThanOrEqualTo(work.sizes().batchRows());
            return batch;
        };
    }

    final class Contents {
        final Store store;
        final Map<List<Object>, Long> rows = new LinkedHashMap<>();
        long keysProbed;
        long rowsRead;
        final BitSet columnsRead = new BitSet();

        private final List<Weighted> pending = new ArrayList<>();
        private final IndexOperator reader;
        private Trace trace;
        private SourceOperator.Transition transition;

        Contents(Store store, int width) {
            this.store = store;
            int keyWidth = store.keyColumns().size();
            reader = new IndexOperator(new Store.Index(store.id(), keyWidth, 0, List.of(), Optional.empty()));
            trace = Trace.empty(new BatchShape(
                    RowOrder.byKey(keyWidth).thenByRow(width),
                    width,
                    store.partitionWidth(),
                    new Combine.AddWeights(),
                    keyWidth));
        }

        Source.Side side(int... picked) {
            return new Source.Side(store.id(), Expression.TRUE, columns(picked));
        }

        void add(long weight, Object... row) {
            pending.add(Weighted.of(weight, row));
            rows.merge(Arrays.asList(row), weight, (had, more) -> had + more == 0 ? null : had + more);
        }

        void insert(long count, LongFunction<Object[]> row) {
            LongStream.range(0, count).forEach(id -> add(1, row.apply(id)));
        }

        private void commit() {
            Trace changes = Trace.empty(trace.shape()).insert(Batches.of(pending), writing);
            Trace after = trace.plus(changes, writing);
            transition = new SourceOperator.Transition(new Counted(trace), StoreRows.of(changes), new Counted(after));
            trace = after;
            pending.clear();
            keysProbed = 0;
            rowsRead = 0;
            columnsRead.clear();
        }

        private StoreRows rowsOf(Trace part) {
            return reader.rows(Map.of("rows", part));
        }

        private final class Counted implements StoreRows {
            private final StoreRows stored;

            Counted(Trace part) {
                stored = rowsOf(part);
            }

            @Override
            public BatchCursor read(List<PositionRange> ranges, BitSet wanted, WorkContext context) {
                var withKey = (BitSet) wanted.clone();
                withKey.set(0, store.keyColumns().size());
                return Projected.of(stored.read(ranges, wanted, context), batch -> only(withKey, batch));
            }

            @Override
            public KeyedCursor lookup(Keys keys, BitSet wanted, WorkContext context) {
                keysProbed += keys.size();
                return Projected.ofKeyed(stored.lookup(keys, wanted, context), batch -> only(wanted, batch));
            }

            @Override
            public KeyedCursor lookupFirst(Keys keys, int limit, BitSet wanted, WorkContext context) {
                keysProbed += keys.size();
                return Projected.ofKeyed(
                        stored.lookupFirst(keys, limit, wanted, context), batch -> only(wanted, batch));
            }

            @Override
            public List<PositionRange> split(PositionRange range, int keyWidth, long each, WorkContext context) {
                return stored.split(range, keyWidth, each, context);
            }

            @Override
            public long storedRows() {
                return stored.storedRows();
            }

            @Override
            public byte[] anyPosition() {
                return stored.anyPosition();
            }

            private WeightedBatch only(BitSet wanted, WeightedBatch batch) {
                rowsRead += batch.size();
                columnsRead.or(wanted);
                var kept = new Vector[batch.columns().length];
                Arrays.setAll(kept, index -> wanted.get(index) ? batch.columns()[index] : null);
                return new WeightedBatch(kept, batch.weights(), batch.size());
            }
        }
    }
}
