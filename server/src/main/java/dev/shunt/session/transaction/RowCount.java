package dev.shunt.session.transaction;

import java.util.OptionalLong;

/** How many rows a statement has written. A DELETE by key knows only once its transaction has {@linkplain Transaction#countDeletions counted}. */
public final class RowCount {
    private long rows;
    private boolean known = true;

    public void add() {
        rows++;
    }

    /** It stays empty if the counting has failed. */
    public OptionalLong rows() {
        return known ? OptionalLong.of(rows) : OptionalLong.empty();
    }

    void setKnown(boolean isKnown) {
        known = isKnown;
    }
}
