package dev.shunt.value;

/** An error meant for the user. It has no stack trace, as failing rows can raise millions. */
public class SqlException extends RuntimeException {
    private final SqlState state;

    public SqlException(SqlState state, String message) {
        super(message, null, false, false);
        this.state = state;
    }

    public SqlState state() {
        return state;
    }
}
