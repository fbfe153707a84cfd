package dev.shunt.operator.group;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunStore;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Writes a run from a cursor's rows, a batch at each call. It gives only empty batches. */
record RunCopy(BatchCursor rows, UnaryOperator<WeightedBatch> conversion, RunStore.Output output, Consumer<Run> atEnd)
        implements BatchCursor {
    /** It must not be called again after the end. */
    @Override
    public WeightedBatch next() {
        WeightedBatch batch = rows.next();
        if (batch == null) {
            atEnd.accept(output.finish());
            return null;
        }
        WeightedBatch converted = batch.size() == 0 ? batch : conversion.apply(batch);
        if (converted.size() > 0) {
            output.add(converted);
        }
        return WeightedBatch.EMPTY;
    }
}
