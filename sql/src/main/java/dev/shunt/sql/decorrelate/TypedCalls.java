package dev.shunt.sql.decorrelate;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.List;

/** Calls over operands whose types are known to agree. */
final class TypedCalls {
    private TypedCalls() {}

    static Expression test(Function function, Expression... operands) {
        return new Call(function, List.of(operands), Type.BOOLEAN);
    }

    static Expression isNull(Expression value) {
        return test(Function.IS_NULL, value);
    }

    static Expression failureOf(Expression value) {
        return new Call(Function.FAILURE_OF, List.of(value), Type.TEXT);
    }

    static Expression coalesce(Expression value, Expression otherwise) {
        return new Call(Function.COALESCE, List.of(value, otherwise), value.type());
    }

    /** NULL unless the condition is true. */
    static Expression onlyIf(Expression condition, Expression value) {
        return condition.equals(Expression.TRUE)
                ? value
                : new Call(Function.CASE, List.of(condition, value, new Constant(null, value.type())), value.type());
    }
}
