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
public record Edge(Input input, Expression filter, List<Expression> columns, Expression copies, boolean fill) {
    public Edge(Input input, Expression filter, List<Expression> columns, Expression copies) {
        this(input, filter, columns, copies, false);
    }

    /** Whether it gives one row that no store has a part in. */
    public boolean isConstant() {
        return input instanceof Input.Unit;
    }

    public Edge withInput(Input other) {
        return new Edge(other, filter, columns, copies, fill);
    }

    public Edge withFilter(Expression other) {
        return new Edge(input, other, columns, copies, fill);
    }

    public Edge withColumns(List<Expression> others) {
        return new Edge(input, filter, others, copies, fill);
    }

    /** The edge that retracts what this one gives. */
    public Edge negated() {
        Expression opposite = copies.equals(Expression.ONE)
                ? new Expression.Constant(-1L, Type.BIGINT)
                : new Expression.Call(Function.NEGATE, List.of(copies), Type.BIGINT);
        return new Edge(input, filter, columns, opposite, fill);
    }

    public Edge withFill(boolean owed) {
        return new Edge(input, filter, columns, copies, owed);
    }

    public Edge map(UnaryOperator<StoreId> stores, UnaryOperator<Expression> expressions) {
        return over(input.map(stores, expressions), expressions);
    }

    /** With another input, for which its own expressions are restated. */
    public Edge over(Input other, UnaryOperator<Expression> expressions) {
        return new Edge(
                other,
                expressions.apply(filter),
                columns.stream().map(expressions).toList(),
                expressions.apply(copies),
                fill);
    }

    /** Every use of a column, some perhaps more than once. */
    public List<Expression.Column> reads() {
        var reads = new ArrayList<Expression.Column>();
        if (input instanceof Input.Join join) {
            Port.collect(join.condition(), reads);
        }
        input.lookups().forEach(lookup -> lookup.key().forEach(part -> Port.collect(part, reads)));
        Port.collect(filter, reads);
        columns.forEach(column -> Port.collect(column, reads));
        Port.collect(copies, reads);
        return reads;
    }

    public StoreId storeAt(Port port) {
        return input.storeAt(port.side());
    }
}
