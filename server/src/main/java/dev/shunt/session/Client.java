package dev.shunt.session;

import dev.shunt.value.SqlState;
import java.io.InputStream;
import java.util.Optional;

/** What a running statement may need from the other end of the connection. */
public interface Client {
    void warn(SqlState state, String message);

    /** Asks for the data of a COPY. */
    InputStream requestCopyData(int columnCount);

    /** Forgets a prepared statement, or without a name all of them. */
    void deallocate(Optional<String> name);
}
