package dev.shunt.session;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;

/** A migration has changed the columns of a prepared statement. Drivers know this case, and prepare it again. */
public final class ResultChangedException extends SqlException {
    ResultChangedException() {
        super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    }
}
