package dev.shunt.expression.logic;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;

/** The normal form of CASE and COALESCE: flat, and without branches that cannot be reached. */
final class Conditionals {
    private Conditionals() {}

    static Expression choice(Call written) {
        var arguments = new ArrayList<Expression>();
        Expression otherwise = written.arguments().getLast();
        for (int i = 0; i + 1 < written.arguments().size(); i += 2) {
            Expression condition = written.argument(i);
            if (condition.equals(Expression.TRUE)) {
                otherwise = written.argument(i + 1);
                break;
            }
            if (!(condition instanceof Constant)) {
                arguments.addAll(written.arguments().subList(i, i + 2));
            }
        }
        if (arguments.isEmpty()) {
            return otherwise;
        }
        if (arguments.size() == 2) {
            Expression then = arguments.getLast();
            if (arguments.getFirst().equals(isNull(otherwise))) {
                return Normalizer.build(Function.COALESCE, List.of(otherwise, then), written.type());
            }
            if (arguments.getFirst().equals(Expressions.not(isNull(then)))) {
                return Normalizer.build(Function.COALESCE, List.of(then, otherwise), written.type());
            }
        }
        arguments.addAll(flatten(Function.CASE, otherwise));
        return new Call(Function.CASE, List.copyOf(arguments), written.type());
    }

    static Expression coalesce(Call written) {
        var kept = new ArrayList<Expression>();
        for (Expression nested : written.arguments()) {
            for (Expression argument : flatten(Function.COALESCE, nested)) {
                boolean reachable = kept.isEmpty() || !Facts.neverNull(kept.getLast(), _ -> false);
                if (reachable && !Facts.isNull(argument) && !kept.contains(argument)) {
                    kept.add(argument);
                }
            }
        }
        return kept.size() == 1 ? kept.getFirst() : new Call(Function.COALESCE, List.copyOf(kept), written.type());
    }

    private static List<Expression> flatten(Function function, Expression expression) {
        return expression instanceof Call call && call.function() == function ? call.arguments() : List.of(expression);
    }

    private static Expression isNull(Expression value) {
        return new Call(Function.IS_NULL, List.of(value), Type.BOOLEAN);
    }
}
