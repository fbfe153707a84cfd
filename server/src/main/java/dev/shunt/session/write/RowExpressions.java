package dev.shunt.session.write;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.List;

/** Computes one row from another. */
final class RowExpressions {
    private static final Object[] NO_COLUMNS = {};

    private final List<Evaluator> columns;

    RowExpressions(List<Expression> columns, List<Object> parameters) {
        this.columns =
                columns.stream().map(column -> compile(column, parameters)).toList();
    }

    Object[] apply(Object[] row) {
        var result = new Object[columns.size()];
        for (int i = 0; i < result.length; i++) {
            result[i] = columns.get(i).evaluate(row);
        }
        return result;
    }

    static Evaluator compile(Expression expression, List<Object> parameters) {
        return Evaluator.strict(Expressions.bindParameters(expression, parameters));
    }

    /** For an expression that uses no column. */
    static Object valueOf(Expression expression, List<Object> parameters) {
        return switch (expression) {
            case Expression.Constant constant -> constant.value();
            case Expression.Parameter parameter -> parameters.get(parameter.index());
            case Expression.Column _, Expression.Call _ ->
                compile(expression, parameters).evaluate(NO_COLUMNS);
        };
    }
}
