package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Merges the smallest runs of a sum until so few are left that it is cheap to read. Most have that few from the start, and so are
 * written only once. It gives only empty batches.
 */
final class RunMerge implements BatchCursor {
    private final BatchShape shape;
    private final List<Run> runs;
    private final RunStore store;
    private final WorkContext work;
    private final int mostLeft;
    private BatchCursor rows;
    private RunStore.Output output;

    RunMerge(Trace trace, RunStore store, WorkContext work) {
        this.shape = trace.shape();
        this.runs = new ArrayList<>(trace.runs());
        this.store = store;
        this.work = work;
        mostLeft = 6 * work.sizes().mergedRuns();
    }

    @Override
    public WeightedBatch next() {
        if (rows == null) {
            if (runs.size() <= mostLeft) {
                return null;
            }
            runs.sort(Comparator.comparingLong(Run::rows));
            List<Run> smallest = runs.subList(0, Math.min(runs.size(), 2 * mostLeft));
            var some = new Trace(shape, List.copyOf(smallest));
            smallest.clear();
            rows = some.merge(some.runs(), work);
            output = store.create(shape, work);
        }
        WeightedBatch batch = rows.next();
        if (batch == null) {
            runs.addAll(Trace.empty(shape).attach(output.finish()).runs());
            rows = null;
        } else if (batch.size() > 0) {
            output.add(batch);
        }
        return WeightedBatch.EMPTY;
    }

    /** Once it has ended. */
    Trace merged() {
        return new Trace(shape, List.copyOf(runs));
    }
}
