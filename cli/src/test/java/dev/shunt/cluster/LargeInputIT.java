package dev.shunt.cluster;

import static dev.shunt.testing.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Clients of the smallest node send more than its heap holds, each within the limits of one connection. */
class LargeInputIT {
    enum Input {
        COMPUTED_CONSTANTS(2),
        PADDED_CONSTANTS(2),
        PREPARED_LONG_NUMBERS(2),
        PREPARED_WRITES(45),
        UNNAMED_WRITES(200),
        STRAY_QUOTES(30);

        private final int connections;

        Input(int connections) {
            this.connections = connections;
        }
    }

    /** They stay open, as in a pool, until all have sent their input. */
    private final List<Connection> open = Collections.synchronizedList(new ArrayList<>());

    private LocalCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = LocalCluster.start(folder, 1, "--shards", "2", "--memory", "640m");
        cluster.apply("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT);");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void eachIsAnsweredOrRefusedAndTheNodeLives(Input input) throws SQLException {
        assertSurvives(List.of(input));
    }

    @Test
    void soAreAllAtOnce() throws SQLException {
        assertSurvives(List.of(Input.values()));
    }

    @Test
    void aPoolsOrdinaryBatchesAreNotRefused() throws SQLException {
        int rows = 15_000;
        for (int count = 0; count < 25; count++) {
            open.add(cluster.connect(0));
            PreparedStatement batch = prepared(open.getLast(), "INSERT INTO notes VALUES " + list(rows, "(?,?)"));
            for (int row = 0; row < rows; row++) {
                batch.setInt(2 * row + 1, row);
                batch.setString(2 * row + 2, "a");
            }
            assertThat(List.of(batch.executeUpdate(), batch.executeUpdate())).containsOnly(rows);
        }
    }

    private void assertSurvives(List<Input> inputs) throws SQLException {
        var outcomes = new ArrayList<CompletableFuture<String>>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Input input : inputs) {
                for (int count = 0; count < input.connections; count++) {
                    outcomes.add(CompletableFuture.supplyAsync(
                            () -> outcome(connection -> send(input, connection)), threads));
                }
            }
        }
        assertThat(outcomes).map(CompletableFuture::join).isSubsetOf("ok", "53200", "54000", "22P04");
        assertThat(outcome(connection -> Postgres.execute(connection, "INSERT INTO notes VALUES (1, 'small')")))
                .isEqualTo("ok");
        for (Connection connection : open) {
            connection.close();
        }
        eventually(() -> assertThat(outcome(connection -> {
                    prepareWrites(connection, 5);
                    connection.close();
                }))
                .as("the memory is free again")
                .isEqualTo("ok"));
    }

    private static void send(Input input, Connection connection) throws SQLException {
        switch (input) {
            case COMPUTED_CONSTANTS ->
                Postgres.execute(
                        connection,
                        "SELECT count(*) FROM generate_series(1, 3) g WHERE g::text IN (%s)"
                                .formatted(list(7_000, "rpad('%d',16000,'€')")));
            case PADDED_CONSTANTS ->
                Postgres.execute(connection, "SELECT 'a'::char IN (%s)".formatted(list(8_000, "'€%d'::char(16000)")));
            case PREPARED_LONG_NUMBERS -> {
                for (int count = 0; count < 200; count++) {
                    prepared(connection, "SELECT %s, %d LIMIT 0".formatted(list(200, "1e16000"), count))
                            .execute();
                }
            }
            case PREPARED_WRITES -> prepareWrites(connection, 70);
            case UNNAMED_WRITES -> Postgres.execute(connection, write("x".repeat(900_000)));
            case STRAY_QUOTES -> copySlowlyAfterAQuote(connection);
        }
    }

    private static void prepareWrites(Connection connection, int count) throws SQLException {
        for (int number = 0; number < count; number++) {
            prepared(connection, write(number + "x".repeat(200_000))).execute();
        }
    }

    /** It changes no row, so only the statement takes memory. */
    private static String write(String text) {
        return "UPDATE notes SET body = '%s' WHERE false".formatted(text);
    }

    private static PreparedStatement prepared(Connection connection, String sql) throws SQLException {
        connection.unwrap(PGConnection.class).setPrepareThreshold(1);
        return connection.prepareStatement(sql);
    }

    private static void copySlowlyAfterAQuote(Connection connection) throws SQLException {
        CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY notes FROM STDIN (FORMAT csv)");
        byte[] first = "0,5\" pipe\n".getBytes(UTF_8);
        byte[] more = "1,an ordinary line\n".repeat(3_000).getBytes(UTF_8);
        copy.writeToCopy(first, 0, first.length);
        for (int sent = 0; sent < 12_000_000; sent += more.length) {
            copy.writeToCopy(more, 0, more.length);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(15));
        }
        copy.endCopy();
    }

    private interface Client {
        void use(Connection connection) throws SQLException;
    }

    private String outcome(Client client) {
        try {
            Connection connection = cluster.connect(0);
            open.add(connection);
            client.use(connection);
            return "ok";
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }

    private static String list(int count, String format) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(joining(", "));
    }
}
