package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** Adds up any number of rows, which come in any order, into a trace. It gives only empty batches. */
final class ExternalSort implements BatchCursor {
    private final BatchCursor input;
    private final IntFunction<BatchShape> shapeOfWidth;
    private final RunStore store;
    private final long mostBytes;
    private final WorkContext work;
    private final List<WeightedBatch> buffer = new ArrayList<>();
    private long rows;
    private long bytes;
    private Trace trace;
    private RunMerge merge;
    private boolean ended;

    ExternalSort(
            BatchCursor input, IntFunction<BatchShape> shapeOfWidth, RunStore store, long mostBytes, WorkContext work) {
        this.input = input;
        this.shapeOfWidth = shapeOfWidth;
        this.store = store;
        this.mostBytes = mostBytes;
        this.work = work;
    }

    @Override
    public WeightedBatch next() {
        if (ended) {
            return merge == null ? null : merge.next();
        }
        WeightedBatch batch = input.next();
        if (batch == null) {
            ended = true;
            merge = trace == null ? null : new RunMerge(withBuffer(), store, work);
        } else if (batch.size() > 0) {
            add(batch);
        }
        return WeightedBatch.EMPTY;
    }

    private void add(WeightedBatch batch) {
        trace = trace == null ? Trace.empty(shapeOfWidth.apply(batch.columns().length)) : trace;
        buffer.add(batch);
        rows += batch.size();
        bytes += batch.heapBytes();
        if (rows >= work.sizes().bufferRows() || bytes >= mostBytes) {
            RunStore.Output run = store.create(trace.shape(), work);
            run.spill();
            run.add(takeBuffer());
            trace = trace.attach(run.finish());
        }
    }

    /** The last rows stay on the heap, and most often there are no others. */
    private Trace withBuffer() {
        return buffer.isEmpty() ? trace : trace.insertConsolidated(takeBuffer(), work);
    }

    private WeightedBatch takeBuffer() {
        WeightedBatch all = trace.shape().concatenate(buffer);
        buffer.clear();
        rows = 0;
        bytes = 0;
        return trace.shape().consolidate(all);
    }

    /** Its rows, once it has ended. */
    StoreRows built() {
        return trace().map(StoreRows::of).orElse(StoreRows.NONE);
    }

    /** The same, unless there are none. */
    Optional<Trace> trace() {
        return Optional.ofNullable(merge).map(RunMerge::merged).filter(sum -> sum.storedRows() > 0);
    }
}
