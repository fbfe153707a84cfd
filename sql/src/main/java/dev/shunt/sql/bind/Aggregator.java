package dev.shunt.sql.bind;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.value.Type;
import java.util.List;

/** The few aggregates that all others are made of, over the rows that one call sees: its group, its partition or its frame. */
interface Aggregator {
    /** As SQL's aggregate of that name, after the call's FILTER and DISTINCT. */
    Expression of(AggregateCall.Kind kind, Expression argument, Type type);

    /** Joins the arrays, in the call's order. */
    Expression concatenate(Expression array);

    /** A percentile or the mode, in the order given WITHIN GROUP. */
    Expression ordered(WindowCall.Kind kind, Expression argument, Object parameter);

    Typing typing();

    default boolean distinct() {
        return false;
    }

    default Expression count(Expression argument) {
        return of(AggregateCall.Kind.COUNT, argument, Type.BIGINT);
    }

    /** The value where the condition holds, and elsewhere NULL. */
    static Expression when(Expression condition, Expression value) {
        return condition.equals(Expression.TRUE)
                ? value
                : new Call(Function.CASE, List.of(condition, value, new Constant(null, value.type())), value.type());
    }

    static Expression isPresent(Expression value) {
        return value instanceof Constant constant && constant.value() != null
                ? Expression.TRUE
                : Expressions.not(Calls.of(Function.IS_NULL, value));
    }
}
