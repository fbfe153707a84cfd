package dev.shunt.backup;

import dev.shunt.admin.RestoreTable;
import dev.shunt.algebra.SourceFile;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * A table that is there only while a restore loads rows, and that every batch writes to. The log refuses a transaction
 * that has written to a table which is no longer live. So once this one is dropped, a batch that was given up on cannot
 * commit, however long a frozen node has held it.
 */
record LoadGate(String backupId, Map<String, String> columnLists) {
    private static final int MESSAGE_BYTES = 4 << 20;

    static LoadGate of(Manifest manifest) {
        return new LoadGate(manifest.id(), Jobs.columnLists(manifest.contents().graph()));
    }

    SourceFile definition() {
        return RestoreTable.GATE.definition(backupId, "");
    }

    /** Begins a transaction that can commit only while the gate is there. */
    void pass(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.execute("INSERT INTO %s VALUES (true)".formatted(RestoreTable.GATE.nameFor(backupId)));
        }
    }

    /** Puts rows in COPY's text format into a transaction, which the caller commits. */
    void stage(Connection connection, String table, byte[] text, int start, int end) throws SQLException {
        stage(connection, table, text, start, end, false);
    }

    /** {@code beyondLimits} lifts the limits on new rows and values.  */
    void stage(Connection connection, String table, byte[] text, int start, int end, boolean beyondLimits)
            throws SQLException {
        pass(connection);
        CopyIn copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY %s (%s) FROM STDIN%s"
                        .formatted(Jobs.quote(table), columnLists.get(table), beyondLimits ? " (RESTORE)" : ""));
        // A row may be longer than a message.
        for (int at = start; at < end; at += Math.min(MESSAGE_BYTES, end - at)) {
            copy.writeToCopy(text, at, Math.min(MESSAGE_BYTES, end - at));
        }
        copy.endCopy();
    }
}
