package dev.shunt.bench.peer;

import dev.shunt.workload.ConnectionSource;
import dev.shunt.workload.Loader;
import java.sql.SQLException;

/** An empty space in another database, which is gone after closing. */
public sealed interface PeerDatabase extends ConnectionSource, Loader.Copier, AutoCloseable
        permits PostgresPeer, DuckDbPeer {
    String name();

    /** How many times each walk is run. The median counts. */
    int repeats();

    /** Its fastest form of a CREATE TABLE statement. */
    String createTable(String statement);

    /** Computes a view into a table, in place of any earlier one. {@code rest} is the statement from the name on. */
    String recompute(String view, String rest);

    @Override
    void close() throws SQLException;
}
