package dev.shunt.cluster;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.pgwire.SqlServer;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** What a user who may only read can do to a node with little memory. */
class HostileReadersIT {
    /** Of a node with 1g. */
    private static final long HEAP_BYTES = 480 << 20;

    private static final String ENDLESS = "SELECT count(*) FROM t WHERE md5(repeat(id::text, 1000000)) = 'x'";

    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws SQLException {
        cluster = LocalCluster.start(folder, 1, "--shards", "2", "--memory", "1g");
        cluster.apply("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE wide (id INT PRIMARY KEY, body TEXT);"
                + "CREATE TABLE broad (id INT PRIMARY KEY, " + list(400, "c%d INT") + ");");
        String rows = IntStream.range(0, 100_000).mapToObj(id -> "(" + id + ")").collect(Collectors.joining(","));
        assertThat(outcome(
                        "INSERT INTO t VALUES " + rows + "; INSERT INTO wide VALUES (1, repeat('x', 1900000)); FLUSH"))
                .isEqualTo("ok");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    static Stream<String> hugeQueries() {
        return Stream.of(
                "SELECT " + list(4, "repeat('€', 15000000 + %d) || id") + " FROM t",
                "SELECT " + list(1000, "body AS copy%d") + " FROM wide",
                "SELECT length(greatest(" + list(500, "substr(body, %d + 2)") + ")) FROM wide");
    }

    @ParameterizedTest
    @MethodSource("hugeQueries")
    void manyHugeRowsAtOnceFailAndTheNodeLives(String query) {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<CompletableFuture<String>> outcomes = Stream.generate(
                            () -> CompletableFuture.supplyAsync(() -> outcome(query), threads))
                    .limit(12)
                    .toList();

            assertThat(outcomes).map(CompletableFuture::join).isSubsetOf("53200", "54000", "ok");
        }
        assertThat(outcome("SELECT length(repeat(body, 4)) FROM wide")).isEqualTo("ok");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ENDLESS,
                "SELECT 1 FROM wide WHERE body LIKE '%' || left(body, 900000) || 'y'",
                "SELECT strpos(body, left(body, 900000) || 'y') FROM wide",
                "SELECT translate(body, repeat('y', 2000000), '') FROM wide",
                "SELECT body ~ '(x?){900}y' OR body ~ '(x?){901}y' OR body ~ '(x?){902}y' FROM wide",
                "SELECT strpos(repeat('x', 2000000), repeat('x', 1000000) || 'y')"
            })
    @Timeout(60)
    void aTimeoutStopsTheWorkEverywhere(String query) {
        assertThat(outcome("SET statement_timeout = 300; " + query)).isEqualTo("57014");

        awaitNoQueryWork();
    }

    static Stream<String> smallStatementsThatSwell() {
        return Stream.of(
                "SELECT length(regexp_replace(repeat('x', 1000000), '.*', repeat('\\&', 10000)))",
                "SELECT cardinality(string_to_array(repeat('x', 1000), NULL)::char(10000000)[])",
                "SELECT cardinality(string_to_array(repeat('x', 200000), NULL)::char(16000)[])",
                "SELECT " + "pg_size_pretty(length(".repeat(18) + "current_user" + "))".repeat(18),
                "SELECT length(" + "quote_ident(".repeat(40) + "'A'" + ")".repeat(41),
                "SELECT length(" + "quote_literal(".repeat(40) + "'A'" + ")".repeat(41),
                "SELECT length(" + "format('%L', ".repeat(40) + "'A'" + ")".repeat(41),
                "SELECT " + "*,".repeat(100_000) + "1 FROM (SELECT " + list(1600, "1 AS c%d") + ") s",
                "SELECT 1 FROM (SELECT 1 AS a) s GROUP BY ROLLUP (" + "a,".repeat(40_000) + "a)",
                "DELETE FROM broad WHERE id IN (" + list(400_000, "%d") + ")",
                "INSERT INTO broad (id) VALUES " + list(400_000, "(%d)"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("smallStatementsThatSwell")
    void aStatementThatSwellsFailsAndTheNodeLives(String statement) {
        assertThat(outcome(statement)).isIn("53200", "54000");
        assertThat(outcome("SELECT 1 FROM wide")).isEqualTo("ok");
    }

    @Test
    void aHugeStatementIsRefusedBeforeItIsParsed() {
        assertThat(outcome("SELECT 1 IN (" + "1,".repeat(10_000_000) + "1)")).isEqualTo("53200");
        assertThat(outcome("SET application_name = '" + "x".repeat(100_000) + "'"))
                .isEqualTo("54000");
    }

    @Test
    void soIsAHugeGraph() {
        Path graph = cluster.graph("CREATE VIEW v AS SELECT 1 IN (" + "1,".repeat(1_750_000) + "1);");

        LocalCluster.Result result = cluster.shunt("plan", graph.toString());

        assertThat(result.out() + result.err()).contains("the coordinator has memory for");
        assertThat(outcome("SELECT 1 FROM wide")).isEqualTo("ok");
    }

    /** Each compiles to half a megabyte. */
    @Test
    void manyLargeRegularExpressionsAreAnswered() {
        assertThat(outcome("SELECT 1 FROM t WHERE id = 1 AND true IN (%s)"
                        .formatted(list(1_500, "id::text ~ '(%da{90}){99}'"))))
                .isEqualTo("ok");
    }

    @Test
    void hoardedStatementsFailAndSmallOnesStillRun() throws SQLException {
        String large = "SELECT 1 FROM t WHERE id + %d IN (" + "1,".repeat(20_000) + "1)";
        try (Connection hoarder = cluster.connect(0)) {
            hoarder.unwrap(PGConnection.class).setPrepareThreshold(1);
            assertThatThrownBy(() -> {
                        for (int i = 0; i < 200; i++) {
                            hoarder.prepareStatement(large.formatted(i) + " LIMIT 0")
                                    .execute();
                        }
                    })
                    .hasMessageContaining("the statements on this node may hold");
            assertThat(outcome("SELECT count(*) FROM wide")).isEqualTo("ok");
        }
        eventually(() -> assertThat(outcome(large.formatted(0) + " LIMIT 0")).isEqualTo("ok"));
    }

    @Test
    void soDoesAClientThatLeaves() throws Exception {
        try (Connection connection = cluster.connect(0)) {
            connection.setNetworkTimeout(Runnable::run, 500);
            assertThatThrownBy(() -> Postgres.execute(connection, ENDLESS)).isInstanceOf(SQLException.class);
        }

        awaitNoQueryWork();
    }

    @Test
    void idleConnectionsLeaveRoomForTheCommandLine() throws SQLException {
        var idle = new ArrayList<Connection>();
        try {
            assertThatThrownBy(() -> {
                        while (true) {
                            idle.add(cluster.connect(0));
                        }
                    })
                    .hasMessageContaining(
                            "already has " + SqlServer.defaultMaxConnections(HEAP_BYTES) + " connections");

            assertThat(cluster.status().healthy()).isTrue();
        } finally {
            for (Connection connection : idle) {
                connection.close();
            }
        }
        eventually(() -> assertThat(outcome("SELECT 1")).isEqualTo("ok"));
    }

    /** Each of these queries would compute for many minutes. */
    private static void awaitNoQueryWork() {
        eventually(() -> {
            Duration before = processorTime();
            LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
            assertThat(processorTime().minus(before)).isLessThan(Duration.ofMillis(100));
        });
    }

    private static Duration processorTime() {
        return ProcessHandle.of(cluster.pid(0))
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow();
    }

    private static String list(int count, String format) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(", "));
    }

    private static String outcome(String sql) {
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, sql);
            return "ok";
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }
}
