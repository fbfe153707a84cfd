package dev.shunt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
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
import java.util.Map;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Element;

/** What docs/testing.md describes. */
class GraphTestsIT {
    private static final String GRAPH = """
            CREATE TABLE orders (id INT PRIMARY KEY, region TEXT, status TEXT, amount NUMERIC(9, 2));
            CREATE TABLE other (id INT PRIMARY KEY);
            CREATE VIEW marts.revenue AS SELECT region, sum(%s) AS total FROM orders GROUP BY region;
            CREATE VIEW doubled AS SELECT region, 2 * total AS twice FROM marts.revenue;
            """;
    private static final String UNREACHED = "\n- {name: unreached, sql: 'SELECT count(*) FROM other'}";

    @TempDir
    private Path home;

    @Test
    void aFailingUnitTestShowsItsRowsAndIsInTheXml() throws Exception {
        Files.writeString(home.resolve("graph.sql"), GRAPH.formatted("amount"));
        Files.writeString(home.resolve("tests.yml"), """
                unit_tests:
                - {name: right, model: doubled, given: [{input: marts.revenue, rows: [{total: 2}]}], expect: {rows: [{twice: 4}]}}
                - {name: wrong, model: doubled, given: [{input: orders, rows: [{region: "<&\\x01", amount: 2}]}], expect: {rows: []}}
                """);
        Path report = home.resolve("reports/tests.xml");

        Result result = test(home.toString(), "--junit", report.toString());

        assertThat(result.exit()).as("%s", result).isEqualTo(Exit.WRONG_ANSWER);
        assertThat(result.out()).contains("passed  right", "tests.yml:3", "4.00", "1 passed, 1 failed");
        Element suite = DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(report.toFile())
                .getDocumentElement();
        assertThat(suite.getAttribute("failures")).isEqualTo("1");
        assertThat(suite.getElementsByTagName("failure").item(0).getTextContent())
                .contains("<&");
        assertThat(test(home.toString(), "right", "--json").out())
                .contains("\"tests\"")
                .doesNotContain("wrong");
        assertThat(test(home.toString(), "neither").exit()).isEqualTo(Exit.BAD_INPUT);

        Files.writeString(
                home.resolve("tests.yml"),
                "unit_tests: [{name: off, model: doubled, config: {enabled: false}, expect: {rows: []}}]");
        assertThat(test(home.toString()).exit()).as("no test ran").isEqualTo(Exit.UNDECIDED);
    }

    @Test
    void onlyAVersionThatPassesItsDataTestsGoesLive() throws IOException, SQLException {
        try (var cluster = LocalCluster.start(home, 1);
                Connection sql = cluster.connect(0)) {
            cluster.apply(GRAPH.formatted("amount"));
            Postgres.execute(sql, "INSERT INTO orders VALUES (1, 'north', 'paid', 5); FLUSH");
            String positive = "- {name: positive, sql: 'SELECT * FROM public.doubled WHERE twice < 0'}" + UNREACHED;

            Result failed = audit(cluster, "-amount", positive);
            assertThat(failed.exit()).as("%s", failed).isEqualTo(Exit.ROLLED_BACK);
            assertThat(failed.out()).contains("north", "-10.00", "1 failed, 1 skipped");

            Result mistyped = audit(cluster, "amount + 1", "- {name: t, sql: 'SELECT totl FROM marts.revenue'}");
            assertThat(mistyped.exit()).as("%s", mistyped).isEqualTo(Exit.UNDECIDED);
            Result held = audit(cluster, "amount + 1", "- {name: t, sql: 'TABLE marts.revenue'}", "--hold");
            assertThat(held.exit()).as("%s", held).isEqualTo(Exit.WRONG_ANSWER);
            assertThat(Postgres.query(sql, "SELECT twice FROM doubled")).containsExactly(List.of("10.00"));

            String warning = "\n- {name: w, sql: 'TABLE marts.revenue', config: {error_if: '> 1'}}";
            Result passed = audit(cluster, "amount + 1", positive + warning, "--json");
            assertThat(passed.exit()).as("%s", passed).isZero();
            assertThat(passed.err()).contains("1 passed, 0 failed, 1 warned");
            MigrationReport report = Json.read(passed.out(), MigrationReport.class);
            assertThat(report.phase()).isEqualTo(Phase.DONE);
            assertThat(report.id())
                    .as("the hold was taken up, and not built again")
                    .isEqualTo(3);
            assertThat(Postgres.query(sql, "SELECT twice FROM doubled")).containsExactly(List.of("12.00"));
        }
    }

