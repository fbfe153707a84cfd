package dev.shunt.expression.vector;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.List;

/** Gives for each row of a batch what {@link Evaluator#lenient} would. It holds no state, so threads may share it. */
public interface VectorEvaluator {
    Vector evaluate(Batch batch);

    static VectorEvaluator of(Expression expression) {
        if (expression instanceof Expression.Column column) {
            return batch -> batch.column(column.index());
        }
        if (!(expression instanceof Call call) || Expressions.columns(call).isEmpty()) {
            Vector constant = Vector.repeating(Evaluator.lenient(expression).evaluate(new Object[0]));
            return _ -> constant;
        }
        var byRow = new RowByRow(call);
        Kernel kernel = byRow.readsOnlyText() ? null : Kernel.of(call);
        if (kernel == null) {
            return byRow;
        }
        List<VectorEvaluator> arguments =
                call.arguments().stream().map(VectorEvaluator::of).toList();
        return batch -> {
            Vector result = kernel.apply(arguments, batch);
            return result == null ? byRow.evaluate(batch) : result;
        };
    }
}
