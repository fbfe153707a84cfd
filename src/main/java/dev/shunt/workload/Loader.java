package dev.shunt.workload;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** Loads a workload's first rows by COPY. */
public final class Loader {
    private static final int ROWS_PER_COPY = 50_000;

    private Loader() {}

    public static void load(Connection connection, TableData table) throws SQLException, IOException {
        for (long first = 1; first <= table.rows(); first += ROWS_PER_COPY) {
            var lines = new StringBuilder();
            for (long key = first; key <= Math.min(table.rows(), first + ROWS_PER_COPY - 1); key++) {
                lines.append(table.row(key, 0).stream()
                        .map(value -> Objects.requireNonNullElse(value, "\\N"))
                        .collect(Collectors.joining("\t", "", "\n")));
            }
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + table.name() + " FROM STDIN", new StringReader(lines.toString()));
        }
    }
}