    @Test
    void anAuditNeitherSeesNorEndsAColleaguesHold() throws IOException, SQLException {
        try (var cluster = LocalCluster.start(home, 1);
                Connection sql = cluster.connect(0)) {
            String limits = "CREATE VIEW limits AS SELECT %d AS most;";
            Path mine = Files.createDirectory(home.resolve("mine"));
            Files.writeString(mine.resolve("graph.sql"), GRAPH.formatted("amount") + limits.formatted(10));
            Files.writeString(
                    mine.resolve("tests.yml"),
                    "data_tests: [{name: t, sql: 'SELECT marts.revenue.total FROM shunt.marts.revenue, limits WHERE total > most'}]");
            assertThat(cluster.shunt("apply", mine.toString(), "--yes", "--track")
                            .exit())
                    .isZero();
            Postgres.execute(sql, "INSERT INTO orders VALUES (1, 'north', 'paid', 5); FLUSH");
            Path theirs = cluster.graph(GRAPH.formatted("amount") + limits.formatted(100));
            assertThat(cluster.shunt("apply", theirs.toString(), "--yes", "--hold", "--author", "bo")
                            .exit())
                    .isZero();

            Files.writeString(mine.resolve("graph.sql"), GRAPH.formatted("3 * amount") + limits.formatted(10));
            Result beside = cluster.shunt("apply", mine.toString(), "--yes", "--audit", "--no-wait");
            assertThat(beside.exit()).as("%s", beside).isEqualTo(Exit.ROLLED_BACK);

            for (int most : List.of(10, 1_000)) {
                Files.writeString(
                        theirs.resolve("tests.yml"),
                        "data_tests: [{name: t, sql: 'SELECT * FROM limits WHERE most > %d'}]".formatted(most));
                Result same = cluster.shunt("apply", theirs.toString(), "--yes", "--audit", "--author", "ci");
                assertThat(same.exit()).as("%s", same).isEqualTo(most == 10 ? Exit.WRONG_ANSWER : Exit.REFUSED);
                assertThat(Postgres.query(sql, "SELECT phase FROM shunt.migrations WHERE id = 2"))
                        .containsExactly(List.of("held"));
            }
        }
    }

    @Test
    void aDbtProjectsOwnTestsRun() throws SQLException {
        assertThat(test("examples/teashop").out()).contains("1 passed, 0 failed");
        try (var cluster = LocalCluster.start(home, 1);
                Connection sql = cluster.connect(0)) {
            cluster.apply(
                    "CREATE TABLE raw_orders (id BIGINT PRIMARY KEY, customer_id BIGINT, status TEXT, amount_cents INT, ordered_at TIMESTAMP)");
            Postgres.execute(sql, "INSERT INTO raw_orders VALUES (1, 1, 'paid', 0, '2026-04-07'); FLUSH");
            Result failed = cluster.shunt("apply", "examples/teashop", "--yes", "--audit");
            assertThat(failed.exit()).as("%s", failed).isEqualTo(Exit.ROLLED_BACK);
            assertThat(failed.out()).contains("revenue_is_positive", "2026-04-07");

            Postgres.execute(sql, "UPDATE raw_orders SET amount_cents = 5; FLUSH");
            Result passed = cluster.shunt("apply", "examples/teashop", "--yes", "--audit");
            assertThat(passed.exit()).as("%s", passed).isZero();
            assertThat(passed.out()).contains("2 passed, 0 failed");
        }
    }

    private static Result audit(LocalCluster cluster, String summed, String tests, String... flags) throws IOException {
        Path graph = cluster.graph(GRAPH.formatted(summed));
        Files.writeString(graph.resolve("tests.yaml"), "data_tests:\n" + tests);
        return cluster.shunt(Stream.concat(Stream.of("apply", graph.toString(), "--yes", "--audit"), Stream.of(flags))
                .toArray(String[]::new));
    }

    private Result test(String... arguments) {
        return LocalCluster.run(
                home,
                Map.of(),
                Stream.concat(Stream.of("./shunt", "test"), Stream.of(arguments))
                        .toList());
    }
}
