package dev.shunt.engine.join;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Evaluator;
import java.util.Arrays;

/**
 * Takes each row of the outer side through the rows of the inner side that have its key.
 *
 * @param kind never FULL, which is a left join and then an exchanged anti join
 * @param exchanged whether the outer side is the join's right side
 * @param condition null if equal keys suffice
 * @param width the number of columns in the result
 */
record Pass(JoinKind kind, boolean exchanged, Evaluator condition, int width) {
    boolean givesPairs() {
        return kind.keepsRightColumns();
    }

    /** Whether the outer row appears without a partner's columns. */
    boolean givesAlone(boolean matched) {
        return kind != JoinKind.INNER && matched == (kind == JoinKind.SEMI);
    }

    /** The two as one row if both are present and they match, and otherwise null. */
    Object[] pair(Object[] outer, Object[] inner) {
        if (outer == null || inner == null) {
            return null;
        }
        Object[] left = exchanged ? inner : outer;
        Object[] right = exchanged ? outer : inner;
        Object[] row = new Object[left.length + right.length];
        System.arraycopy(left, 0, row, 0, left.length);
        System.arraycopy(right, 0, row, left.length, right.length);
        return condition == null || condition.test(row) ? row : null;
    }

    boolean matches(Object[] outer, Object[] inner) {
        return condition == null ? outer != null && inner != null : pair(outer, inner) != null;
    }

    Object[] alone(Object[] outer) {
        if (!exchanged) {
            return outer.length == width ? outer : Arrays.copyOf(outer, width);
        }
        Object[] row = new Object[width];
        System.arraycopy(outer, 0, row, width - outer.length, outer.length);
        return row;
    }
}
