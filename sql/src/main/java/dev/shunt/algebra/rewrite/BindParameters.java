package dev.shunt.algebra.rewrite;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.List;

/** Replaces each parameter of a query by its value. */
public final class BindParameters {
    private BindParameters() {}

    public static Relation apply(Relation relation, List<Object> values) {
        return values.isEmpty() ? relation : relation.rewrite(expression -> bind(expression, values));
    }

    /** What follows from parameters alone, as {@code $1::bigint + 1} does, becomes a constant too, so that a key can be looked up by it. */
    public static Expression bind(Expression expression, List<Object> values) {
        if (!(expression instanceof Expression.Call call)) {
            return Expressions.bindParameters(expression, values);
        }
        List<Expression> arguments = call.arguments().stream()
                .map(argument -> bind(argument, values))
                .toList();
        var bound = new Expression.Call(call.function(), arguments, call.type());
        return arguments.stream().allMatch(Expression.Constant.class::isInstance) && !arguments.equals(call.arguments())
                ? Expressions.foldUnlessItGrows(bound)
                : bound;
    }
}
