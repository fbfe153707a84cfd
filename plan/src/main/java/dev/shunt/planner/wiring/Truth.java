package dev.shunt.planner.wiring;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;

/** Conditions as a filter takes them, for which NULL is as good as FALSE. */
public final class Truth {
    private Truth() {}

    /** True where the condition is false or NULL. */
    public static Expression fails(Expression condition) {
        return Expressions.not(
                new Expression.Call(Function.COALESCE, List.of(condition, Expression.FALSE), Type.BOOLEAN));
    }

    /** The reverse of {@link #fails}. */
    public static Optional<Expression> failedIn(Expression test) {
        return test instanceof Expression.Call not
                        && not.function() == Function.NOT
                        && not.argument(0) instanceof Expression.Call either
                        && either.function() == Function.COALESCE
                        && test.equals(fails(either.argument(0)))
                ? Optional.of(either.argument(0))
                : Optional.empty();
    }

    /** Whether the call gives the same for FALSE and for NULL in that argument. */
    public static boolean takesTruth(Expression.Call call, int argument) {
        int last = call.arguments().size() - 1;
        return call.function() == Function.CASE
                ? argument < last && argument % 2 == 0
                : call.function() == Function.COALESCE
                        && argument == 0
                        && last == 1
                        && call.argument(1).equals(Expression.FALSE);
    }
}
