package dev.shunt.operator;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.value.vector.Batch;
import java.util.function.BiFunction;

/** One input of a store, for batches: it makes rows of one of the store's parts from its source's. */
public interface BatchInput {
    StoreInput input();

    /** Inputs that have equal shapes add to one part. */
    PartShape shape();

    /** The function takes rows that have passed the input's filter, and their weights, none of which is zero. */
    BiFunction<Batch, long[], WeightedBatch> compile(VectorCompiler compiler);
}
