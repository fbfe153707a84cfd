package dev.shunt.differential;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The clock of a running cluster: it moves, outlives its coordinator and a backup, and leaves with its last view. */
class ClockIT {
    private static final String TABLE = "CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMPTZ);";
    private static final String VIEWS = """
CREATE VIEW past AS SELECT count(*) AS events FROM events WHERE at <= now();
CREATE VIEW ages AS SELECT id, at <= now() AS is_past, now() AS seen FROM events;
""";
    private static final String READ =
            "SELECT events, count(*) FILTER (WHERE is_past), extract(epoch FROM max(seen))::bigint FROM past, ages GROUP BY events";

    @Test
    void viewsFollowOneClockThatNeverGoesBack(@TempDir Path folder) throws Exception {
        String backup = folder.resolve("backup").toString();
        try (var cluster = LocalCluster.start(Files.createDirectory(folder.resolve("first")), 3)) {
            cluster.apply(TABLE + VIEWS);
            int coordinator = cluster.status().coordinator();
            try (Connection shunt = cluster.connect((coordinator + 1) % 3)) {
                Postgres.execute(
                        shunt,
                        "INSERT INTO events SELECT n, now() + n * INTERVAL '1 s' FROM generate_series(1, 8) n; FLUSH");
                long before = watchUntil(shunt, 2, 0);
                cluster.signal("KILL", coordinator);
                watchUntil(shunt, 8, before);

                assertThatThrownBy(() -> Postgres.execute(shunt, "INSERT INTO shunt.ticks VALUES ('2999-01-01')"))
                        .isInstanceOf(SQLException.class);
                assertThatThrownBy(() -> Postgres.execute(shunt, "DELETE FROM \"shunt.ticks\""))
                        .isInstanceOf(SQLException.class);
                assertThat(Postgres.query(shunt, "SELECT now > now() - INTERVAL '1 min' FROM shunt.clock"))
                        .containsExactly(List.of("t"));
            }
            cluster.up();
            for (List<String> command : List.of(
                    List.of("verify"),
                    List.of("status"),
                    List.of("history"),
                    List.of(
                            "plan",
                            cluster.graph(TABLE + VIEWS.replace("<=", "<")).toString(),
                            "--format",
                            "markdown"),
                    List.of("backup", backup))) {
                LocalCluster.Result result = cluster.shunt(command.toArray(String[]::new));
                assertThat(result.exit()).as("%s", result).isZero();
            }
            cluster.apply(TABLE);
            assertThat(cluster.status().tables()).isOne();
            LocalCluster.Result reverted = cluster.shunt("revert", "--yes");
            assertThat(reverted.exit()).as("%s", reverted).isZero();
        }
        try (var restored = LocalCluster.start(Files.createDirectory(folder.resolve("second")), 1)) {
            LocalCluster.Result result = restored.shunt("restore", backup);
            assertThat(result.exit()).as("%s", result).isZero();
            try (Connection shunt = restored.connect(0)) {
                watchUntil(shunt, 8, 0);
            }
        }
    }

    @Test
    void aViewThatFailsThroughAFormulaOfTheTimeIsNotFresh(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, 1);
                Connection shunt = cluster.connect(0)) {
            cluster.apply(
                    TABLE + VIEWS + "CREATE VIEW rates AS SELECT id, 100 / (at > now())::int AS rate FROM events;");
            Postgres.execute(shunt, "INSERT INTO events VALUES (1, '2000-01-01')");
            eventually(() -> assertThat(states(shunt)).containsExactly(List.of("fresh"), List.of("failed")));
            assertThat(cluster.shunt("status").out()).contains("in a formula that uses the time: rates.");

            Postgres.execute(shunt, "UPDATE events SET at = '2999-01-01'");
            eventually(() -> assertThat(states(shunt)).containsOnly(List.of("fresh")));
        }
    }

    @Test
    void theFirstClockTicksWhileItIsHeld(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, 1);
                Connection shunt = cluster.connect(0)) {
            cluster.apply(TABLE);
            cluster.apply(TABLE + VIEWS, "--hold");
            Postgres.execute(shunt, "INSERT INTO events VALUES (1, now()); FLUSH");

            eventually(() -> assertThatCode(
                            () -> assertThat(Postgres.query(shunt, "SELECT events, is_past FROM held.past, held.ages"))
                                    .containsExactly(List.of("1", "t")))
                    .doesNotThrowAnyException());
            assertThat(cluster.shunt("promote").exit()).isZero();

            assertThat(Postgres.query(shunt, "TABLE past")).containsExactly(List.of("1"));
            assertThat(cluster.shunt("verify").exit()).isZero();
        }
    }

    /** What is stored and what is computed on read must agree at every read. Gives the last time seen. */
    private static long watchUntil(Connection shunt, int past, long notBefore)
            throws SQLException, InterruptedException {
        long seen = notBefore;
        for (Instant end = Instant.now().plusSeconds(60); Instant.now().isBefore(end); Thread.sleep(50)) {
            try {
                List<Long> row = Postgres.query(shunt, READ).getFirst().stream()
                        .map(Long::valueOf)
                        .toList();
                assertThat(row.get(0)).isEqualTo(row.get(1));
                assertThat(row.get(2)).isGreaterThanOrEqualTo(seen);
                seen = row.get(2);
                if (row.get(0) >= past) {
                    return seen;
                }
            } catch (SQLException failure) {
                assertThat(failure.getSQLState()).as("%s", failure).isEqualTo("40001");
            }
        }
        throw new AssertionError("The clock stopped at " + seen);
    }

    private static List<List<String>> states(Connection shunt) {
        try {
            return Postgres.query(
                    shunt, "SELECT state FROM shunt.freshness WHERE name IN ('ages', 'rates') ORDER BY name");
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }
}
