package dev.shunt.expression.vector;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Compiles expressions over the same rows. A call that appears several times among them is computed once for each batch.
 * Views are inlined into their readers, so one price formula may well appear twenty times.
 */
public final class VectorCompiler {
    private final Map<Expression, VectorEvaluator> compiled = new HashMap<>();

    public VectorEvaluator compile(Expression expression) {
        VectorEvaluator evaluator = compiled.get(expression);
        if (evaluator == null) {
            evaluator = compileAnew(expression);
            compiled.put(expression, evaluator);
        }
        return evaluator;
    }

    private VectorEvaluator compileAnew(Expression expression) {
        if (expression instanceof Expression.Column column) {
            return batch -> batch.column(column.index());
        }
        if (!(expression instanceof Call call) || Expressions.columns(call).isEmpty()) {
            Vector constant = Vector.repeating(Evaluator.lenient(expression).evaluate(new Object[0]));
            return _ -> constant;
        }
        Function<Batch, Vector> computation = compileCall(call)::evaluate;
        return batch -> batch.remember(computation);
    }

    private VectorEvaluator compileCall(Call call) {
        if (RowByRow.mustTakeWhole(call)) {
            return RowByRow.whole(call);
        }
        VectorEvaluator byRow = RowByRow.outermost(call, this);
        Kernel kernel = Kernel.of(call);
        if (kernel == null) {
            return byRow;
        }
        List<VectorEvaluator> arguments =
                call.arguments().stream().map(this::compile).toList();
        return batch -> {
            Vector result = kernel.apply(arguments, batch);
            return result == null ? byRow.evaluate(batch) : result;
        };
    }
}
