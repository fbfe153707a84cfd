package dev.shunt.storage.state;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.trace.files.RunFileWriter;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Neighbouring runs that are to become one. If it is only one, that is moved to a new file as it is.
 *
 * @param dropsTombstones whether the result may stand only at the start of a trace
 */
record Merge(BatchShape shape, List<Run> runs, boolean dropsTombstones) {
    static Merge move(Run run) {
        return new Merge(null, List.of(run), false);
    }

    /** Only a store's own state is known never to be laid over older rows. */
    static Merge of(Space space, Trace trace, int from, int until) {
        if (until - from == 1) {
            return move(trace.runs().get(from));
        }
        return new Merge(
                trace.shape(),
                List.copyOf(trace.runs().subList(from, until)),
                from == 0 && space.role() == Space.Role.STATE && trace.shape().combine() instanceof Combine.KeepLatest);
    }

    /** Whether its result can take the place of a trace's runs from this one on. */
    boolean fits(Trace trace, int from) {
        int until = from + runs.size();
        return until <= trace.runs().size()
                && runs.equals(trace.runs().subList(from, until))
                && (runs.size() == 1 || shape.equals(trace.shape()))
                && (from == 0 || !dropsTombstones);
    }

    long bytes() {
        long bytes = 0;
        for (Run run : runs) {
            bytes += run.bytes();
        }
        return bytes;
    }

    void writeTo(RunFileWriter file, WorkContext work) {
        work.check();
        if (runs.size() == 1) {
            file.copy(runs.getFirst());
        } else {
            file.begin(shape, work);
            forEachBatch(file::add, work);
            file.end();
        }
    }

    Run onHeap(WorkContext work) {
        RunStore.Output output = RunStore.HEAP.create(shape, work);
        forEachBatch(output::add, work);
        return output.finish();
    }

    private void forEachBatch(Consumer<WeightedBatch> output, WorkContext work) {
        var all = new ArrayList<>(runs);
        if (!dropsTombstones) {
            all.addFirst(RunStore.HEAP.create(shape, work).finish());
        }
        BatchCursor sum = new Trace(shape, all).merge(runs, work);
        for (WeightedBatch rows = sum.next(); rows != null; rows = sum.next()) {
            work.check();
            if (rows.size() > 0) {
                output.accept(rows);
            }
        }
    }
}
