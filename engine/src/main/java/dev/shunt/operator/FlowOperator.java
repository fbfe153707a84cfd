package dev.shunt.operator;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Flow;
import dev.shunt.expression.Expression;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/**
 * The filter of a {@link Flow}, and how many times each row that passes counts. It is linear, so it treats changes as it does stored rows.
 * Flows that are compiled by one compiler, and given the same {@link Batch}, compute their common expressions once.
 */
public final class FlowOperator {
    private final BatchFilter filter;

    /** Null if each row counts once. */
    private final VectorEvaluator copies;

    public FlowOperator(Flow flow, VectorCompiler compiler) {
        copies = flow.copies().equals(Expression.ONE) ? null : compiler.compile(flow.copies());
        filter = BatchFilter.of(flow.filter(), compiler);
    }

    /**
     * What each conversion makes of the rows that pass, and of their weights. It is empty if none passes.
     *
     * @param rows with their weights in the column {@link WeightedBatch#WEIGHT}
     */
    public List<WeightedBatch> apply(Batch rows, List<BiFunction<Batch, long[], WeightedBatch>> conversions) {
        Batch passed = filter.apply(rows);
        if (passed.size() == 0) {
            return List.of();
        }
        long[] weights = weights(passed);
        return conversions.stream()
                .map(conversion -> conversion.apply(passed, weights))
                .toList();
    }

    private long[] weights(Batch rows) {
        long[] own = WeightedBatch.weightsOf(rows);
        if (copies == null) {
            return own;
        }
        Vector factors = copies.evaluate(rows);
        var weights = new long[rows.size()];
        Arrays.setAll(
                weights, row -> factors.get(row) instanceof Long factor ? Math.multiplyExact(own[row], factor) : 0);
        return weights;
    }
}
