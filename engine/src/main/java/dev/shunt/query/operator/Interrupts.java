package dev.shunt.query.operator;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;

/** A query is cancelled by interrupting its thread, so every loop that gives rows looks here before each. */
public final class Interrupts {
    private Interrupts() {}

    /** Leaves the interrupt set, for whoever owns the thread. */
    public static void check() {
        Supervision.nextRow();
        if (Thread.currentThread().isInterrupted()) {
            throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
        }
    }
}
