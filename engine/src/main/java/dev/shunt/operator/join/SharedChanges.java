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

/**
 * The changes of some lookups, for the pieces of a backfill. Which facts they touch is found once, and each piece then derives those in
 * its range of the facts' key. If that does not fit into memory, a piece retracts all old rows of its range, and inserts all new ones.
 */
public final class SharedChanges {
    private final LookupOperator operator;
    private final Function<StoreId, SourceOperator.Transition> stores;
    private final WorkContext shared;

    // Either this is set, or the other two are.
    private LookupChanges prepared;
    private StoreRows before;
    private StoreRows after;

    /**
     * @param operator whose changes {@linkplain LookupOperator#canCutChanges can be cut}
     * @param shared holds what all pieces use, until it is closed
     */
    public SharedChanges(
            LookupOperator operator, Function<StoreId, SourceOperator.Transition> stores, WorkContext shared) {
        this.operator = operator;
        this.stores = stores;
        this.shared = shared;
    }

    /** Its cursor gives no rows. */
    public BatchCursor prepare() {
        WorkContext held = shared.child(shared.toString(), Long.MAX_VALUE);
        var changes = new LookupChanges(operator, stores, held);
        BatchCursor steps = new Stages().then(changes::prepare).thenRun(changes::prepareForRanges);
        return () -> {
            try {
                if (steps.next() != null) {
                    return WeightedBatch.EMPTY;
                }
                prepared = changes;
            } catch (WorkFailure.OutOfMemory _) {
                held.close();
                before = operator.rows(stores.andThen(SourceOperator.Transition::before), shared);
                after = operator.rows(stores.andThen(SourceOperator.Transition::after), shared);
            }
            return null;
        };
    }

    /** For any threads, once it is prepared. The range's bounds must be whole keys. */
    public BatchCursor read(PositionRange range, WorkContext work) {
        if (prepared == null) {
            return BatchCursors.minus(
                    after.read(List.of(range), new BitSet(), work), before.read(List.of(range), new BitSet(), work));
        }
        WorkContext own = work.child(work.toString(), Long.MAX_VALUE);
        return new Stages().then(() -> prepared.derive(range, own)).thenRun(own::close);
    }
}
