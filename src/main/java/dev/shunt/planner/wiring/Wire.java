package dev.shunt.planner.wiring;

import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A flow whose columns are {@link Port}s. Into an accumulator, it gives the key and then one value.
 *
 * @param fill whether the rows that the input already has are still owed
 */
public record Wire(Input input, Expression filter, List<Expression> columns, Expression copies, boolean fill) {
    public Wire(Input input, Expression filter, List<Expression> columns, Expression copies) {
        this(input, filter, columns, copies, false);
    }

    /** Whether it gives one row that no store has a part in. */
    public boolean isConstant() {
        return input instanceof Input.Unit;
    }

    public Wire withInput(Input other) {
        return new Wire(other, filter, columns, copies, fill);
    }

    public Wire withFilter(Expression other) {
        return new Wire(input, other, columns, copies, fill);
    }

    public Wire withColumns(List<Expression> others) {
        return new Wire(input, filter, others, copies, fill);
    }

    /** The wire that takes back what this one gives. */
    public Wire negated() {
        Expression opposite = copies.equals(Expression.ONE)
                ? new Expression.Constant(-1L, Type.BIGINT)
                : new Expression.Call(Function.NEGATE, List.of(copies), Type.BIGINT);
        return new Wire(input, filter, columns, opposite, fill);
    }

    public Wire withFill(boolean owed) {
        return new Wire(input, filter, columns, copies, owed);
    }

    public Wire map(UnaryOperator<StoreId> stores, UnaryOperator<Expression> expressions) {
        return new Wire(
                input.map(stores, expressions),
                expressions.apply(filter),
                columns.stream().map(expressions).toList(),
                expressions.apply(copies),
                fill);
    }

    /** Every use of a column, some perhaps more than once. */
    List<Expression.Column> reads() {
        var reads = new ArrayList<Expression.Column>();
        if (input instanceof Input.Join join) {
            Port.collect(join.condition(), reads);
        }
        Port.collect(filter, reads);
        columns.forEach(column -> Port.collect(column, reads));
        Port.collect(copies, reads);
        return reads;
    }

    public StoreId storeAt(Port port) {
        return input.stores().get(port.side());
    }
}
