package dev.shunt.engine.row;

import java.util.Objects;

/**
 * Some copies of one row replaced by as many of another. Keeping the two together lets a reader whose columns are the
 * same in both skip the change.
 *
 * <p>A row's position is its place in the order in which its source is scanned. Columns that no reader needs are null.
 */
public final class Change {
    private final byte[] beforeAt;
    private final Object[] before;
    private final byte[] afterAt;
    private final Object[] after;
    private final long count;
    private final long changedColumns;

    /** {@code before} is null in an insert, and {@code after} in a delete. {@code count} is positive. */
    public Change(byte[] beforeAt, Object[] before, byte[] afterAt, Object[] after, long count) {
        this.beforeAt = beforeAt;
        this.before = before;
        this.afterAt = afterAt;
        this.after = after;
        this.count = count;
        this.changedColumns = difference(before, after);
    }

    public static Change at(byte[] position, Object[] before, Object[] after, long count) {
        return new Change(position, before, position, after, count);
    }

    private static long difference(Object[] before, Object[] after) {
        if (before == null || after == null) {
            return before == null && after == null ? ColumnMask.NONE : ColumnMask.ALL;
        }
        long mask = ColumnMask.NONE;
        for (int column = 0; column < before.length; column++) {
            if (!Objects.equals(before[column], after[column])) {
                mask |= ColumnMask.of(column);
            }
        }
        return mask;
    }

    public byte[] beforeAt() {
        return beforeAt;
    }

    public Object[] before() {
        return before;
    }

    public byte[] afterAt() {
        return afterAt;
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
