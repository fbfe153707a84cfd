package dev.shunt.engine.shard;

import dev.shunt.engine.row.Keys;
import java.util.Arrays;

/**
 * How far a fill has come on one shard. The rows behind it have been fed, so their changes must be fed too. The others
 * will be fed as they stand when the scan gets there, so their changes must not.
 */
final class FillCursor implements Comparable<FillCursor> {
    static final FillCursor START = new FillCursor(Keys.EMPTY);
    static final FillCursor END = new FillCursor(null);

    /** The least position that is not yet scanned, or null if there is none. */
    private final byte[] next;

    private FillCursor(byte[] next) {
        this.next = next;
    }

    /** At a position, or at the end if that is null. */
    static FillCursor at(byte[] next) {
        return next == null ? END : new FillCursor(next);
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
    public int compareTo(FillCursor other) {
        return finished() || other.finished()
                ? Boolean.compare(finished(), other.finished())
                : Arrays.compareUnsigned(next, other.next);
    }
}
