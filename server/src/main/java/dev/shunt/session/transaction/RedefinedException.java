package dev.shunt.session.transaction;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;

/** A transaction has checked rows against a definition that is no longer live. */
public final class RedefinedException extends SqlException {
    RedefinedException() {
        super(
                SqlState.SERIALIZATION_FAILURE,
                "a table was redefined while the transaction was writing to it; run it again");
    }
}
