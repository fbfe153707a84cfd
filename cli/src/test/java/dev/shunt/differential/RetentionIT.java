package dev.shunt.differential;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.ExpiryApi;
import dev.shunt.backup.BackupFolder;
import dev.shunt.backup.RestoreRun;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Retention as docs/retention.md tells it, on real nodes. */
class RetentionIT {
    private static final String EVENTS =
            "CREATE TABLE events (id BIGINT PRIMARY KEY, at TIMESTAMPTZ, kind INT NOT NULL, note TEXT)";
    private static final String KINDS =
            "CREATE VIEW kinds AS SELECT kind, count(*) AS events FROM events GROUP BY kind;";
    private static final String TOTALS = """
            CREATE TABLE gone (kind INT PRIMARY KEY, events BIGINT NOT NULL, last BIGINT)
              ON EXPIRY ADD SELECT kind, count(*), max(id) FROM events GROUP BY kind;
            CREATE VIEW all_time AS SELECT sum(events) AS events FROM (SELECT events FROM kinds UNION ALL SELECT events FROM gone) parts;
            """;

    @Test
    void aPeriodIsADefinitionAndTotalsOutliveTheirRows(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, 1);
                Connection shunt = cluster.connect(0)) {
            cluster.apply(EVENTS + ";" + KINDS);
            Postgres.execute(shunt, """
                    INSERT INTO events SELECT n, now() - (n % 10 + 0.5) * INTERVAL '1 day', n % 3 FROM generate_series(1, 30000) n;
                    INSERT INTO events VALUES (0, NULL, 0); FLUSH""");

            String fiveDays = cluster.graph(keeping("5 days")).toString();
            assertThat(cluster.shunt("apply", fiveDays, "--yes").err())
                    .contains("Giving events a retention would lose data");
            assertThat(cluster.shunt("plan", fiveDays, "--allow-data-loss")
                            .out()
                            .replaceAll("\\s+", " "))
                    .contains(
                            "WHERE at < now() - INTERVAL '5 days', and so will all_time, kinds",
                            "result: may have other rows");
            cluster.apply(keeping("5 days"), "--allow-data-loss");
            awaitValue(shunt, "SELECT count(*) FROM events", "15001");
            assertThat(Postgres.query(shunt, "SELECT events, (SELECT max(last) FROM gone) FROM all_time"))
                    .containsExactly(List.of("30001", "29999"));

            for (String late : List.of(
                    "INSERT INTO events VALUES (9, now() - INTERVAL '9 days', 0)",
                    "UPDATE events SET at = now() - INTERVAL '6 days' WHERE id = 1",
                    "INSERT INTO events SELECT -n, now() - (n / 3000) * INTERVAL '6 days', 0, repeat('x', 1000) FROM generate_series(1, 3000) n")) {
                assertThatThrownBy(() -> Postgres.execute(shunt, late))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                refusal -> assertThat(refusal.getSQLState()).isEqualTo("23514"))
                        .hasMessageContaining("behind the retention of \"events\"");
            }
            assertThat(Postgres.query(shunt, "DELETE FROM events WHERE id = 9 RETURNING id"))
                    .isEmpty();

            cluster.apply(keeping("1 year"));
            assertThatThrownBy(() ->
                            Postgres.execute(shunt, "INSERT INTO events VALUES (9, now() - INTERVAL '9 days', 0)"))
                    .hasMessageContaining("behind the retention");
            assertThat(cluster.shunt("revert", "--yes").err())
                    .contains("Shortening the retention of events would lose data");
            for (String command : List.of(
                    "revert --yes --allow-data-loss",
                    "verify",
                    "lineage events",
                    "history",
                    "export " + folder.resolve("dump"))) {
                LocalCluster.Result result = cluster.shunt(command.split(" "));
                assertThat(result.exit()).as("%s", result).isZero();
            }
            assertThat(cluster.shunt("status").out()).containsPattern("events +5 days .* 15,000");
            assertThat(Postgres.query(shunt, "TABLE all_time")).containsExactly(List.of("30001"));
        }
    }

    @Test
    void thePlanCountsTheRowsThatWouldExpire(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, 1);
                Connection shunt = cluster.connect(0)) {
            cluster.apply("""
                    CREATE TABLE few (id INT PRIMARY KEY, day DATE);
                    CREATE TABLE many (id INT PRIMARY KEY, at TIMESTAMPTZ);
                    CREATE TABLE young (id INT PRIMARY KEY, at TIMESTAMP);
                    CREATE TABLE empty (id INT PRIMARY KEY, at TIMESTAMP);""");
            Postgres.execute(shunt, """
                    INSERT INTO few VALUES (1, current_date - 9), (2, current_date - 7), (3, current_date), (4, NULL);
                    INSERT INTO many SELECT n, now() - n * INTERVAL '1 day' / 20000 FROM generate_series(1, 200000) n;
                    INSERT INTO young SELECT n, now() FROM generate_series(1, 50000) n; FLUSH""");
            String graph = """
                    CREATE TABLE few (id INT PRIMARY KEY, note TEXT, day TIMESTAMP) WITH (retention = '5 days', retention_column = day);
                    CREATE TABLE many (id INT PRIMARY KEY, at TIMESTAMPTZ) %1$s;
                    CREATE TABLE young (id INT PRIMARY KEY, at TIMESTAMP) %1$s;
                    CREATE TABLE empty (id INT PRIMARY KEY, at TIMESTAMP) %1$s;""".formatted("WITH (retention = '7 days', retention_column = at)");

            assertThat(cluster.shunt("plan", cluster.graph(graph).toString(), "--allow-data-loss")
                            .out()
                            .replaceAll("\\s+", " "))
                    .contains(
                            "Today that is 2 of its 4 rows.",
                            "Today that is 0 of its 0 rows.",
                            "A sample found none among its 50,000 rows")
                    .containsPattern("Today that is about (5[5-9]|6[0-5]),000 of its 200,000 rows");
        }
    }

    @Test
    void nothingExpiresAfterARestoreUntilThatIsConfirmed(@TempDir Path folder) throws Exception {
        String backup = folder.resolve("backup").toString();
        String rows;
        try (var cluster = LocalCluster.start(Files.createDirectory(folder.resolve("first")), 1);
                Connection shunt = cluster.connect(0)) {
            cluster.apply(keeping("5 seconds"));
            Postgres.execute(
                    shunt, "INSERT INTO events SELECT n, now() + n * INTERVAL '1 s', 0 FROM generate_series(-2, 20) n");
            awaitValue(shunt, "SELECT count(*) FROM gone", "1");
            assertThat(cluster.shunt("backup", backup).exit()).isZero();
        }
        try (var restored = LocalCluster.start(Files.createDirectory(folder.resolve("second")), 1)) {
            LocalCluster.Result result = restored.shunt("restore", backup);
            assertThat(result.exit()).as("%s", result).isZero();
            assertThat(result.out() + result.err()).contains("confirm-expiry");
            try (Connection shunt = restored.connect(0)) {
                rows = Postgres.query(shunt, "SELECT count(*) FROM events")
                        .getFirst()
                        .getFirst();
                assertThat(rows).isNotEqualTo("0");
                assertThatThrownBy(() ->
                                Postgres.execute(shunt, "INSERT INTO events VALUES (-2, now() - INTERVAL '1 hour', 0)"))
                        .hasMessageContaining("behind the retention");
                assertThat(restored.shunt("confirm-expiry").err())
                        .contains("events would lose its rows with at before");
                Thread.sleep(3_000);
                awaitValue(shunt, "SELECT count(*) FROM events", rows);

                assertThat(restored.shunt("confirm-expiry", "--yes").exit()).isZero();
                awaitValue(shunt, "SELECT count(*) FROM events", "0");
                awaitValue(shunt, "TABLE all_time", "23");
            }
        }
    }

    @Test
    void aRestoreThatIsGivenUpOrRenamedKeepsItsPauseAndItsFrontier(@TempDir Path folder) throws Exception {
        Path backup = folder.resolve("backup");
        try (var cluster = LocalCluster.start(Files.createDirectory(folder.resolve("first")), 1);
                Connection shunt = cluster.connect(0)) {
            cluster.apply(keeping("1 second"));
            insertInTime(shunt, "INSERT INTO events VALUES (1, now(), 0)");
            awaitValue(shunt, "SELECT count(*) FROM gone", "1");
            assertThat(cluster.shunt("backup", backup.toString()).exit()).isZero();
        }
        try (var restored = LocalCluster.start(Files.createDirectory(folder.resolve("second")), 1);
                var client = new AdminClient(ClusterUrl.parse(restored.url()));
                Connection shunt = restored.connect(0)) {
            var interrupted = new RestoreRun(client, new BackupFolder(backup), line -> {
                if (line.startsWith("Filling")) {
                    throw new CancellationException(line);
                }
            });
            assertThatThrownBy(() -> interrupted.restore(1)).hasMessageStartingWith("Filling");
            restored.apply(keeping("1 second"), "--allow-data-loss", "--overwrite");
            assertThat(restored.status().expiry().orElseThrow().paused()).isTrue();

            restored.apply(keeping("1 second")
                    .replace("TABLE events", "TABLE facts /* renamed from events */")
                    .replace("FROM events GROUP", "FROM facts GROUP"));
            assertThatThrownBy(
                            () -> Postgres.execute(shunt, "INSERT INTO facts VALUES (1, now() - INTERVAL '1 hour', 0)"))
                    .hasMessageContaining("behind the retention");
        }
    }

    @Test
    void aFrontierIsOfOneColumnAndAnOpenDeletionHoldsUpOnlyItsRow(@TempDir Path folder) throws Exception {
        String graph = """
                CREATE TABLE tickets (id INT PRIMARY KEY, opened TIMESTAMPTZ NOT NULL, closed TIMESTAMPTZ) WITH (retention = %s);
                CREATE TABLE gone (k INT PRIMARY KEY, n BIGINT) ON EXPIRY ADD SELECT 1, count(*) FROM tickets GROUP BY 1;
                CREATE TABLE visits (at TIMESTAMPTZ PRIMARY KEY) WITH (retention = '1 second', retention_column = at);""";
        String byOpening = graph.formatted("'1 year', retention_column = opened");
        String byClosing = graph.formatted("'2 seconds', retention_column = closed");
        try (var cluster = LocalCluster.start(folder, 1);
                Connection shunt = cluster.connect(0);
                Connection open = cluster.connect(0)) {
            cluster.apply(byClosing);
            Postgres.execute(
                    shunt, "INSERT INTO tickets SELECT n, now() - INTERVAL '1 day' FROM generate_series(1, 9) n");
            eventually(() -> assertThat(ticketsIn(cluster).frontier()).isPresent());
            cluster.apply(byOpening, "--allow-data-loss");
            Postgres.execute(shunt, "UPDATE tickets SET closed = now() WHERE id > 0");

            Postgres.execute(open, "BEGIN");
            Postgres.execute(open, "DELETE FROM tickets WHERE id = 1");
            cluster.apply(byClosing, "--allow-data-loss");
            insertInTime(shunt, "INSERT INTO visits VALUES (now())");
            awaitValue(shunt, "SELECT string_agg(id::text, ' ') FROM tickets", "1");
            awaitValue(shunt, "SELECT count(*) FROM visits", "0");
            eventually(
                    () -> assertThat(ticketsIn(cluster).obstacle().orElse("")).contains("open transaction"));
            Postgres.execute(open, "ROLLBACK");
            awaitValue(shunt, "SELECT n FROM gone", "9");

            assertThat(cluster.shunt("apply", cluster.graph(byOpening).toString(), "--yes", "--allow-data-loss")
                            .err())
                    .contains("could not be told by opened");
        }
    }

    /** A slow commit may be overtaken by the frontier. */
    private static void insertInTime(Connection shunt, String sql) {
        eventually(() -> assertThatCode(() -> Postgres.execute(shunt, sql)).doesNotThrowAnyException());
    }

    private static ExpiryApi.TableReport ticketsIn(LocalCluster cluster) {
        return cluster.status().expiry().orElseThrow().tables().getFirst();
    }

    @Test
    void rowsOfOneDateAndRowsWithoutAKeyExpireToo(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, 1);
                Connection shunt = cluster.connect(0)) {
            String graph =
                    "CREATE TABLE days (day DATE, name TEXT, PRIMARY KEY (day, name))%1$s; CREATE TABLE s.log (day TIMESTAMP(0), line TEXT)%1$s;";
            cluster.apply(graph.formatted(""));
            for (String table : List.of("days", "s.log")) {
                Postgres.execute(
                        shunt,
                        "INSERT INTO %s SELECT current_date - n %% 2 * 5, n::text FROM generate_series(1, 20000) n"
                                .formatted(table));
            }
            cluster.apply(graph.formatted(" WITH (retention = '3 days', retention_column = day)"), "--allow-data-loss");

            awaitValue(shunt, "SELECT count(*) FROM days", "10000");
            awaitValue(shunt, "SELECT count(*) FROM s.log", "10000");
        }
    }

    private static String keeping(String period) {
        return EVENTS + " WITH (retention = '%s', retention_column = at);".formatted(period) + KINDS + TOTALS;
    }

    private static void awaitValue(Connection shunt, String sql, String value) {
        eventually(() -> assertThatCode(
                        () -> assertThat(Postgres.query(shunt, sql)).containsExactly(List.of(value)))
                .doesNotThrowAnyException());
    }
}
