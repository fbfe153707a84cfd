package dev.shunt.cluster;

import static dev.shunt.cluster.FaultyBuild.MISREAD;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi.PlanReply;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableChange;
import dev.shunt.cli.common.Exit;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.LocalCluster.Result;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the commands make of wrong rows, wrong plans and failing views, on a node that runs a {@link FaultyBuild}. */
class WrongRowsIT {
    private static final String GRAPH = """
            CREATE TABLE sales (id INT PRIMARY KEY, shop INT, kind INT, code TEXT);
            CREATE TABLE parts (id INT PRIMARY KEY, n INT);
            CREATE TABLE visits (id INT PRIMARY KEY, shop INT, kind INT);
            CREATE MATERIALIZED VIEW by_code AS SELECT reverse(code) AS code, count(*) AS n FROM sales GROUP BY 1;
            CREATE MATERIALIZED VIEW last_code AS SELECT max(code) AS code FROM by_code;
            CREATE MATERIALIZED VIEW by_shop AS SELECT shop, count(*) AS n FROM sales GROUP BY shop;
            CREATE MATERIALIZED VIEW ratio AS SELECT id, 100 / n AS x FROM parts;
            CREATE MATERIALIZED VIEW ratios AS SELECT sum(x) AS x FROM ratio;
            CREATE MATERIALIZED VIEW recent AS SELECT n, count(*) FROM parts WHERE DATE '2020-01-01' + n < current_date GROUP BY n;
            """;

    /** More than a rehearsal puts in one group. */
    private static final int SALES = 17_000;

    @TempDir
    static Path folder;

    private static Path trigger;
    private static Path launcher;
    private static LocalCluster cluster;

    @BeforeAll
    static void start() throws IOException, SQLException {
        trigger = folder.resolve("trigger");
        launcher = FaultyBuild.buildIn(folder.resolve("build"), trigger);
        cluster = LocalCluster.start(launcher, folder, 1);
        load(cluster);
    }

