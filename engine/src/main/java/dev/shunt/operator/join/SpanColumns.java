package dev.shunt.operator.join;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.Optional;

/**
 * Where the sides of a join on a range have their {@link Spans}. Such a join's condition requires two spans to meet, and each side's store
 * has its span as the next column of its key. So only a few of a key's rows need be read and tried. The result is that of any other join.
 *
 * @param left the column among the left side's rows, as a {@link JoinSide} gives them
 */
public record SpanColumns(int left, int right) {
    /** Stands for NULL, which meets nothing and is sorted last. */
    static final long NONE = Long.MAX_VALUE;

    /** Empty for any other join. */
    public static Optional<SpanColumns> of(Source.Joined join, Store leftStore, Store rightStore) {
        int leftWidth = join.left().columns().size();
        for (Expression conjunct : Expressions.conjuncts(join.condition())) {
            if (conjunct instanceof Expression.Call call
                    && call.function() == Function.SPANS_MEET
                    && call.argument(0) instanceof Expression.Column one
                    && call.argument(1) instanceof Expression.Column other) {
                int left = Math.min(one.index(), other.index());
                int right = Math.max(one.index(), other.index()) - leftWidth;
                if (left < leftWidth
                        && right >= 0
                        && isNextKey(join.left().columns().get(left), leftStore, join.keyWidth())
                        && isNextKey(join.right().columns().get(right), rightStore, join.keyWidth())) {
                    return Optional.of(new SpanColumns(join.keyWidth() + left, join.keyWidth() + right));
                }
            }
        }
        return Optional.empty();
    }

    private static boolean isNextKey(Expression value, Store store, int keyWidth) {
        return store instanceof Store.Index index
                && index.keyWidth() > keyWidth
                && value instanceof Expression.Column column
                && column.index() == keyWidth;
    }

    static long[] read(Vector column, int size) {
        Vector.Longs longs = Vectors.longsOf(column);
        if (longs != null && longs.nulls() == null) {
            return longs.values();
        }
        var spans = new long[size];
        Arrays.setAll(
                spans, row -> column.isNull(row) ? NONE : longs == null ? (Long) column.get(row) : longs.values()[row]);
        return spans;
    }
}
