package dev.shunt.pgwire.message;

import dev.shunt.value.SqlState;

/** An error after which the connection cannot go on. It is no SqlException, so that no statement recovers from it. */
public final class FatalException extends RuntimeException {
    private final SqlState state;

    public FatalException(SqlState state, String message) {
        super(message, null, false, false);
        this.state = state;
    }

    public SqlState state() {
        return state;
    }
}
