package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.BatchCursors;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** A way to find a join's changes from those of its stores, which it first takes into memory. */
interface Derivation {
    /** Takes all the memory that grows with the changes. Its cursor gives no rows. */
    BatchCursor prepare();

    BatchCursor derive();

    /** Changes that do not fit, as of a patch to much of a store, are not derived. All old rows are retracted, and all new ones inserted. */
    static BatchCursor orRescan(
            SourceOperator join,
            Function<StoreId, SourceOperator.Transition> stores,
            WorkContext work,
            Function<WorkContext, Derivation> start) {
        WorkContext held = work.child(work.toString(), Long.MAX_VALUE);
        Function<Function<SourceOperator.Transition, StoreRows>, BatchCursor> scan =
                moment -> join.rows(stores.andThen(moment)).read(List.of(PositionRange.ALL), new BitSet(), work);
        return new BatchCursor() {
            private Derivation preparing = start.apply(held);
            private BatchCursor rows = preparing.prepare();

            @Override
            public WeightedBatch next() {
                if (preparing != null) {
                    try {
                        if (rows.next() != null) {
                            return WeightedBatch.EMPTY;
                        }
                        rows = new Stages().then(preparing::derive).thenRun(held::close);
                    } catch (WorkFailure.OutOfMemory _) {
                        held.close();
                        rows = BatchCursors.minus(
                                scan.apply(SourceOperator.Transition::after),
                                scan.apply(SourceOperator.Transition::before));
                    }
                    preparing = null;
                }
                return rows.next();
            }
        };
    }
}
