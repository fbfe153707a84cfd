package dev.shunt.engine.row;

import dev.shunt.expression.SharedCalls;
import java.math.BigDecimal;
import java.util.Objects;

/**
 * Some copies of one row replaced by as many of another. Keeping the two together lets a reader whose columns are the
 * same in both skip the change.
 *
 * <p>Columns that no reader needs are null.
 */
public final class Change {
    private final byte[] position;
    private final Object[] before;
    private final Object[] after;
    private final long count;
    private final long changedColumns;
    private SharedCalls widenedFor;
    private Change widened;

    /** {@code before} is null in an insert, and {@code after} in a delete. {@code count} is positive. */
    public Change(byte[] position, Object[] before, Object[] after, long count) {
        this(position, before, after, count, difference(before, after));
    }

    /** For a caller that knows a {@link ColumnMask} of all the columns that differ. */
    public Change(byte[] position, Object[] before, Object[] after, long count, long changedColumns) {
        this.position = position;
        this.before = before;
        this.after = after;
        this.count = count;
        this.changedColumns = changedColumns;
    }

    /** A row that stays as it is. */
    public static Change none(Object[] row, long count) {
        return new Change(null, row, row, count, ColumnMask.NONE);
    }

    /** The same change with room for its inputs' shared calls. All the inputs of its source get the same one. */
    public Change widened(SharedCalls shared) {
        if (shared.isEmpty()) {
            return this;
        }
        if (widenedFor != shared) {
            Object[] wide = shared.widen(before);
            widened = new Change(position, wide, shared.widen(after, wide, changedColumns), count, changedColumns);
            widenedFor = shared;
        }
        return widened;
    }

    public void forgetSharedValues() {
        widenedFor = null;
        widened = null;
    }

    /** The next input computes them again, which is better than to hold them for a whole batch. */
    public void forgetLongSharedValues() {
        if (widened != null && (SharedCalls.hasLongValue(widened.before) || SharedCalls.hasLongValue(widened.after))) {
            forgetSharedValues();
        }
    }

    private static long difference(Object[] before, Object[] after) {
        if (before == null || after == null) {
            return before == null && after == null ? ColumnMask.NONE : ColumnMask.ALL;
        }
        long mask = ColumnMask.NONE;
        // One may go on beyond the columns that are needed.
        int width = Math.min(before.length, after.length);
        for (int column = 0; column < width; column++) {
            if (!same(before[column], after[column])) {
                mask |= ColumnMask.of(column);
            }
        }
        return mask;
    }

    /** {@link Objects#equals}, with no virtual call for the classes that mostly change. */
    @SuppressWarnings("BigDecimalEquals") // 1.0 and 1.00 are shown differently, so that is a change.
    public static boolean same(Object first, Object second) {
        if (first == second) {
            return true;
        }
        if (first instanceof Long integer) {
            return integer.equals(second);
        }
        return first instanceof BigDecimal numeric ? numeric.equals(second) : Objects.equals(first, second);
    }

    public Object[] before() {
        return before;
    }

    /** The new row's position in its store, or in a delete the old one's. It is null in the changes of a join. */
    public byte[] position() {
        return position;
    }

    public Object[] after() {
        return after;
    }

    public long count() {
        return count;
    }

    public boolean isEmpty() {
        return changedColumns == ColumnMask.NONE;
    }

    /** Whether a reader of the columns in this {@link ColumnMask} can tell that anything happened. */
    public boolean affects(long mask) {
        return (changedColumns & mask) != 0;
    }
}
