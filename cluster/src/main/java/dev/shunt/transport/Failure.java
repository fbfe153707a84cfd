package dev.shunt.transport;

import dev.shunt.storage.DiskShortage;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** A handler's exception on its way to the caller. */
record Failure(Optional<SqlState> state, Optional<DiskShortage> diskShortage, String message) {
    static Failure of(Throwable error) {
        return switch (error) {
            case CompletionException wrapper when wrapper.getCause() != null -> of(wrapper.getCause());
            case SqlException sql -> new Failure(Optional.of(sql.state()), Optional.empty(), sql.getMessage());
            case TransportException transport ->
                new Failure(Optional.empty(), transport.diskShortage(), transport.getMessage());
            default -> new Failure(Optional.empty(), DiskShortage.of(error), error.toString());
        };
    }

    RuntimeException toException() {
        return state.isPresent()
                ? new SqlException(state.get(), message)
                : new TransportException(message, diskShortage);
    }
}