    private static void load(LocalCluster target) throws SQLException {
        target.apply(GRAPH);
        execute(
                target,
                IntStream.range(0, SALES)
                        .mapToObj("(%d, 1, 1, 'ab')"::formatted)
                        .collect(Collectors.joining(",", "INSERT INTO sales VALUES ", "")));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void rebuildMendsWhatVerifyFindsAndAllBelowIt() throws IOException, SQLException {
        Files.createFile(trigger);
        execute("INSERT INTO sales VALUES (-1, 2, 2, 'zc')");
        Files.delete(trigger);
        Result wrong = cluster.shunt("verify");
        assertThat(wrong.exit()).isEqualTo(Exit.WRONG_ANSWER);
        assertThat(wrong.err()).contains("shunt rebuild by_code --url");
        assertThat(query("TABLE last_code")).containsExactly("zc");

        assertThat(cluster.shunt("rebuild", "by_code", "--plan").out())
                .containsSubsequence("by_code", "green", "last_code", "Plan: 2 changed");
        assertThat(cluster.shunt("verify", "by_code").exit()).isEqualTo(Exit.WRONG_ANSWER);
        MigrationReport report =
                Json.read(cluster.shunt("rebuild", "by_code", "--yes", "--json").out(), MigrationReport.class);

        assertThat(report.phase()).isEqualTo(Phase.DONE);
        assertThat(report.tables())
                .allMatch(table -> table.changeClass() == ChangeClass.GREEN)
                .extracting(TableChange::name)
                .containsExactly("by_code", "last_code");
        assertThat(cluster.shunt("verify").exit()).isZero();
        assertThat(query("TABLE last_code")).containsExactly("cz");
        assertThat(cluster.shunt("history").out()).contains("Message: Rebuild by_code");
    }

    @Test
    void aRebuildIsRefusedOrCancelledLikeAnyMigration() throws SQLException {
        assertThat(cluster.shunt("rebuild", "nope", "--yes"))
                .returns(Exit.BAD_INPUT, Result::exit)
                .matches(result -> result.err().contains("there is no view \"nope\""));
        assertThat(cluster.shunt("rebuild", "sales", "--yes").err()).contains("is a base table");
        assertThat(cluster.shunt("rebuild", "by_shop", "--yes", "--window", "1ms")
                        .exit())
                .isEqualTo(Exit.REFUSED);

        assertThat(cluster.shunt("rebuild", "by_shop", "--yes", "--hold").exit())
                .isZero();
        long held = cluster.status().migrations().getFirst().id();
        CompletableFuture<Result> queued =
                CompletableFuture.supplyAsync(() -> cluster.shunt("rebuild", "by_shop", "recent", "--yes"));
        eventually(() -> assertThat(cluster.status().migrations())
                .extracting(MigrationReport::phase)
                .containsExactly(Phase.HELD, Phase.QUEUED));
        assertThat(cluster.shunt("cancel", String.valueOf(held)).out()).contains("rolled back");

        assertThat(queued.join().out()).contains("was live in");
        assertThat(query("SELECT n FROM by_shop WHERE shop = 1")).containsExactly(String.valueOf(SALES));
        execute("INSERT INTO parts VALUES (2, 5)");
        assertThat(query("SELECT n FROM recent")).contains("5");
    }

    /** The first builds state, and the second only reads what is live. The third needs more rows than a quick comparison may read. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kind, count(*) %s AS n FROM sales GROUP BY kind HAVING count(*) > 16999",
                "SELECT shop FROM by_shop WHERE n > 16999 %s",
                "SELECT kind, count(*) %s AS n FROM (TABLE sales UNION ALL TABLE sales UNION ALL TABLE sales UNION ALL TABLE sales) s GROUP BY kind HAVING count(*) > 60000"
            })
    void aWrongPlanThatNoRehearsalReachesIsNamedAndNeverGoesLive(String view) throws SQLException {
        String added = GRAPH + "CREATE MATERIALIZED VIEW huge AS " + view;
        String wrong = cluster.graph(added.formatted(MISREAD)).toString();

        assertThat(cluster.shunt("plan", wrong).out()).containsPattern("Not reached by the rehearsal.*: huge\\.");
        assertThat(Json.read(cluster.shunt("plan", wrong, "--json").out(), PlanReply.class)
                        .unrehearsed())
                .containsExactly("huge");
        long version = cluster.status().liveVersion();
        Result applied = cluster.shunt("apply", wrong, "--yes");
        assertThat(applied.exit()).as("%s", applied).isEqualTo(Exit.ROLLED_BACK);
        assertThat(applied.out()).contains("on real rows the new huge differs from its SQL: it lacks ('1'");

        cluster.shunt("apply", wrong, "--yes", "--hold");
        assertThat(cluster.shunt("promote").exit()).isEqualTo(Exit.ROLLED_BACK);
        assertThat(cluster.status().liveVersion()).isEqualTo(version);

        cluster.apply(added.formatted(""), "--retain", "0");
        assertThat(query("TABLE huge")).containsExactly("1");
        cluster.apply(GRAPH, "--retain", "0");
    }

    /** Only the search reaches the view, and only one real row in 500 shows the mistake. The sales are scanned, and the visits sampled. */
    @ParameterizedTest
    @CsvSource({"sales, false", "visits, true"})
    void norDoesOneThatOnlyRareValuesShow(String table, boolean isLarge) throws SQLException {
        if (isLarge) {
            fillVisits();
        }
        String added = GRAPH
                + "CREATE MATERIALIZED VIEW rare AS SELECT kind, sum(id) FILTER (WHERE (id + shop * kind) %% 500 <> 377 * abs(kind) %s) AS n FROM "
                + table + " WHERE id > (abs(shop) + 1) * 90 GROUP BY kind";
        String wrong = cluster.graph(added.formatted(MISREAD)).toString();
        cluster.apply(GRAPH + "CREATE MATERIALIZED VIEW ids AS SELECT id FROM parts", "--retain", "0");
        long version = cluster.status().liveVersion();

        for (Result applied : List.of(
                cluster.shunt("apply", wrong, "--yes"), cluster.shunt("apply", wrong, "--yes", "--window", "1h"))) {
            assertThat(applied.exit()).as("%s", applied).isEqualTo(Exit.ROLLED_BACK);
            assertThat(applied.out()).contains("on real rows the new rare differs from its SQL");
        }
        cluster.shunt("apply", wrong, "--yes", "--hold");
        assertThat(cluster.shunt("promote").exit()).isEqualTo(Exit.ROLLED_BACK);
        assertThat(cluster.status().liveVersion()).isEqualTo(version);

        MigrationReport right = cluster.apply(added.formatted(""), "--retain", "0");
        assertThat(right.detail()).isEmpty();
        assertThat(logOfTheNode()
                        .contains("migration %d: compared 1 of 1 unrehearsed views on a sample".formatted(right.id())))
                .isEqualTo(isLarge);
        cluster.apply(GRAPH, "--retain", "0");
    }

    @Test
    void norDoesAMetadataChangeWhoseCheckOnRealKeysRunsOutOfTime() throws IOException, SQLException {
        fillVisits();
        String added = GRAPH + "CREATE MATERIALIZED VIEW odd AS SELECT id, id::bigint % 500 = 377::bigint * kind "
                + MISREAD + " AS rare FROM visits WHERE id::bigint > shop::bigint * shop + 180";
        Path slow = Files.createFile(FaultyBuild.slowTrigger(trigger));

        Result applied = cluster.shunt("apply", cluster.graph(added).toString(), "--yes");

        assertThat(slow).doesNotExist();
        assertThat(applied.exit()).as("%s", applied).isEqualTo(Exit.ROLLED_BACK);
        assertThat(applied.out()).contains("on real rows the new odd differs from its SQL", "No row was touched");
    }

    private static void fillVisits() throws SQLException {
        boolean isEmpty = query("SELECT id FROM visits LIMIT 1").isEmpty();
        for (int part = 0; isEmpty && part < 20; part++) {
            execute(IntStream.range(part * SALES, (part + 1) * SALES)
                    .mapToObj("(%d, 1, 1)"::formatted)
                    .collect(Collectors.joining(",", "INSERT INTO visits VALUES ", "")));
        }
    }

    private static String logOfTheNode() {
        return assertDoesNotThrow(() -> Files.readString(folder.resolve("cluster/node-0/node.log")));
    }

    @Test
    void aPlanThatFailsItsRehearsalWhileItIsBuiltNeverGoesLive() {
        String added =
                GRAPH + "CREATE MATERIALIZED VIEW by_kind AS SELECT kind, min(id) %s AS n FROM sales GROUP BY kind";
        cluster.apply(GRAPH + "CREATE MATERIALIZED VIEW ids AS SELECT id FROM parts", "--retain", "0");
        long version = cluster.status().liveVersion();
        String wrong = cluster.graph(added.formatted(MISREAD)).toString();

        Result applied = cluster.shunt("apply", wrong, "--yes");

        assertThat(applied.exit()).as("%s", applied).isEqualTo(Exit.ROLLED_BACK);
        assertThat(applied.out()).contains("every plan for this change gave a wrong answer for by_kind");
        assertThat(cluster.shunt("apply", wrong, "--yes").exit()).isEqualTo(Exit.REFUSED);
        assertThat(cluster.status().liveVersion()).isEqualTo(version);
        cluster.apply(GRAPH, "--retain", "0");
        assertThat(cluster.shunt("apply", wrong, "--yes", "--window", "1h").exit())
                .isEqualTo(Exit.REFUSED);
    }

    @Test
    void norDoesItIfTheCoordinatorDiesInTheCheck(@TempDir Path ownFolder) throws IOException, SQLException {
        try (var three = LocalCluster.start(launcher, ownFolder, 3)) {
            load(three);
            Path wrong = three.graph(
                    GRAPH + "CREATE MATERIALIZED VIEW huge AS SELECT shop FROM by_shop WHERE n > 16999 " + MISREAD);
            Path crash = Files.createFile(FaultyBuild.crashTrigger(trigger));

            Result applied = three.shunt("apply", wrong.toString(), "--yes");

            assertThat(crash).doesNotExist();
            assertThat(applied.exit()).as("%s", applied).isEqualTo(Exit.ROLLED_BACK);
            assertThat(applied.out()).contains("on real rows the new huge differs from its SQL");
        }
    }

    @Test
    void applyNamesAViewThatNothingCouldCompare() {
        String empty = GRAPH + "CREATE MATERIALIZED VIEW vast AS SELECT shop FROM by_shop WHERE n > 1000000";

        assertThat(cluster.shunt("apply", cluster.graph(empty).toString(), "--yes")
                        .out())
                .contains("was live in", "Neither rehearsed nor compared on real keys: vast.");
        cluster.apply(GRAPH, "--retain", "0");
    }

    @Test
    void aViewThatARowFailsIsCalledFailedUntilTheRowIsMended() throws SQLException {
        String failed = "SELECT name FROM shunt.views WHERE state = 'failed' ORDER BY 1";
        execute("INSERT INTO parts VALUES (1, 0)");

        assertThat(query(failed)).containsExactly("ratio", "ratios");
        assertThat(cluster.shunt("status").out())
                .contains("some views have failed")
                .containsPattern("Failed, with division by zero for the row .*: ratio, ratios\\.");

        execute("DELETE FROM parts WHERE id = 1");
        assertThat(query(failed)).isEmpty();
    }

    private static void execute(String sql) throws SQLException {
        execute(cluster, sql);
    }

    private static void execute(LocalCluster target, String sql) throws SQLException {
        try (Connection connection = target.connect(0)) {
            Postgres.execute(connection, sql + "; FLUSH");
        }
    }

    private static List<String> query(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            return Postgres.query(connection, sql).stream().map(List::getFirst).toList();
        }
    }
}
