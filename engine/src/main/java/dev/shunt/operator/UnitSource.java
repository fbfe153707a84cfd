package dev.shunt.operator;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.reuse.Transition;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.function.Function;

/** One row of no columns. Its caller runs it on shard 0 only. */
record UnitSource() implements SourceOperator {
    private static final WeightedBatch ROW = new WeightedBatch(new Vector[0], new long[] {1}, 1);

    @Override
    public StoreRows rows(Function<StoreId, StoreRows> stores) {
        return (ranges, _, _) -> BatchCursor.of(
                ranges.stream().anyMatch(range -> range.contains(new byte[0])) ? ROW : WeightedBatch.EMPTY, 1);
    }

    @Override
    public BatchCursor changes(Function<StoreId, Transition> stores, WorkContext work) {
        return () -> null;
    }
}
