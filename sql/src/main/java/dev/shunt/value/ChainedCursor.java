package dev.shunt.value;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** The rows of several parts in turn. A part is opened only when its first row is wanted, and closed after its last. */
public final class ChainedCursor<T> implements RowCursor {
    private final Iterator<T> parts;
    private final Function<T, RowCursor> opener;
    private RowCursor current;

    public ChainedCursor(List<T> parts, Function<T, RowCursor> opener) {
        this(parts.iterator(), opener);
    }

    public ChainedCursor(Iterator<T> parts, Function<T, RowCursor> opener) {
        this.parts = parts;
        this.opener = opener;
    }

    @Override
    public Object[] next() {
        while (current != null || parts.hasNext()) {
            if (current == null) {
                current = opener.apply(parts.next());
            }
            Object[] row = current.next();
            if (row != null) {
                return row;
            }
            close();
        }
        return null;
    }

    @Override
    public void close() {
        if (current != null) {
            current.close();
            current = null;
        }
    }
}
