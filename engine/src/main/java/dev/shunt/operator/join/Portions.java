package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.function.BiFunction;

/**
 * Finds how many rows can be worked on at once. That is all of them, unless the values that are read or computed for them are long:
 * a thousand rows that each find a partner of a megabyte are taken a few at a time.
 */
final class Portions {
    private static final long MOST_BYTES = 8 << 20;

    /** After so many portions have fitted, the next may be twice as large. */
    private static final int PATIENCE = 16;

    interface Attempt<T> {
        /** It must have no effect if it runs out of the context's memory, which is given back when it returns. */
        T on(int rows, WorkContext bounded);
    }

    private final WorkContext work;
    private int most;
    private int fitted;
    private int taken;

    Portions(WorkContext work) {
        this.work = work;
        most = work.sizes().batchRows();
    }

    /** Works on the first {@link #taken} of so many rows, which is at least one, and at most a batch. */
    <T> T take(int available, Attempt<T> attempt) {
        while (true) {
            taken = Math.min(available, most);
            WorkContext bounded = work.child(work.toString(), taken == 1 ? Long.MAX_VALUE : MOST_BYTES);
            try (bounded) {
                T result = attempt.on(taken, bounded);
                most = ++fitted % PATIENCE == 0
                        ? Math.min(2 * most, work.sizes().batchRows())
                        : most;
                return result;
            } catch (WorkFailure.OutOfMemory full) {
                if (taken == 1) {
                    throw full;
                }
                most = Math.ceilDiv(taken, 4);
                fitted = 0;
            }
        }
    }

    int taken() {
        return taken;
    }

    /** What a function makes of each portion of some rows. */
    BatchCursor map(WeightedBatch rows, BiFunction<WeightedBatch, WorkContext, WeightedBatch> function) {
        return new BatchCursor() {
            private int done;

            @Override
            public WeightedBatch next() {
                if (done == rows.size()) {
                    return null;
                }
                WeightedBatch result = take(
                        rows.size() - done,
                        (count, bounded) ->
                                function.apply(count == rows.size() ? rows : rows.slice(done, done + count), bounded));
                done += taken;
                return result;
            }
        };
    }
}
