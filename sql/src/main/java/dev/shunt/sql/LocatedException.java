package dev.shunt.sql;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;

/** An error at a known place in a statement's text. */
public final class LocatedException extends SqlException {
    private final int position;

    public LocatedException(SqlState state, String message, int position) {
        super(state, message);
        this.position = position;
    }

    /** Counts characters from 1, as the wire protocol does. */
    public int position() {
        return position;
    }
}
