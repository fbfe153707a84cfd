package dev.shunt.operator;

import dev.shunt.batch.BatchCursor;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.List;
import java.util.Map;

/**
 * Keeps one derived store. A shard's state of the store is some traces, by name: one for each {@linkplain PartShape part} that has been
 * added to, and any that the operator derives from those, such as a window's results. An empty map is an empty store.
 */
public interface StoreOperator {
    /** What one of the store's inputs adds to its parts. It runs where the source's rows lie, ahead of the exchange. */
    List<BatchInput> inputs(StoreInput input);

    /** @param additions what all shards sent to this one, by the name of the part. They may be far larger than memory */
    Update apply(Map<String, Trace> before, Map<String, Trace> additions, WorkContext work);

    /** Every weight is positive. A patch can make that of a part's row negative for a time, and such a row is not shown. */
    StoreRows rows(Map<String, Trace> state);

    /**
     * Gives the changes of the store's rows in the order of their keys: each old row with a negative weight, and each new one with a
     * positive one. Nothing is written anywhere, so an update that is abandoned needs no undoing.
     */
    interface Update extends BatchCursor {
        /** The new state, once the cursor has ended. */
        Map<String, Trace> after();
    }
}
