package dev.shunt.planner.wiring;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One of the two joins that add up to a full join: the left join, and the right rows that have no match. Unlike the
 * whole, each can filter its sides, and be patched when such a filter changes.
 *
 * @param restate turns an expression over the full join into one over this
 */
public record Half(Input.Join join, Expression filter, UnaryOperator<Expression> restate) {
    /** The filters apply to the sides before they are joined. */
    public static List<Half> of(Input.Join full, Expression leftFilter, Expression rightFilter) {
        Expression rightMatches = Expressions.and(List.of(rightFilter, full.condition()));
        Expression leftMatches = Expressions.and(List.of(leftFilter, full.condition()));
        return List.of(
                new Half(full.as(JoinKind.LEFT, rightMatches), leftFilter, each -> Port.settle(each, Port.LEFT, true)),
                new Half(
                        full.as(JoinKind.ANTI, leftMatches).mirrored(),
                        Port.mirror(rightFilter),
                        each -> Port.mirror(
                                withNullsFolded(Port.settle(Port.settle(each, Port.LEFT, false), Port.RIGHT, true)))));
    }

    /** So that a column of the missing side is spelt alike whether it is stored or computed on read. */
    private static Expression withNullsFolded(Expression expression) {
        if (!(expression instanceof Expression.Call call)) {
            return expression;
        }
        List<Expression> arguments =
                call.arguments().stream().map(Half::withNullsFolded).toList();
        return call.function().propagatesNull()
                        && arguments.stream()
                                .anyMatch(argument ->
                                        argument instanceof Expression.Constant constant && constant.value() == null)
                ? new Expression.Constant(null, call.type())
                : new Expression.Call(call.function(), arguments, call.type());
    }
}
