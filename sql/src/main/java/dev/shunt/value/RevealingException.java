package dev.shunt.value;

/** An error of a view whose message may show values of the view's inputs, to which a reader of the view need have no right. */
public final class RevealingException extends SqlException {
    private final String summary;

    /** The summary says what has happened without any such value. */
    public RevealingException(SqlState state, String message, String summary) {
        super(state, message);
        this.summary = summary;
    }

    public SqlException redacted() {
        return new SqlException(state(), summary + ". A user with the role read is told more.");
    }
}
