package dev.shunt.transport;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** A handler's exception on its way to the caller. */
record Failure(Optional<SqlState> state, String message) {
    static Failure of(Throwable error) {
        return switch (error) {
            case CompletionException wrapper when wrapper.getCause() != null -> of(wrapper.getCause());
            case SqlException sql -> new Failure(Optional.of(sql.state()), sql.getMessage());
            case TransportException transport -> new Failure(Optional.empty(), transport.getMessage());
            default -> new Failure(Optional.empty(), error.toString());
        };
    }

    RuntimeException toException() {
        return state.isPresent() ? new SqlException(state.get(), message) : new TransportException(message);
    }
}
