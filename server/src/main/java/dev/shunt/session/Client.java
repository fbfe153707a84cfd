package dev.shunt.session;

import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/** What a running statement may need from the other end of the connection. */
public interface Client {
    void warn(SqlState state, String message);

    /** Sends what has been given so far. */
    default void flush() {}

    /** Whether it has closed the connection, and so waits for no answer. */
    default boolean hasGone() {
        return false;
    }

    /** Takes memory until the current message has been handled, if that needs no waiting. */
    default boolean tryBorrow(long bytes) {
        return false;
    }

    /** Grows whenever anything is sent to it, or it is given a warning. */
    long timesTold();

    /** Asks for the data of a COPY. */
    InputStream requestCopyData(int columnCount);

    /** The same in the binary format, which is that of parameters. */
    RowCursor requestBinaryRows(List<Type> types);

    /** Forgets a prepared statement, or without a name all of them. */
    void deallocate(Optional<String> name);
}
