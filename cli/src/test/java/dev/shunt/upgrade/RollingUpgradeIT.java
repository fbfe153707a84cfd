package dev.shunt.upgrade;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.Json;
import dev.shunt.admin.MembershipApi.UpgradeReply;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.SourceStatus;
import dev.shunt.change.TableChange;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.ReleasedBuild;
import dev.shunt.topology.Format;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** From the real builds of the last releases to this one. */
@Tag("long")
class RollingUpgradeIT {
    private static final Path THIS_RELEASE = Path.of("shunt").toAbsolutePath();
    private static final String SALES =
            "CREATE TABLE sales (id INT PRIMARY KEY, shop INT NOT NULL, at TIMESTAMP NOT NULL, amount INT);\n";
    private static final String BY_SHOP =
            "CREATE VIEW by_shop AS SELECT shop, count(*) AS n %s FROM sales GROUP BY shop;\n";

    @TempDir
    private Path folder;

    @ParameterizedTest
    @EnumSource
    void takesWritesAndMigrationsAtEachNodesTurn(ReleasedBuild release) {
        List<String> columns = List.of(", max(amount)", ", min(amount)", ", sum(amount)");
        try (var cluster = LocalCluster.start(release.launcher(), folder, columns.size())) {
            applyWith(release, cluster, SALES + BY_SHOP.formatted(""));
            for (int node = 0; node < columns.size(); node++) {
                assertThat(featureLevel(cluster)).isEqualTo(release.featureLevel());
                restart(cluster, node, THIS_RELEASE);
                execute(cluster, "INSERT INTO sales VALUES (%d, 1, '2025-01-01', 2)".formatted(node));
                cluster.apply(SALES + BY_SHOP.formatted(columns.get(node)));
            }

            assertThat(featureLevel(cluster)).isEqualTo(Format.featureLevel());
            assertThat(rows(cluster, "TABLE by_shop")).containsExactly("1|3|6");
            for (int node = 0; node < columns.size(); node++) {
                assertThat(cluster.folderOf(node).resolve("node.log")).content().doesNotContain("differs from");
            }
        }
    }

    @Test
    void whatTheOldNodesWouldMisreadIsRefusedUntilTheUpgradeHasFinished() throws IOException, SQLException {
        String orders = "CREATE TABLE orders (id INT PRIMARY KEY, ref %s);\n";
        try (var origin = Postgres.ofItsOwn();
                var cluster = LocalCluster.start(ReleasedBuild.V0_5.launcher(), folder, 1)) {
            Path graph = cluster.graph(orders.formatted("INT"));
            Files.writeString(graph.resolve("shunt.toml"), followingOrdersOf(origin.freshUrl()));
            assertThat(run(ReleasedBuild.V0_5, cluster, "apply", graph.toString(), "--yes")
                            .exit())
                    .isZero();
            eventually(() -> assertThat(rows(cluster, "TABLE orders")).containsExactly("1|7"));
            assertThat(run(ReleasedBuild.V0_5, cluster, "upgrade", "--hold").exit())
                    .isZero();
            restart(cluster, 0, THIS_RELEASE);

            for (String tooNew : List.of(
                    orders.formatted("TEXT"),
                    orders.formatted("INT") + "CREATE VIEW v AS SELECT id, jsonb_build_array() AS none FROM orders;",
                    orders.formatted("INT") + "CREATE TABLE t (id INT PRIMARY KEY, a TEXT DEFAULT format('%s', 1));")) {
                var refused = cluster.shunt("apply", cluster.graph(tooNew).toString(), "--yes");
                assertThat(refused.err()).as(tooNew).contains("feature level", "shunt upgrade --finish");
                assertThat(refused.exit()).isEqualTo(3);
            }
            assertThat(cluster.shunt("upgrade", "--finish").exit()).isZero();
            cluster.apply(orders.formatted("TEXT"));
        }
    }

