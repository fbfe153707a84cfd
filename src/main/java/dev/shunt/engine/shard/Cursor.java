package dev.shunt.engine.shard;

import dev.shunt.engine.row.Keys;
import java.util.Arrays;

/**
 * How far a fill has come on one shard. The rows behind it have been fed, so their changes must be fed too. The others
 * will be fed as they stand when the scan gets there, so their changes must not.
 */
final class Cursor implements Comparable<Cursor> {
    static final Cursor START = new Cursor(Keys.EMPTY);
    static final Cursor END = new Cursor(null);

    /** The least position that is not yet scanned, or null if there is none. */
    private final byte[] next;

    private Cursor(byte[] next) {
        this.next = next;
    }

    /** At a position, or at the end if that is null. */
    static Cursor at(byte[] next) {
        return next == null ? END : new Cursor(next);
    }

    byte[] next() {
        return next;
    }

    boolean started() {
        return next == null || next.length > 0;
    }

    boolean finished() {
        return next == null;
    }

    boolean passed(byte[] position) {
        return next == null || Arrays.compareUnsigned(position, next) < 0;
    }

    @Override
    public int compareTo(Cursor other) {
        return finished() || other.finished()
                ? Boolean.compare(finished(), other.finished())
                : Arrays.compareUnsigned(next, other.next);
    }
}
