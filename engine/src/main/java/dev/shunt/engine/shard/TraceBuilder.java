package dev.shunt.engine.shard;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Makes a trace of any number of rows, which come in any order. All but the last buffer of them go through a {@link RunStore}. */
final class TraceBuilder {
    private static final long MOST_BYTES = 16 << 20;

    private final Supplier<RunStore> runs;
    private final WorkContext work;
    private final List<WeightedBatch> buffer = new ArrayList<>();
    private Trace trace;
    private int rows;
    private long bytes;

    TraceBuilder(BatchShape shape, Supplier<RunStore> runs, WorkContext work) {
        this.trace = Trace.empty(shape);
        this.runs = runs;
        this.work = work;
    }

    /** @param longBytes what {@link LongBytes} says of the batch */
    void add(WeightedBatch batch, long longBytes) {
        if (rows >= work.sizes().bufferRows() || bytes >= MOST_BYTES) {
            RunStore.Output run = runs.get().create(trace.shape(), work);
            run.add(trace.shape().consolidate(takeBuffer()));
            trace = trace.attach(run.finish());
        }
        buffer.add(batch);
        rows += batch.size();
        bytes += longBytes + (long) Long.BYTES * batch.size() * batch.columns().length;
    }

    private WeightedBatch takeBuffer() {
        WeightedBatch all = trace.shape().concatenate(buffer);
        buffer.clear();
        rows = 0;
        bytes = 0;
        return all;
    }

    Trace finish() {
        return buffer.isEmpty() ? trace : trace.insert(takeBuffer(), work);
    }
}
