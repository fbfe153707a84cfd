package dev.shunt.operator.group;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import java.util.function.UnaryOperator;

/** Completes some groups' rows a slice at a time. Where their values turn out to be long, it goes on with slices of half the size. */
final class Halving implements BatchCursor {
    private final WeightedBatch groups;
    private final UnaryOperator<WeightedBatch> completion;
    private int sliceRows;
    private int done;

    /** @param completion gives null if it was given too many groups, but never for one */
    Halving(WeightedBatch groups, int sliceRows, UnaryOperator<WeightedBatch> completion) {
        this.groups = groups;
        this.completion = completion;
        this.sliceRows = sliceRows;
    }

    @Override
    public WeightedBatch next() {
        int rows = Math.min(sliceRows, groups.size() - done);
        if (rows == 0) {
            return null;
        }
        WeightedBatch result = completion.apply(rows == groups.size() ? groups : groups.slice(done, done + rows));
        if (result == null) {
            sliceRows = rows / 2;
            return WeightedBatch.EMPTY;
        }
        done += rows;
        return result;
    }
}
