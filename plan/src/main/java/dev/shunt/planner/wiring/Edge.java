package dev.shunt.planner.wiring;

import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * A flow whose columns are {@link Port}s. Into an accumulator, it gives the key and then one value.
 */
public final class Edge {
    private final Input input;
    private final Expression filter;
    private final List<Expression> columns;
    private final Expression copies;
    private final boolean fill;

    /** Null until it is asked for, which every walk through a circuit does. */
    private List<Expression.Column> reads;

    /** @param fill whether the rows that the input already has are still owed */
    public Edge(Input input, Expression filter, List<Expression> columns, Expression copies, boolean fill) {
        this.input = input;
        this.filter = filter;
        this.columns = columns;
        this.copies = copies;
        this.fill = fill;
    }

    public Edge(Input input, Expression filter, List<Expression> columns, Expression copies) {
        this(input, filter, columns, copies, false);
    }

    public Input input() {
        return input;
    }

    public Expression filter() {
        return filter;
    }

    public List<Expression> columns() {
        return columns;
    }

    public Expression copies() {
        return copies;
    }

    public boolean fill() {
        return fill;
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
                Expressions.each(columns, expressions),
                expressions.apply(copies),
                fill);
    }

    /** The columns that it uses, in the order of their first use. */
    public List<Expression.Column> reads() {
        List<Expression.Column> found = reads;
        if (found == null) {
            found = findReads();
            reads = found;
        }
        return found;
    }

    private List<Expression.Column> findReads() {
        var uses = new ArrayList<Expression.Column>();
        if (input instanceof Input.Join join) {
            Port.collect(join.condition(), uses);
        }
        input.lookups().forEach(lookup -> lookup.key().forEach(part -> Port.collect(part, uses)));
        Port.collect(filter, uses);
        columns.forEach(column -> Port.collect(column, uses));
        Port.collect(copies, uses);
        var types = new Int2ObjectOpenHashMap<Type>();
        uses.removeIf(use -> use.type().equals(types.put(use.index(), use.type())));
        return List.copyOf(uses);
    }

    public StoreId storeAt(Port port) {
        return input.storeAt(port.side());
    }

    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof Edge edge
                        && fill == edge.fill
                        && input.equals(edge.input)
                        && filter.equals(edge.filter)
                        && columns.equals(edge.columns)
                        && copies.equals(edge.copies));
    }

    @Override
    public int hashCode() {
        return Objects.hash(input, filter, columns, copies, fill);
    }

    @Override
    public String toString() {
        return "Edge" + List.of(input, filter, columns, copies, fill);
    }
}
