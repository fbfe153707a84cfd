package dev.shunt.expression.vector;

import dev.shunt.expression.Expression;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;

/** Gives for each row of a batch what {@link Evaluator#lenient} would. It holds no state, so threads may share it. */
public interface VectorEvaluator {
    Vector evaluate(Batch batch);

    static VectorEvaluator of(Expression expression) {
        return new VectorCompiler().compile(expression);
    }
}
