package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceApi;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.session.FakeDatabase;
import dev.shunt.testing.Postgres;
import dev.shunt.value.RowCursor;
import dev.shunt.value.ValueText;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** A database on a real PostgreSQL server, and the real sources, which follow it into tables in memory. */
final class FollowedServer implements AutoCloseable {
    static final String OWN_SLOTS = " FROM pg_replication_slots WHERE database = current_database()";

    final FakeDatabase database;
    final Sources sources;
    private final String jdbcUrl;
    private Connection connection;

    FollowedServer(String here, String there) throws SQLException {
        this(Postgres.shared(), here, there);
    }

    FollowedServer(Postgres server, String here, String there) throws SQLException {
        database = new FakeDatabase(here);
        sources = new Sources(database, database::sourceOffsets, database::recentCatalog, List::of);
        jdbcUrl = server.freshUrl();
        connection = connect();
        execute(there);
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(jdbcUrl);
    }

    /** After the server has restarted. */
    void reconnect() throws SQLException {
        connection.close();
        connection = connect();
    }

    SourceSpec spec(Map<String, String> tables) {
        var server = new SourceSpec.Postgres(
                jdbcUrl.substring("jdbc:".length(), jdbcUrl.indexOf('?')),
                "postgres",
                "shunt",
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
        return new SourceSpec(
                tables,
                Optional.of("rejects").filter(database.recentCatalog().tables()::containsKey),
                Optional.of(server),
                Optional.empty());
    }

    void declare(Map<String, SourceSpec> declared) {
        sources.declare(new SourceApi.DeclareSources(declared, false));
        sources.review();
    }

    void declare(String... tables) {
        declare(Map.of("source", spec(Arrays.stream(tables).collect(Collectors.toMap(name -> name, name -> name)))));
    }

    /** Follows t. */
    void declare(Map<String, List<String>> mapped, List<String> local) {
        SourceSpec plain = spec(Map.of("t", "t"));
        declare(Map.of(
                "source",
                new SourceSpec(
                        plain.tables(),
                        plain.rejects(),
                        plain.postgres(),
                        plain.kafka(),
                        Optional.of(Map.of("t", mapped)),
                        Optional.of(Map.of("t", local)))));
    }

    void follow(String... tables) {
        declare(tables);
        await(State.STREAMING, "");
    }

    /** An outage, until the source is declared again. */
    void pause() {
        declare(Map.of());
        eventually(() -> assertThat(query("SELECT active" + OWN_SLOTS)).containsExactly("f"));
    }

    /** That of the one named source, if there are several. */
    SourceStatus status() {
        return sources.status(database.recentCatalog(), Dataflow.EMPTY, Duration.ZERO).stream()
                .max(Comparator.comparing(status -> status.name().equals("source")))
                .orElseThrow();
    }

    void await(State state, String detail) {
        eventually(() -> {
            database.flushedSnapshot().close();
            assertThat(status())
                    .matches(now -> now.state() == state && now.detail().contains(detail), state + " " + detail);
        });
    }

    /** Waits until the source has passed all that the server has done. */
    void catchUp() {
        execute("SELECT pg_logical_emit_message(true, 'end', '')");
        String end = query("SELECT pg_current_wal_insert_lsn()").getFirst();
        eventually(() -> assertThat(query("SELECT confirmed_flush_lsn >= '" + end + "'" + OWN_SLOTS))
                .as("%s", status())
                .containsExactly("t"));
    }

    void awaitSame(String table) {
        eventually(() -> assertThat(rows(table)).as("%s", status()).isEqualTo(query("TABLE " + table)));
    }

    /** Each is its values, joined by spaces. This publishes them. */
    List<String> rows(String table) {
        var rows = new ArrayList<String>();
        try (Snapshot snapshot = database.flushedSnapshot();
                RowCursor cursor = snapshot.scan(
                        snapshot.catalog().relations().get(table).flows().getFirst(), List.of())) {
            for (Object[] row = cursor.next(); row != null; row = cursor.next()) {
                rows.add(Arrays.stream(row).map(ValueText::format).collect(Collectors.joining(" ")));
            }
        }
        return rows.stream().sorted().toList();
    }

    List<String> query(String sql) {
        try {
            return Postgres.query(connection, sql).stream()
                    .map(row -> String.join(" ", row))
                    .sorted()
                    .toList();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Each is a transaction. */
    void execute(String... transactions) {
        try {
            for (String sql : transactions) {
                Postgres.execute(connection, sql);
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The server has few slots. */
    @Override
    public void close() throws SQLException {
        database.beforeCommit(() -> {});
        sources.stop();
        eventually(() -> {
            query("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity"
                    + " WHERE datname = current_database() AND application_name = 'shunt'");
            query("SELECT CASE WHEN NOT active THEN pg_drop_replication_slot(slot_name) END" + OWN_SLOTS);
            assertThat(query("SELECT slot_name" + OWN_SLOTS)).isEmpty();
        });
        connection.close();
    }
}