    @Test
    void noWriteActsOnAStoppedSourceWhileAnUpgradeIsHeld() throws IOException, SQLException {
        String prune = "DELETE FROM notes WHERE id NOT IN (SELECT id FROM orders)";
        try (var origin = Postgres.ofItsOwn();
                var cluster = LocalCluster.start(ReleasedBuild.V0_6.launcher(), folder, 1)) {
            String url = origin.freshUrl();
            Path graph = cluster.graph(
                    "CREATE TABLE orders (id INT PRIMARY KEY, ref SMALLINT); CREATE TABLE notes (id INT PRIMARY KEY);");
            Files.writeString(graph.resolve("shunt.toml"), followingOrdersOf(url));
            assertThat(run(ReleasedBuild.V0_6, cluster, "apply", graph.toString(), "--yes")
                            .exit())
                    .isZero();
            eventually(() -> assertThat(rows(cluster, "TABLE orders")).containsExactly("1|7"));
            assertThat(run(ReleasedBuild.V0_6, cluster, "upgrade", "--hold").exit())
                    .isZero();
            restart(cluster, 0, THIS_RELEASE);
            execute(cluster, "INSERT INTO notes VALUES (1), (9)");
            execute(cluster, prune);
            execute(cluster, "INSERT INTO notes VALUES (2)");

            try (Connection database = DriverManager.getConnection(url)) {
                Postgres.execute(database, "INSERT INTO orders VALUES (2, 1000000)");
            }
            eventually(() -> assertThat(cluster.status().sources())
                    .allMatch(source -> source.state() == SourceStatus.State.STOPPED));

            assertThatThrownBy(() -> execute(cluster, prune))
                    .hasMessageContaining("source db, which feeds \"orders\", has stopped");
            assertThat(rows(cluster, "TABLE notes")).containsExactlyInAnyOrder("1", "2");
        }
    }

    @Test
    void aSplitIsNotSentToACoordinatorThatWouldLeaveItsValuesBehind() {
        try (var cluster = LocalCluster.start(ReleasedBuild.V0_5.launcher(), folder, 1)) {
            applyWith(ReleasedBuild.V0_5, cluster, "CREATE TABLE users (id INT PRIMARY KEY, bio TEXT);");
            Path split = cluster.graph("""
                    CREATE TABLE users (id INT PRIMARY KEY);
                    CREATE TABLE profiles /* split from users */ (id INT PRIMARY KEY, bio TEXT);""");

            var refused = cluster.shunt("apply", split.toString(), "--yes", "--allow-data-loss");

            assertThat(refused.err()).contains("split from", "feature level 6");
            assertThat(refused.exit()).isEqualTo(3);
        }
    }

    @Test
    void aCommentThatWasProseLocksNeitherTheGraphNorItsBackup() {
        String prose = SALES.replace("sales (", "sales /* merged with last year's sales, in 2025 */ (");
        String backup = folder.resolve("backup").toString();
        try (var cluster = LocalCluster.start(ReleasedBuild.V0_5.launcher(), folder.resolve("old"), 1)) {
            applyWith(ReleasedBuild.V0_5, cluster, prose);
            execute(cluster, "INSERT INTO sales VALUES (1, 1, '2025-01-01', 2)");
            assertThat(run(ReleasedBuild.V0_5, cluster, "backup", backup).exit())
                    .isZero();
            restart(cluster, 0, THIS_RELEASE);

            cluster.apply(prose + BY_SHOP.formatted(""));
            assertThat(rows(cluster, "TABLE by_shop")).containsExactly("1|1");
        }
        try (var cluster = LocalCluster.start(folder.resolve("new"), 1)) {
            assertThat(cluster.shunt("restore", backup).exit()).isZero();
            assertThat(rows(cluster, "SELECT id FROM sales")).containsExactly("1");
        }
    }

    @Test
    void suchProseIsNotPlantedInAClusterThatMayGoBackToTheReleaseThatCannotReadIt() {
        try (var cluster = LocalCluster.start(ReleasedBuild.V0_6.launcher(), folder, 1)) {
            applyWith(ReleasedBuild.V0_6, cluster, SALES);
            assertThat(run(ReleasedBuild.V0_6, cluster, "upgrade", "--hold").exit())
                    .isZero();
            restart(cluster, 0, THIS_RELEASE);
            Path prose =
                    cluster.graph(SALES + "CREATE TABLE u /* split from the old system */ (a INT PRIMARY KEY, b INT);");

            var refused = cluster.shunt("apply", prose.toString(), "--yes");

            assertThat(refused.err()).contains("0.6 may not read");
            assertThat(refused.exit()).isEqualTo(3);
        }
    }

    @Test
    void earlierReleasesRefuseABackupOfThisOnesFiles() {
        String backup = folder.resolve("backup").toString();
        try (var cluster = LocalCluster.start(folder, 1)) {
            cluster.apply(SALES);
            assertThat(cluster.shunt("backup", backup, "--files").exit()).isZero();
            for (ReleasedBuild release : ReleasedBuild.values()) {
                assertThat(run(release, cluster, "restore", backup, "--check").err())
                        .contains("of a newer release");
            }
        }
    }

