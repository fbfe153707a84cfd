package dev.shunt.engine.join;

import dev.shunt.algebra.JoinKind;
import dev.shunt.engine.row.Change;
import dev.shunt.expression.Evaluator;

/**
 * Takes each row of the outer side through the rows of the inner side that have its key.
 *
 * @param kind never FULL, which is a left join and then an exchanged anti join
 * @param exchanged whether the outer side is the join's right side
 * @param condition null if equal keys suffice
 * @param width the number of columns in the result
 */
record Pass(JoinKind kind, boolean exchanged, Side left, Side right, Evaluator condition, int width) {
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
        Object[] row = new Object[left.width() + right.width()];
        left.copy(exchanged ? inner : outer, row, 0);
        right.copy(exchanged ? outer : inner, row, left.width());
        return holds(row) ? row : null;
    }

    boolean holds(Object[] pair) {
        return condition == null || condition.test(pair);
    }

    /** Turns the pair of two updates' old rows into that of their new ones, and returns the mask of what differs. */
    long update(Object[] pair, Change outer, Change inner) {
        return left.update(exchanged ? inner : outer, pair, 0)
                | right.update(exchanged ? outer : inner, pair, left.width());
    }

    boolean matches(Object[] outer, Object[] inner) {
        return condition == null ? outer != null && inner != null : pair(outer, inner) != null;
    }

    Object[] alone(Object[] outer) {
        Object[] row = new Object[width];
        if (exchanged) {
            right.copy(outer, row, left.width());
        } else {
            left.copy(outer, row, 0);
        }
        return row;
    }
}
