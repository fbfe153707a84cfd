package dev.shunt.session.transaction;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;

/**
 * Lets another thread, or a time limit, stop a statement at its next row. The statement's thread is not interrupted,
 * as that would close its socket, or leave the outcome of a commit unknown.
 */
public final class Cancellation {
    private volatile boolean requested;
    private volatile boolean timed;
    private volatile long deadlineNanos;

    /** Forgets earlier requests. A limit of zero is no limit. */
    public void restart(Duration limit) {
        requested = false;
        timed = !limit.isZero();
        if (timed) {
            deadlineNanos = System.nanoTime() + limit.toNanos();
        }
    }

    public void request() {
        requested = true;
    }

    public void check() {
        if (requested) {
            throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
        } else if (timed && System.nanoTime() - deadlineNanos > 0) {
            throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
        }
    }
}
