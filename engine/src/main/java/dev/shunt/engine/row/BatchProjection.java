package dev.shunt.engine.row;

import dev.shunt.dataflow.Flow;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.List;

/** A {@link Projection} for batches. */
public final class BatchProjection {
    private final List<VectorEvaluator> conditions;
    private final VectorEvaluator copies;
    private final List<VectorEvaluator> columns;

    public BatchProjection(Flow flow) {
        conditions = Expressions.conjuncts(flow.filter()).stream()
                .filter(condition -> !condition.equals(Expression.TRUE))
                .map(VectorEvaluator::of)
                .toList();
        copies = VectorEvaluator.of(flow.copies());
        columns = flow.columns().stream().map(VectorEvaluator::of).toList();
    }

    /** Each part of the filter sees only the rows that passed those before it. */
    public Batch filter(Batch rows) {
        Batch passed = rows;
        for (VectorEvaluator condition : conditions) {
            passed = passed.size() == 0 ? passed : passed.where(condition.evaluate(passed));
        }
        return passed;
    }

    /** How many times each row counts. */
    public long[] weights(Batch passed) {
        Vector vector = copies.evaluate(passed);
        if (vector instanceof Vector.Longs longs && longs.nulls() == null) {
            return longs.values();
        }
        var weights = new long[passed.size()];
        for (int row = 0; row < weights.length; row++) {
            weights[row] = vector.get(row) instanceof Long weight ? weight : 0;
        }
        return weights;
    }

    /** The columns from {@code first} up to {@code end}. */
    public Vector[] columns(Batch passed, int first, int end) {
        var vectors = new Vector[end - first];
        for (int column = first; column < end; column++) {
            vectors[column - first] = columns.get(column).evaluate(passed);
        }
        return vectors;
    }
}
