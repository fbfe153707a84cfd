package dev.shunt.planner.wiring;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * A column as an edge names it, packed into the index of an {@link Expression.Column}.
 *
 * @param side {@link #LEFT}, which is also the side of a scan, or {@link #RIGHT}, or the number of a lookup
 * @param column its position in the store, except that an accumulator's is the key's width plus its id
 */
public record Port(int side, int column) {
    public static final int LEFT = 0;
    public static final int RIGHT = 1;

    /** The column that nothing feeds: a ranking's rank, or in an outer join or a lookup, TRUE where this side has a row. */
    public static final int EXTRA = -1;

    private static final int SIDE_BITS = 8;

    public Port {
        if (side >> SIDE_BITS != 0 || (column + 1) >> (Integer.SIZE - 1 - SIDE_BITS) != 0) {
            throw new IllegalArgumentException("No port can name column %d of side %d".formatted(column, side));
        }
    }

    public static Port at(int index) {
        return new Port(index & ((1 << SIDE_BITS) - 1), (index >> SIDE_BITS) - 1);
    }

    /** TRUE where the side has a row, and otherwise NULL. */
    public static Expression presence(int side) {
        return new Port(side, EXTRA).read(Type.BOOLEAN);
    }

    /** The expression with all its columns taken from one side. */
    public static Expression onSide(Expression expression, int side) {
        return move(expression, port -> new Port(side, port.column));
    }

    /** Whether the expression is NULL where all its columns are. */
    public static boolean isNullWithoutRow(Expression column) {
        if (!(column instanceof Expression.Call call)) {
            return column instanceof Expression.Column
                    || (column instanceof Expression.Constant constant && constant.value() == null);
        }
        if (call.function() == Function.COALESCE) {
            return call.arguments().stream().allMatch(Port::isNullWithoutRow);
        }
        return call.function() == Function.CASE
                ? call.arguments().size() == 3
                        && isNullWithoutRow(call.argument(1))
                        && isNullWithoutRow(call.argument(2))
                : call.function().propagatesNull() && call.arguments().stream().anyMatch(Port::isNullWithoutRow);
    }

    public int index() {
        return (column + 1) << SIDE_BITS | side;
    }

    public Expression read(Type type) {
        return new Expression.Column(index(), type);
    }

    public static Expression move(Expression expression, UnaryOperator<Port> move) {
        return Expressions.remap(expression, index -> move.apply(at(index)).index());
    }

    /** The expression over a join whose sides are exchanged. */
    public static Expression mirror(Expression expression) {
        return move(expression, port -> new Port(LEFT + RIGHT - port.side, port.column));
    }

    public static boolean reads(Expression expression, int side) {
        return within(expression).stream().anyMatch(port -> port.side == side);
    }

    /** The expression with others in place of one side's columns. */
    public static Expression substitute(Expression expression, int side, BiFunction<Port, Type, Expression> columns) {
        return Expressions.replaceLeaves(
                expression,
                leaf -> leaf instanceof Expression.Column(int index, Type type) && at(index).side == side
                        ? columns.apply(at(index), type)
                        : leaf);
    }

    /** The expression where one side of an outer join is known to have a row, or to have none. */
    public static Expression settle(Expression expression, int side, boolean present) {
        return substitute(
                expression,
                side,
                (port, type) -> !present
                        ? new Expression.Constant(null, type)
                        : port.column == EXTRA ? Expression.TRUE : port.read(type));
    }

    public static List<Port> within(Expression expression) {
        var reads = new ArrayList<Expression.Column>();
        collect(expression, reads);
        return reads.stream().map(read -> at(read.index())).toList();
    }

    static void collect(Expression expression, List<Expression.Column> reads) {
        if (expression instanceof Expression.Column read) {
            reads.add(read);
        } else if (expression instanceof Expression.Call call) {
            List<Expression> arguments = call.arguments();
            for (int i = 0; i < arguments.size(); i++) {
                collect(arguments.get(i), reads);
            }
        }
    }
}
