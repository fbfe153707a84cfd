package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The calls that evaluate an argument only if those before it have left the result open. */
final class Branches {
    private static final Set<Function> LAZY = Set.of(Function.CASE, Function.COALESCE, Function.AND, Function.OR);

    private Branches() {}

    static boolean areIn(Call call) {
        return LAZY.contains(call.function());
    }

    /** The conditions under which the call evaluates the argument that follows these. */
    static List<Expression> reaching(Call call, List<Expression> earlier, Relation rows) {
        var conditions = new ArrayList<Expression>();
        for (int index = 0; index < earlier.size(); index++) {
            Expression argument = earlier.get(index);
            if (call.function() == Function.COALESCE) {
                conditions.add(new Call(Function.IS_NULL, List.of(argument), Type.BOOLEAN));
            } else if (call.function() == Function.AND) {
                conditions.add(or(operand(argument, rows), Expression.TRUE));
            } else if (call.function() == Function.OR) {
                conditions.add(isNotTrue(operand(argument, rows)));
            } else if (index % 2 == 0) {
                conditions.add(index == earlier.size() - 1 ? argument : isNotTrue(argument));
            }
        }
        return conditions;
    }

    /** One that fails leaves AND and OR open, as NULL does. A later one may still decide them, so its value must be right. */
    private static Expression operand(Expression value, Relation rows) {
        return Relations.canFailOver(rows, value) ? Expressions.unlessItFails(value) : value;
    }

    private static Expression isNotTrue(Expression condition) {
        return Expressions.not(or(condition, Expression.FALSE));
    }

    private static Expression or(Expression condition, Expression ifNull) {
        return new Call(Function.COALESCE, List.of(condition, ifNull), Type.BOOLEAN);
    }
}
