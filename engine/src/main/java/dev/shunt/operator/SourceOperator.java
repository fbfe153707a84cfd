package dev.shunt.operator;

import dev.shunt.batch.BatchCursor;
import dev.shunt.dataflow.StoreId;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.function.Function;

/** Computes a source, such as a join, from one shard's rows of the stores that it reads. It keeps nothing. */
public interface SourceOperator {
    /**
     * What one epoch did to one store: {@code before} and {@code changes} add up to {@code after}.
     *
     * @param settled whether no backfill owes it rows, so that the keys which the planner has proved of it hold
     */
    record Transition(StoreRows before, StoreRows changes, StoreRows after, boolean settled) {
        public Transition(StoreRows before, StoreRows changes, StoreRows after) {
            this(before, changes, after, false);
        }
    }

    /** One that need give only these of the source's columns. It is compiled anew, so keep it. */
    default SourceOperator narrowedTo(BitSet columns) {
        return this;
    }

    /** For a join: the columns that it reads of one of its stores' changes, besides the key. */
    default BitSet columnsOf(StoreId store) {
        return new BitSet();
    }

    /** A join's ranges are those of its sides' key, which need not be among its columns. It gives its rows in any order. */
    StoreRows rows(Function<StoreId, StoreRows> stores);

    /** The same for a scan of many ranges, which share what speeds them up. That is charged to {@code shared} until this is closed. */
    default StoreRows rows(Function<StoreId, StoreRows> stores, WorkContext shared) {
        return rows(stores);
    }

    /** The source's rows after the epoch, less those before it, in any order. */
    BatchCursor changes(Function<StoreId, Transition> stores, WorkContext work);
}
