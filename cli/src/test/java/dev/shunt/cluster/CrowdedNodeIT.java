package dev.shunt.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Input that takes far more of the smallest node's heap than its length says. */
class CrowdedNodeIT {
    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.start(folder, 1, "--shards", "2", "--memory", "640m");
        cluster.apply("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT);");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aMessageThatCannotFitIsRefusedAndItsConnectionGoesOn() throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            assertThat(outcome(connection, "SELECT '€" + "x".repeat(60 << 20) + "'"))
                    .isEqualTo("53200");
            assertThat(outcome(connection, "SELECT 1")).isEqualTo("ok");
        }
    }

    @Test
    void idleConnectionsDoNotKeepTheirLastMessages() throws SQLException {
        String query = "SELECT 1 --" + "x".repeat(10 << 20);
        var idle = new ArrayList<Connection>();
        try {
            for (int count = 0; count < 30; count++) {
                idle.add(DriverManager.getConnection(cluster.jdbcUrl(0) + "&preferQueryMode=simple"));
                assertThat(outcome(idle.getLast(), query)).isIn("ok", "53200", "54000");
            }
        } finally {
            for (Connection connection : idle) {
                connection.close();
            }
        }
    }

    @Test
    void theDataOfACopyMayComeInOneSuchMessage() throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY notes FROM STDIN");
            byte[] lines = ("1\t" + "x".repeat(1_000) + "\n").repeat(30_000).getBytes(UTF_8);
            copy.writeToCopy(lines, 0, lines.length);
            assertThat(copy.endCopy()).isEqualTo(30_000);
        }
    }

    @Test
    void aWriteOfVeryManyTokensIsRefusedBeforeItIsParsed() {
        String update = "UPDATE notes SET body = 'a' WHERE -id IN (%s1)";
        assertThat(outcome(List.of(update.formatted("1,".repeat(1_800_000))))).isEqualTo("54000");
        assertThat(outcome(List.of(update.formatted("1,".repeat(50_000))))).isEqualTo("ok");
    }

    @Test
    void soIsAnInsertOfVeryManyShortRows() {
        assertThat(outcome(List.of("INSERT INTO notes (id) VALUES " + "(1),".repeat(950_000) + "(1)")))
                .isEqualTo("54000");
    }

    @Test
    void aWriteAloneMayTakeMoreToBindThanItsRowsMay() {
        String rows = IntStream.range(0, 60_000)
                .mapToObj("(%d, 'a'::text)"::formatted)
                .collect(joining(","));

        assertThat(outcome(List.of("INSERT INTO notes VALUES " + rows))).isEqualTo("ok");
    }

    @Test
    void deletesOfLongArraysOfKeysTakeTurns() {
        int[] keys = IntStream.range(-100_000, 0).toArray();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<String>> outcomes = Stream.generate(
                            () -> CompletableFuture.supplyAsync(() -> outcomeOfDeleting(keys), threads))
                    .limit(20)
                    .toList();
            assertThat(outcomes).map(CompletableFuture::join).contains("ok").isSubsetOf("ok", "53200");
        }
    }

    @Test
    void hundredsOfTransactionsOfMiddlingStatementsWaitOrAreRefused() {
        String update = "UPDATE notes SET body = '€%s' WHERE false".formatted("x".repeat(250_000));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<String>> outcomes = Stream.generate(() ->
                            CompletableFuture.supplyAsync(() -> outcome(List.of("BEGIN", update, "COMMIT")), threads))
                    .limit(300)
                    .toList();
            assertThat(outcomes).map(CompletableFuture::join).contains("ok").isSubsetOf("ok", "53200");
        }
        assertThat(outcome(List.of(update))).isEqualTo("ok");
    }

    private static String outcomeOfDeleting(int[] keys) {
        try (Connection connection = cluster.connect(0);
                PreparedStatement delete = connection.prepareStatement("DELETE FROM notes WHERE id = ANY(?)")) {
            delete.setObject(1, keys);
            delete.execute();
            return "ok";
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }

    private static String outcome(List<String> statements) {
        try (Connection connection = cluster.connect(0)) {
            for (String statement : statements) {
                Postgres.execute(connection, statement);
            }
            return "ok";
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }

    private static String outcome(Connection connection, String statement) {
        try {
            Postgres.execute(connection, statement);
            return "ok";
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }
}
