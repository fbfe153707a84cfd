package dev.shunt.engine.store;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.operator.PartShape;
import dev.shunt.value.vector.Batch;
import java.util.function.BiFunction;

/** One input of a store, compiled for a bulk build: it makes rows of one of the store's segments from its source's. */
public interface BatchInput {
    StoreInput input();

    /** Inputs that have equal shapes go into one segment. */
    PartShape shape();

    /** The function takes rows that have passed the input's filter, and their weights, none of which is zero. */
    BiFunction<Batch, long[], WeightedBatch> compile(VectorCompiler compiler);
}
