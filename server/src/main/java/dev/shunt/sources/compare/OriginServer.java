package dev.shunt.sources.compare;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.postgres.Connections;
import dev.shunt.sources.sink.Halt;
import dev.shunt.value.Type;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** A read-only connection to a connector's origin. Each query is a short transaction of its own. */
abstract sealed class OriginServer implements AutoCloseable permits PostgresOrigin, MySqlOrigin {
    static final int TIMEOUT_SECONDS = 30;
    private static final Duration IDLE = Duration.ofMillis(200);
    /** So many rows are in the heap at once, and each may be large. */
    private static final int FETCHED_ROWS = 16;
    /** The SQLSTATEs of a lock that was not had in time, and of a table or column that has just been renamed or dropped. */
    private static final Set<String> OF_CONCURRENT_DDL = Set.of("55P03", "42P01", "42703", "42S02", "42S22");

    private static final int MYSQL_LOCK_TIMEOUT = 1205;
    private static final int MYSQL_TABLE_CHANGED = 1412;

    /** @param keyRank orders the columns of the table's key as its index does */
    record Column(String schema, String table, String name, String type, int keyRank) {}

    private final SourceSpec.Login login;
    /** Null until the first query. */
    private Connection connection;

    private long usedAt;
    private Sight lastSight = Sight.COMMITTED;

    OriginServer(SourceSpec.Login login) {
        this.login = login;
    }

    static OriginServer open(SourceSpec.Login login) {
        return login.namesPostgres() ? new PostgresOrigin(login) : new MySqlOrigin(login);
    }

    static boolean isOfConcurrentDdl(SQLException trouble) {
        return OF_CONCURRENT_DDL.contains(String.valueOf(trouble.getSQLState()))
                || trouble.getErrorCode() == MYSQL_LOCK_TIMEOUT
                || trouble.getErrorCode() == MYSQL_TABLE_CHANGED;
    }

    static Halt haltFor(SourceSpec.Login login, SQLException trouble) {
        String why = "its origin %s: %s".formatted(login.url(), trouble.getMessage());
        boolean mayPass = Connections.mayPass(trouble) || MySqlOrigin.PASSING_ERRORS.contains(trouble.getErrorCode());
        return mayPass ? Halt.retrying(why) : Halt.stopped(why);
    }

    abstract Connection connect(SourceSpec.Login login) throws SQLException;

    /** Says what to change, if the server's settings would lose changes. */
    abstract Optional<String> lossySetting() throws SQLException;

    /** Says how the connector may change this column's values. It is then followed only if those can be compared. */
    abstract Optional<String> objectionTo(Column column);

    /** Whether this type would round a value one way if it came from a snapshot, and another if from the log. */
    boolean roundsUnevenly(Column column, Type here) {
        return false;
    }

    /** Fails if the user lacks a privilege that would be missed only later. */
    abstract void requirePrivileges() throws SQLException;

    abstract LogEnd endOfLog() throws SQLException;

    /** Gives each {@link Column}, for the tables whose {@code SCHEMA.TABLE} is {@code LIKE} its parameter. */
    abstract String columnsQuery();

    /** Gives the names in the primary key of the table whose schema and name are its parameters. */
    abstract String primaryKeyQuery();

    /** Empty if no such text is known. {@code here} is the family of the column here. */
    abstract Optional<Form> formOf(String type, Type.Kind here, BytesAs bytes);

    abstract String quote(String identifier);

    /** Whether a change can land before queries see it. */
    abstract boolean sendsBeforeCommitting();

    /** The condition that a key is greater than these values, in the form for which the server uses its index. */
    abstract Condition after(List<String> quotedKey, List<String> parameters, List<String> values);

    record Condition(String sql, List<String> parameters) {}

    /** An underscore in a topic's name may stand for any character, as it does for {@code LIKE}. */
    final List<Column> columnsOfTablesLike(String name) throws SQLException {
        var columns = new ArrayList<Column>();
        query(
                columnsQuery(),
                List.of(name),
                row -> columns.add(
                        new Column(row[0], row[1], row[2], row[3], row[4] == null ? 0 : Integer.parseInt(row[4]))));
        return columns;
    }

    final List<String[]> query(String sql) throws SQLException {
        var rows = new ArrayList<String[]>();
        query(sql, List.of(), rows::add);
        return rows;
    }

    /** The rows come as text, with null for NULL. */
    final void query(String sql, List<String> parameters, Consumer<String[]> taker) throws SQLException {
        query(Sight.COMMITTED, sql, parameters, taker);
    }

    final void query(Sight sight, String sql, List<String> parameters, Consumer<String[]> taker) throws SQLException {
        connectIfNeeded();
        if (sendsBeforeCommitting() && sight != lastSight) {
            lastSight = sight;
            connection.setTransactionIsolation(
                    sight == Sight.COMMITTED
                            ? Connection.TRANSACTION_READ_COMMITTED
                            : Connection.TRANSACTION_READ_UNCOMMITTED);
        }
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setFetchSize(FETCHED_ROWS);
            for (int at = 0; at < parameters.size(); at++) {
                statement.setString(at + 1, parameters.get(at));
            }
            try (ResultSet result = statement.executeQuery()) {
                while (result.next()) {
                    taker.accept(Connections.texts(result));
                }
            }
        } finally {
            usedAt = System.nanoTime();
            if (!connection.isClosed()) {
                connection.rollback();
            }
        }
    }

    /** The server or a proxy may drop a connection that is idle during a long copy, which must not begin again for that. */
    private void connectIfNeeded() throws SQLException {
        if (Thread.currentThread().isInterrupted()) {
            throw Halt.restarting("its run has ended");
        } else if (connection == null
                || (System.nanoTime() - usedAt > IDLE.toNanos() && !connection.isValid(TIMEOUT_SECONDS))) {
            close();
            connection = connect(login);
            connection.setAutoCommit(false);
            lastSight = Sight.COMMITTED;
        }
    }

    @Override
    public final void close() {
        try {
            if (connection != null) {
                connection.close();
            }
        } catch (SQLException _) {
            // It was lost already.
        }
    }
}
