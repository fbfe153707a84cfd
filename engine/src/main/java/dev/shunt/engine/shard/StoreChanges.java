package dev.shunt.engine.shard;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * One store's changes on one shard, from when it is applied until its last reader has run. They stay the batches that they came
 * in, unless there is no room for those, or a reader asks for some keys. Then they become a trace.
 */
final class StoreChanges implements StoreRows, AutoCloseable {
    private static final Vector NULLS = Vector.repeating(null);

    private final Store store;
    private final Map<String, Trace> before;
    private final Supplier<RunStore> runs;
    private final WorkContext work;
    private final WorkContext.Reservation memory;
    private final List<WeightedBatch> batches = new ArrayList<>();
    private long bytes;
    private long size;
    private int width;

    /** Null unless the batches have outgrown their memory. */
    private TraceBuilder spilled;

    private Trace sorted;

    StoreChanges(
            Store store,
            Map<String, Trace> before,
            Supplier<RunStore> runs,
            WorkContext work,
            WorkContext.Reservation memory) {
        this.store = store;
        this.before = before;
        this.runs = runs;
        this.work = work;
        this.memory = memory;
    }

    /** The store's state without these changes. */
    Map<String, Trace> before() {
        return before;
    }

    long size() {
        return size;
    }

    void add(WeightedBatch rows) {
        size += rows.size();
        width = rows.columns().length;
        bytes += rows.heapBytes();
        batches.add(rows);
        if (spilled != null || batches.size() > work.sizes().bufferRows() || !memory.tryResize(bytes)) {
            spilled = addBatchesTo(spilled == null ? newBuilder() : spilled);
            batches.clear();
            memory.close();
        }
    }

    private TraceBuilder newBuilder() {
        var byKey = new RowOrder(store.keyColumns().stream()
                .<RowOrder.Part>map(column -> new RowOrder.Key(column, false, false))
                .toList());
        return new TraceBuilder(
                new BatchShape(byKey.thenByRow(width), width, store.partitionWidth(), new Combine.AddWeights()),
                runs,
                work);
    }

    private TraceBuilder addBatchesTo(TraceBuilder builder) {
        for (WeightedBatch rows : batches) {
            var columns = new Vector[width];
            Arrays.setAll(columns, column -> Objects.requireNonNullElse(rows.columns()[column], NULLS));
            builder.add(new WeightedBatch(columns, rows.weights(), rows.size()), LongBytes.of(rows));
        }
        return builder;
    }

    private Trace sorted() {
        if (sorted == null) {
            sorted = (spilled == null ? addBatchesTo(newBuilder()) : spilled).finish();
        }
        return sorted;
    }

    @Override
    public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext reader) {
        if (spilled != null || !ranges.equals(List.of(PositionRange.ALL))) {
            return sorted().read(ranges, columns, reader);
        }
        Iterator<WeightedBatch> each = batches.iterator();
        return () -> each.hasNext() ? each.next() : null;
    }

    @Override
    public KeyedCursor lookup(Keys keys, BitSet columns, WorkContext reader) {
        return sorted().lookup(keys, columns, reader);
    }

    @Override
    public void close() {
        memory.close();
    }
}
