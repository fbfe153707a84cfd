package dev.shunt.operator;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.reuse.Transition;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

record StoredSource(StoreId store) implements SourceOperator {
    @Override
    public StoreRows rows(Function<StoreId, StoreRows> stores) {
        return stores.apply(store);
    }

    @Override
    public BatchCursor changes(Function<StoreId, Transition> stores, WorkContext work) {
        var all = new BitSet();
        all.set(0, Short.MAX_VALUE);
        return stores.apply(store).changes().read(List.of(PositionRange.ALL), all, work);
    }
}
