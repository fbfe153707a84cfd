package dev.shunt.session.bind;

import dev.shunt.value.Supervision;

/** Counts rows that a statement names by a few values each, but that take the whole width of their table. */
public final class WideRows {
    private static final int BYTES_AT_ONCE = 256 << 10;
    private static final int BYTES_PER_COLUMN = 4;

    private final int width;
    private long uncounted;

    public WideRows(int width) {
        this.width = width;
    }

    /** Call it before making each. */
    public void count() {
        uncounted += (long) BYTES_PER_COLUMN * width;
        if (uncounted >= BYTES_AT_ONCE) {
            Supervision.reserve(uncounted);
            uncounted = 0;
        }
    }
}