    @Test
    void aRollingMonthOnAReversedStackIsBuiltAgainAndOtherViewsAreNot() {
        String graph = SALES + BY_SHOP.formatted("") + """
                CREATE VIEW numbered AS
                  SELECT *, row_number() OVER (PARTITION BY shop ORDER BY at DESC, id DESC) AS place FROM sales;
                CREATE VIEW rolling AS SELECT id, shop, place,
                  sum(amount) OVER (PARTITION BY shop ORDER BY at RANGE INTERVAL '1 month' PRECEDING) AS month FROM numbered;
                CREATE VIEW peak AS SELECT shop, max(month) AS month FROM rolling GROUP BY shop;
                """;
        try (var cluster = LocalCluster.start(ReleasedBuild.V0_6.launcher(), folder, 1)) {
            applyWith(ReleasedBuild.V0_6, cluster, graph);
            execute(cluster, """
                    INSERT INTO sales VALUES (1, 1, '2025-02-28 09:00', 1), (2, 1, '2025-02-28 15:00', 10),
                      (3, 1, '2025-03-28 18:00', 100), (4, 1, '2025-03-29 08:00', 1000)""");
            assertThat(rows(cluster, "TABLE peak")).containsExactly("1|1111");

            restart(cluster, 0, THIS_RELEASE);

            eventually(() -> assertThat(rows(cluster, "TABLE peak")).containsExactly("1|1100"));
            assertThat(rows(cluster, "SELECT month FROM rolling ORDER BY id"))
                    .containsExactly("1", "11", "100", "1100");
            assertThat(rebuilt(cluster)).contains("peak").doesNotContain("by_shop");
        }
    }

    private static List<String> rebuilt(LocalCluster cluster) {
        return Json.read(cluster.shunt("history", "--json").out(), MigrationApi.History.class).migrations().stream()
                .filter(migration -> migration.id() > 1)
                .flatMap(migration -> migration.tables().stream())
                .map(TableChange::name)
                .toList();
    }

    private static String followingOrdersOf(String url) throws SQLException {
        try (Connection database = DriverManager.getConnection(url)) {
            Postgres.execute(database, """
                    CREATE TABLE orders (id INT PRIMARY KEY, ref INT); INSERT INTO orders VALUES (1, 7);
                    CREATE PUBLICATION shunt FOR TABLE orders""");
        }
        URI address = URI.create(url.substring("jdbc:".length()));
        return """
                [sources.db]
                tables = { orders = "public.orders" }
                [sources.db.postgres]
                url = "postgresql://%s%s"
                user = "postgres"
                publication = "shunt"
                """.formatted(address.getAuthority(), address.getPath());
    }

    private void applyWith(ReleasedBuild release, LocalCluster cluster, String graph) {
        var result = run(release, cluster, "apply", cluster.graph(graph).toString(), "--yes");
        assertThat(result.exit()).as(result.err()).isZero();
    }

    private LocalCluster.Result run(ReleasedBuild release, LocalCluster cluster, String... arguments) {
        var command = new ArrayList<>(List.of(release.launcher().toString()));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--url", cluster.url()));
        return LocalCluster.run(folder, Map.of(), command);
    }

    private static void restart(LocalCluster cluster, int node, Path launcher) {
        ProcessHandle process = ProcessHandle.of(cluster.pid(node)).orElseThrow();
        process.destroy();
        process.onExit().join();
        cluster.up(launcher);
        eventually(() -> assertThat(cluster.status().healthy()).isTrue());
    }

    private static int featureLevel(LocalCluster cluster) {
        return Json.read(cluster.shunt("upgrade", "--json").out(), UpgradeReply.class)
                .featureLevel();
    }

    private static void execute(LocalCluster cluster, String sql) {
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, sql + "; FLUSH");
        } catch (SQLException failure) {
            throw new AssertionError(failure);
        }
    }

    private static List<String> rows(LocalCluster cluster, String query) {
        try (Connection connection = cluster.connect(0)) {
            return Postgres.query(connection, query).stream()
                    .map(row -> String.join("|", row))
                    .toList();
        } catch (SQLException failure) {
            throw new AssertionError(failure);
        }
    }
}
