package dev.shunt.coordinator.term;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;

/** A step was logged, and is void on every voter as applying it threw. Appending it again would not help. */
public final class StepFailedException extends SqlException {
    StepFailedException(String failure) {
        super(SqlState.INTERNAL_ERROR, failure + ", and took no effect. This is a bug in Shunt; please report it");
    }
}
