package dev.shunt.planner.wiring;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A column as a wire names it, packed into the index of an {@link Expression.Column}.
 *
 * @param side {@link #LEFT}, which is also the side of a scan, or {@link #RIGHT}
 * @param column its position in the store, except that an accumulator's is the key's width plus its id
 */
public record Port(int side, int column) {
    public static final int LEFT = 0;
    public static final int RIGHT = 1;

    /** The column that nothing feeds: a ranking's rank, or in an outer join, TRUE where this side has a row. */
    public static final int EXTRA = -1;

    public static Port at(int index) {
        return new Port(index & 1, (index >> 1) - 1);
    }

    public int index() {
        return (column + 1) << 1 | side;
    }

    public Expression read(Type type) {
        return new Expression.Column(index(), type);
    }

    public static Expression move(Expression expression, UnaryOperator<Port> move) {
        return Expressions.remap(expression, index -> move.apply(at(index)).index());
    }

    static List<Port> within(Expression expression) {
        var reads = new ArrayList<Expression.Column>();
        collect(expression, reads);
        return reads.stream().map(read -> at(read.index())).toList();
    }

    static void collect(Expression expression, List<Expression.Column> reads) {
        if (expression instanceof Expression.Column read) {
            reads.add(read);
        } else if (expression instanceof Expression.Call call) {
            call.arguments().forEach(argument -> collect(argument, reads));
        }
    }
}
