package dev.shunt.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Snapshot;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.testing.EngineRig;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables are far larger than their samples, and refer to each other at random. A wrong plan is that of other SQL, or a damaged one. */
class SampleCheckTest {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());
    private static final String TABLES = """
            CREATE TABLE orders (id INT PRIMARY KEY, shop INT, amount INT, rebate INT);
            CREATE TABLE payments (id INT PRIMARY KEY, order_id INT, paid INT);
            CREATE TABLE claims (id INT PRIMARY KEY, order_id INT, story TEXT);
            """;
    private static final int ROWS = 100_000;

    /** What is wanted, and what is planned in its place. */
    private static final List<List<String>> MISTAKES = List.of(
            List.of("count(*)", "count(rebate)"),
            List.of("count(DISTINCT rebate)", "count(rebate)"),
            List.of("sum(DISTINCT rebate)", "sum(rebate)"),
            List.of("max(rebate)", "min(rebate)"),
            List.of("avg(coalesce(rebate, 0))", "avg(rebate)"),
            List.of("sum(rebate)", "sum(abs(rebate))"),
            List.of("count(*) FILTER (WHERE rebate >= 17)", "count(*) FILTER (WHERE rebate > 17)"),
            List.of(
                    "sum(amount * rebate % 997)",
                    "sum(amount * rebate % 997) + count(*) FILTER (WHERE amount * rebate % 97 = 13)"));

    private static final Planner PLANNER = new Planner();
    private static EngineRig rig;
    private static Plan tables;

    @BeforeAll
    static void load() {
        rig = EngineRig.inMemory(2, 4, 1);
        tables = PLANNER.plan(GraphVersion.EMPTY, List.of(new SourceFile("graph.sql", TABLES)), OPTIONS, 1);
        var random = new Random(1);
        write("orders", id -> new Object[] {
            id, random.nextLong(8), random.nextLong(1_000), id % 9 == 0 ? null : random.nextLong(-5, 40)
        });
        write("payments", id -> new Object[] {id, random.nextLong(ROWS), random.nextLong(1_000)});
        write("claims", id ->
                new Object[] {id, random.nextLong(ROWS), id < 12 || id >= ROWS - 12 ? "x".repeat(600_000) : ""});
    }

    private static void write(String name, LongFunction<Object[]> row) {
        var table = tables.next().catalog().tables().get(name);
        rig.write(
                tables.next().dataflow(),
                LongStream.range(0, ROWS)
                        .mapToObj(id -> EngineRig.upsert(table, row.apply(id)))
                        .toList());
    }

    @AfterAll
    static void close() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "amount > (abs(shop) + 1) * 90",
                "amount > abs(rebate) * 20 + 300 OR amount > abs(shop) * 20 + 900",
                "amount * shop > 1500 AND amount < 5000 - shop",
                "id % 1000 + amount BETWEEN 900 AND 1300 + shop",
                "shop IN (SELECT shop FROM orders GROUP BY 1 HAVING sum(amount) > 20 * max(abs(id) % 1000 + 500))",
                "EXISTS (SELECT 1 FROM payments p WHERE p.order_id = orders.id AND paid > abs(shop) * 30 + 200)"
            })
    void itShowsMistakesThatFewMadeUpRowsDoNot(String filter) {
        String view = "SELECT shop, sum(id) AS ids%s FROM orders WHERE " + filter.replace("%", "%%") + " GROUP BY shop";
        Plan live = plan(tables, view.formatted(""));
        var passed = new ArrayList<String>();
        for (List<String> mistake : MISTAKES) {
            String wanted = view.formatted(", " + mistake.getFirst());
            Plan wrong =
                    RehearsingPlannerTest.claiming(graph(wanted), plan(live, view.formatted(", " + mistake.getLast())));
            if (check(live, wrong).wrong().isEmpty()) {
                passed.add(mistake.getLast());
            }
            assertThat(check(live, plan(live, wanted))).satisfies(SampleCheckTest::comparesTheView);
        }

        assertThat(passed).isEmpty();
    }

    @Test
    void tablesThatReferToOneKeyMeetInTheirSamples() {
        String view = """
                SELECT shop, sum(paid) FROM orders o JOIN payments p ON p.order_id = o.id JOIN claims c ON c.order_id = o.id
                WHERE %s GROUP BY shop""";
        Plan live = plan(tables, view.formatted("true"));
        Plan patch = plan(live, view.formatted("amount * 7 % 50 <> 3"));

        comparesTheView(check(live, patch));
        assertThat(check(live, RehearsingPlannerTest.withoutRetractions(patch)).wrong())
                .isPresent();
    }

    @Test
    void aViewThatWaitsForLargerGroupsGetsThem() {
        comparesTheView(
                check(
                        tables,
                        plan(
                                tables,
                                "SELECT o.id FROM orders o JOIN payments p ON p.order_id = o.id GROUP BY o.id HAVING count(*) > 30")));
    }

    @Test
    void longRowsAtTheEndsOfATableAreSkipped() {
        comparesTheView(
                check(tables, plan(tables, "SELECT order_id, count(*) FROM claims WHERE story = '' GROUP BY 1")));
    }

    @Test
    void oneThatStaysEmptyDoesNotCountAsCompared() {
        assertThat(check(tables, plan(tables, "SELECT shop FROM orders GROUP BY shop HAVING count(*) > 10000")))
                .isEqualTo(SampleCheck.Result.NOTHING);
    }

    private static void comparesTheView(SampleCheck.Result result) {
        assertThat(result.wrong()).isEmpty();
        assertThat(result.examples()).containsOnlyKeys("v");
    }

    /** Only the tables have been built, so it cannot rest on any other store. */
    private static SampleCheck.Result check(Plan live, Plan plan) {
        List<ViewDefinition> views = PLANNER.read(plan.next().sources()).views();
        try (Snapshot snapshot = rig.snapshot(live.next().catalog())) {
            SampleCheck.Result result = new SampleCheck(live.next(), plan, views).run(snapshot);
            assertThat(snapshot.rowsScanned()).isLessThan(ROWS / 2);
            return result;
        }
    }

    private static Plan plan(Plan live, String view) {
        return PLANNER.plan(live.next(), graph(view), OPTIONS, live.nextFreeNumber());
    }

    private static List<SourceFile> graph(String view) {
        return List.of(new SourceFile("graph.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + view));
    }
}
