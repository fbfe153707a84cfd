package dev.shunt.operator;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.value.vector.Batch;
import java.util.List;

/** A compiled filter. Each of its conjuncts sees only the rows that passed those before it. */
public record BatchFilter(List<VectorEvaluator> conditions) {
    public static BatchFilter of(Expression filter, VectorCompiler compiler) {
        return new BatchFilter(Expressions.conjuncts(filter).stream()
                .filter(condition -> !condition.equals(Expression.TRUE))
                .map(compiler::compile)
                .toList());
    }

    public Batch apply(Batch rows) {
        Batch passed = rows;
        for (VectorEvaluator condition : conditions) {
            passed = passed.size() == 0 ? passed : passed.where(condition.evaluate(passed));
        }
        return passed;
    }
}
