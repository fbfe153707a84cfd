package dev.shunt.algebra;

import dev.shunt.expression.Expression;
import dev.shunt.value.Type;
import java.util.function.UnaryOperator;

/** {@code COUNT(*)} counts a constant. Without FILTER, {@code filter} is TRUE. */
public record AggregateCall(Kind kind, Expression argument, boolean distinct, Expression filter, Type type) {
    public enum Kind {
        COUNT,
        SUM,
        AVG,
        MIN,
        MAX,
        BOOL_AND,
        BOOL_OR
    }

    public AggregateCall rewrite(UnaryOperator<Expression> change) {
        return new AggregateCall(kind, change.apply(argument), distinct, change.apply(filter), type);
    }
}
