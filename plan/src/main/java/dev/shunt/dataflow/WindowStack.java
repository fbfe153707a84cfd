package dev.shunt.dataflow;

import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.Lists;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Window calls over the rows of one {@link Store.Ranking}, of which each may read the results of those before it. Their results follow
 * the fed columns, and are computed whenever they are read. So a store may gain or lose calls from one dataflow to the next, and keep its rows.
 *
 * <p>The fed rows have a key. While a patch leaves a row with a weight above 1, it is shown once.
 */
public record WindowStack(List<Call> calls) {
    public static final int FEATURE_LEVEL = 6;
    /** From this feature level on, a stack's rows can look up others. */
    public static final int LOOKUP_LEVEL = 7;

    public static final WindowStack EMPTY = new WindowStack(List.of());

    /**
     * Its expressions see the fed columns, and the columns of earlier calls.
     *
     * @param column where the store's rows have its result. It stays the same for as long as the call does, so there may be gaps
     * @param within what its partitions have in common beyond the store's key. Rows that agree in these are neighbours in the store's order
     * @param peerKeys how many of the order's keys say which rows are peers
     * @param function a FIRST or a LAST whose type is not RECORD gives the value itself
     */
    public record Call(int column, List<Expression> within, int peerKeys, WindowCall function) {
        public List<Expression> expressions() {
            return Lists.concatenate(within, List.of(function.argument()));
        }

        public BitSet reads() {
            var columns = new BitSet();
            expressions().forEach(expression -> columns.or(Expressions.columns(expression)));
            return columns;
        }

        /** Whether a frame is unbounded, so that the pages of a large partition hold something for it. */
        public boolean isFolded() {
            return !function.frame().start().isBounded()
                    || !function.frame().end().isBounded();
        }

        public Call at(int otherColumn) {
            return new Call(otherColumn, within, peerKeys, function);
        }

        public Call rewrite(UnaryOperator<Expression> change) {
            return new Call(
                    column,
                    Expressions.each(within, change),
                    peerKeys,
                    function.over(change.apply(function.argument())));
        }
    }

    /** That of the store's rows. */
    public int width(int fedWidth) {
        return calls.stream().mapToInt(call -> call.column + 1).reduce(fedWidth, Math::max);
    }

    /** These columns, and all that the calls among them read, however indirectly. */
    public BitSet behind(BitSet columns) {
        var all = (BitSet) columns.clone();
        for (Call call : calls.reversed()) {
            if (all.get(call.column)) {
                all.or(call.reads());
            }
        }
        return all;
    }

    /** Only the calls that these columns need. */
    public WindowStack giving(BitSet columns) {
        BitSet needed = behind(columns);
        return new WindowStack(
                calls.stream().filter(call -> needed.get(call.column)).toList());
    }

    /** The call that differs from this one at most in its column. */
    public Optional<Call> find(Call wanted) {
        return calls.stream()
                .filter(call -> call.equals(wanted.at(call.column)))
                .findFirst();
    }

    /** With one more call, in the first column that is free. */
    public WindowStack with(Call more, int fedWidth) {
        var taken = new BitSet();
        calls.forEach(call -> taken.set(call.column));
        return new WindowStack(Lists.concatenate(calls, List.of(more.at(taken.nextClearBit(fedWidth)))));
    }
}
