package dev.shunt.operator;

import dev.shunt.batch.BatchCursor;
import dev.shunt.dataflow.StoreId;
import dev.shunt.work.WorkContext;
import java.util.function.Function;

/** Computes a source, such as a join, from one shard's rows of the stores that it reads. It keeps nothing. */
public interface SourceOperator {
    /** What one epoch did to one store: {@code before} and {@code changes} add up to {@code after}. */
    record Transition(StoreRows before, StoreRows changes, StoreRows after) {}

    /** A join's key is that of its sides, whether or not it is among the columns. */
    StoreRows rows(Function<StoreId, StoreRows> stores);

    /** The source's rows after the epoch, less those before it, in any order. */
    BatchCursor changes(Function<StoreId, Transition> stores, WorkContext work);
}
