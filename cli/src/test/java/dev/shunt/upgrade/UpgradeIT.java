package dev.shunt.upgrade;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.Json;
import dev.shunt.admin.MembershipApi.UpgradeReply;
import dev.shunt.client.AdminClient;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Repeater;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rolling upgrades, from this release to later ones. {@link ReleasedFoldersIT} has the upgrade to this one, which stops the cluster. */
class UpgradeIT {
    private static final Path THIS_RELEASE = Path.of("shunt").toAbsolutePath();
    private static final int NODES = 3;
    private static final int FIRST_ROWS = 100_000;
    private static final String GRAPH = """
            CREATE TABLE sales (id BIGINT PRIMARY KEY, shop INT, amount INT);
            CREATE MATERIALIZED VIEW totals AS SELECT shop, count(*) AS sales %s FROM sales GROUP BY shop;
            """;
    private static final String WITH_AMOUNT = GRAPH.formatted(", sum(amount) AS amount");
    private static final String WITH_SQRT = GRAPH.formatted(", sum(amount) AS amount, sqrt(count(*)::float8) AS root");

    @TempDir
    private Path folder;

    @Test
    @Tag("long")
    void goesToTheNextReleaseNodeByNodeAndKeepsItsAdditionsOffWhileThatIsHeld() throws Exception {
        Path next = NextRelease.buildIn(folder.resolve("next"));
        try (var cluster = LocalCluster.start(THIS_RELEASE, folder, NODES)) {
            restart(cluster, 0, next);
            assertThat(cluster.shunt("upgrade", "--finish").err()).contains("[1, 2]", "older release");
            restart(cluster, 0, THIS_RELEASE);
            assertThat(cluster.shunt("upgrade", "--hold").out()).contains("It is held");

            upgradeUnderTrafficInMidMigration(cluster, next);

            var tooSoon = cluster.shunt("apply", cluster.graph(WITH_SQRT).toString(), "--yes");
            assertThat(tooSoon.exit()).isEqualTo(3);
            assertThat(tooSoon.err()).contains("SQRT", "shunt upgrade --finish");
            assertThat(featureLevel(cluster, "--finish")).isEqualTo(NextRelease.LEVEL);
            cluster.apply(WITH_SQRT);

            kill(cluster, 1);
            assertThatThrownBy(() -> startAndAwaitHealth(cluster, THIS_RELEASE)).isInstanceOf(AssertionError.class);
            assertThat(Files.readString(cluster.folderOf(1).resolve("node.log")))
                    .contains("feature level " + NextRelease.LEVEL, "newer release");
            startAndAwaitHealth(cluster, next);
        }
    }

    @Test
    @Tag("long")
    void finishesByItselfOnceEveryNodeIsNew() throws Exception {
        Path next = NextRelease.buildIn(folder.resolve("next"));
        try (var cluster = LocalCluster.start(THIS_RELEASE, folder, NODES)) {
            cluster.apply(GRAPH.formatted(""));
            for (int node = 0; node < NODES; node++) {
                assertThat(featureLevel(cluster)).isEqualTo(NextRelease.LEVEL - 1);
                restart(cluster, node, next);
            }

            eventually(() -> assertThat(featureLevel(cluster)).isEqualTo(NextRelease.LEVEL));
            cluster.apply(WITH_SQRT);
        }
    }

    @Test
    @Tag("long")
    void aNewClusterIsAtItsReleasesLevelBeforeItsFirstMigration() throws Exception {
        try (var cluster = LocalCluster.start(NextRelease.buildIn(folder.resolve("next")), folder, 1)) {
            cluster.apply(WITH_SQRT);

            assertThat(featureLevel(cluster)).isEqualTo(NextRelease.LEVEL);
        }
    }

    /** The migration is held, so that it is under way at every restart, however quickly it is built. */
    private static void upgradeUnderTrafficInMidMigration(LocalCluster cluster, Path launcher) throws Exception {
        cluster.apply(GRAPH.formatted(""));
        var rows = new StringJoiner(", ", "INSERT INTO sales VALUES ", "");
        for (long id = 0; id < FIRST_ROWS; id++) {
            rows.add(sale(id));
        }
        persist(cluster, rows + "; FLUSH");
        long written;
        try (var writer = new Repeater(
                        round -> persist(cluster, "INSERT INTO sales VALUES " + sale(FIRST_ROWS + round)));
                var reader = new Repeater(_ -> assertThat(persist(
                                cluster, "SELECT (SELECT sum(sales) FROM totals) - (SELECT count(*) FROM sales)"))
                        .containsExactly("0"))) {
            var migration = CompletableFuture.runAsync(() -> cluster.apply(WITH_AMOUNT, "--hold"));
            eventually(() -> assertThat(cluster.status().migration()).isPresent());
            for (int node = 0; node < NODES; node++) {
                restart(cluster, node, launcher);
                long writes = writer.rounds();
                long reads = reader.rounds();
                eventually(() -> assertThat(writer.rounds() > writes && reader.rounds() > reads)
                        .isTrue());
            }
            migration.join();
            assertThat(cluster.shunt("promote").exit()).isZero();
            writer.stop();
            written = FIRST_ROWS + writer.rounds();
        }
        assertThat(persist(cluster, "FLUSH; SELECT sum(sales), sum(amount) FROM totals"))
                .containsExactly(written + "|" + 2 * written);
    }

    private static String sale(long id) {
        return "(%d, %d, 2)".formatted(id, id % 1000);
    }

    private static void restart(LocalCluster cluster, int node, Path launcher) {
        kill(cluster, node);
        startAndAwaitHealth(cluster, launcher);
    }

    private static void kill(LocalCluster cluster, int node) {
        ProcessHandle process = ProcessHandle.of(cluster.pid(node)).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
    }

    private static void startAndAwaitHealth(LocalCluster cluster, Path launcher) {
        cluster.up(launcher);
        eventually(() -> assertThat(cluster.status().healthy()).isTrue());
    }

    private static int featureLevel(LocalCluster cluster, String... flags) {
        var arguments = new ArrayList<>(List.of("upgrade", "--json"));
        arguments.addAll(List.of(flags));
        var result = cluster.shunt(arguments.toArray(String[]::new));
        assertThat(result.exit()).as(result.err()).isZero();
        return Json.read(result.out(), UpgradeReply.class).featureLevel();
    }

    /** Tries one node after another, as long as the errors are those of a failover. */
    private static List<String> persist(LocalCluster cluster, String sql) {
        var rows = new ArrayList<String>();
        eventually(() -> {
            for (int node = 0; node < NODES; node++) {
                try {
                    rows.addAll(query(cluster, node, sql));
                    return;
                } catch (SQLException failure) {
                    if (!AdminClient.isPassing(failure)
                            && !failure.getSQLState().startsWith("40")) {
                        throw new IllegalStateException(failure);
                    }
                }
            }
            throw new AssertionError("no node answered");
        });
        return rows;
    }

    /** The rows of the last statement, if it has any. */
    private static List<String> query(LocalCluster cluster, int node, String sql) throws SQLException {
        var rows = new ArrayList<String>();
        try (Connection connection = cluster.connect(node);
                Statement statement = connection.createStatement()) {
            if (statement.execute(sql) || statement.getMoreResults()) {
                ResultSet result = statement.getResultSet();
                while (result.next()) {
                    var row = new StringJoiner("|");
                    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                        row.add(result.getString(column));
                    }
                    rows.add(row.toString());
                }
            }
        }
        return rows;
    }
}
