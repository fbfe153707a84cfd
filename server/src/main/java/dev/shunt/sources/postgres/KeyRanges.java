package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.Halt;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Reads a table's present rows by their keys, each time in a short transaction of its own. */
final class KeyRanges implements AutoCloseable {
    private static final String COLUMNS =
            "SELECT attname, attnum FROM pg_attribute WHERE attrelid = ?::oid AND attrelid = to_regclass(?)";

    private final Origin origin;
    private final Connection connection;
    /** In the order of the server's index. */
    private final List<String> key;

    private final String keyList;

    KeyRanges(Server server, Origin origin, long maxRecordBytes) throws SQLException {
        this.origin = origin;
        List<String> identity = Origin.identity(server, Long.toString(origin.oid()));
        key = origin.coverage()
                .asIndexed(origin.key())
                .filter(_ -> !Set.copyOf(identity).equals(origin.key()))
                .orElse(identity);
        keyList = key.stream().map(Connections::quote).collect(Collectors.joining(", "));
        connection = server.connectToCopy();
        MessageLimit.impose(connection, maxRecordBytes);
        connection.setAutoCommit(false);
    }

    /** For a caller that somebody waits for. */
    void giveUpOnSilence() throws SQLException {
        connection.setNetworkTimeout(Runnable::run, 1000 * Server.QUICK_SECONDS);
    }

    /** @param columns the tuple's */
    List<String> keyOf(Tuple row, List<String> columns) {
        return key.stream().map(column -> row.text(columns.indexOf(column))).toList();
    }

    Optional<Tuple> find(List<String> wanted) throws SQLException {
        var found = new ArrayList<Tuple>();
        read(comparison("=", wanted), found::add);
        return found.stream().findFirst();
    }

    /** Gives so many rows after that key, if any, in their order. False if the table is locked, as the stream must not wait for that. */
    boolean scan(List<String> after, int rows, Consumer<Tuple> taker) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET LOCAL lock_timeout = 100");
            read((after.isEmpty() ? "" : comparison(">", after)) + " ORDER BY " + keyList + " LIMIT " + rows, taker);
            return true;
        } catch (SQLException e) {
            if (!"55P03".equals(e.getSQLState())) {
                throw e;
            }
            connection.rollback();
            return false;
        }
    }

    private String comparison(String operator, List<String> values) throws SQLException {
        var literals = new ArrayList<String>();
        for (String value : values) {
            literals.add("'" + connection.unwrap(PGConnection.class).escapeLiteral(value) + "'");
        }
        return " AND (%s) %s (%s)".formatted(keyList, operator, String.join(", ", literals));
    }

    private void read(String rest, Consumer<Tuple> taker) throws SQLException {
        CopyOut lines = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (" + origin.select() + rest + ") TO STDOUT");
        for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
            taker.accept(Tuple.ofCopyLine(line, origin.columns().size()));
        }
        // The transaction still holds its lock, so the names stand for what they did in the query.
        Map<String, Integer> numbers =
                Server.query(connection, COLUMNS, Long.toString(origin.oid()), Origin.tableIn(origin.name())).stream()
                        .collect(Collectors.toMap(column -> column[0], column -> Integer.valueOf(column[1])));
        connection.commit();
        if (!origin.columns().stream()
                .allMatch(column -> origin.coverage().columns().get(column).equals(numbers.get(column)))) {
            throw Halt.restarting(origin.name() + " was altered while it was read");
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
