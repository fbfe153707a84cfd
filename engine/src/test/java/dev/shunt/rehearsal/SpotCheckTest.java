package dev.shunt.rehearsal;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.rehearsal.SpotCheck.Outcome;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shop 0 has more orders than any rehearsal makes up. A wrong plan is stood in for by that of other SQL, or a damaged one. */
class SpotCheckTest {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());
    private static final String TABLES = """
            CREATE TABLE orders (id INT PRIMARY KEY, shop INT, amount INT);
            CREATE TABLE shops (shop INT PRIMARY KEY, town TEXT);
            """;
    private static final String LARGE =
            "SELECT shop, sum(amount) FROM orders WHERE %s GROUP BY shop HAVING count(*) > 16500";
    private static final int ORDERS = 18_000;
    private static final int ENOUGH_ROWS = 100_000;

    private final Planner planner = new Planner();
    private final EngineRig rig = EngineRig.inMemory(2, 4, 1);

    private Plan live;

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void aWrongPatchBehindAHugeGroupPassesItsRehearsalAndIsCaught() {
        start(LARGE.formatted("true"));
        String edited = LARGE.formatted("amount <> 7");
        Plan wrong = RehearsingPlannerTest.withoutRetractions(plan(edited));
        var rehearser = new Rehearser(live.next(), wrong, planner.read(graph(edited)));

        assertThat(rehearser.rehearse(Duration.ofMinutes(1))).isInstanceOf(RehearsalOutcome.Passed.class);
        assertThat(rehearser.unreached()).containsExactly("v");
        assertThat(check(edited, wrong, ENOUGH_ROWS))
                .isEqualTo(new Outcome.Different("it lacks ('0', '840310') and has too many of ('0', '841500')"));
    }

    @Test
    void aMistakeThatOnlyRepeatedValuesShowIsCaughtInAViewWhoseRowsHadToBeSought() {
        assertThat(isCaught("count(DISTINCT amount)", "count(amount)")).isTrue();
    }

    @Test
    void soIsOneThatOnlyRareValuesShow() {
        boolean isCaught = isCaught("count(*) FILTER (WHERE id - amount <> 700)", "count(*)");

        promised(() -> assertThat(isCaught).isTrue());
    }

    /** Whether the rehearsal fails, or leaves the view to a check, which the real rows do not pass. */
    private boolean isCaught(String wanted, String planned) {
        String view = "SELECT shop, sum(id)%s FROM orders WHERE amount > (abs(shop) + 1) * 90 GROUP BY shop";
        start(view.formatted(""));
        String edited = view.formatted(", " + wanted);
        Plan wrong = RehearsingPlannerTest.claiming(graph(edited), plan(view.formatted(", " + planned)));
        assertThat(check(edited, wrong, ENOUGH_ROWS)).isInstanceOf(Outcome.Different.class);

        var rehearser = new Rehearser(live.next(), wrong, planner.read(graph(edited)));
        return rehearser.rehearse(Duration.ofMinutes(1)) instanceof RehearsalOutcome.Failed
                || rehearser.unreached().contains("v");
    }

    @ParameterizedTest
    @CsvSource({"count(*) > 17000, count(*) > 16500", "count(*) > 16500, count(*) > 17000"})
    void missingAndSurplusRowsAreBothCaught(String planned, String wanted) {
        start("TABLE shops");
        String view = "SELECT shop FROM orders GROUP BY shop HAVING ";

        assertThat(check(view + wanted, plan(view + planned), ENOUGH_ROWS)).isInstanceOf(Outcome.Different.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT shop, sum(amount) FROM orders GROUP BY shop HAVING count(*) > 16500",
                "SELECT id, town FROM orders LEFT JOIN shops USING (shop)",
                "SELECT town, avg(amount) FROM orders LEFT JOIN shops USING (shop) GROUP BY town",
                "SELECT nullif(shop, 0) AS k, count(*) FROM orders WHERE shop < 2 GROUP BY 1",
                "SELECT count(*), max(amount) FROM orders",
                "SELECT shop, town, rank() OVER (ORDER BY town) FROM shops",
                "SELECT shop FROM shops EXCEPT SELECT shop FROM orders"
            })
    void aRightPlanPasses(String view) {
        start("TABLE shops");

        assertThat(check(view, plan(view), ENOUGH_ROWS)).isEqualTo(new Outcome.Same());
    }

    @Test
    void anOrderThatLeavesAChoiceIsNoDifference() {
        start("TABLE shops");
        String view = "SELECT shop, row_number() OVER (ORDER BY %s) FROM shops";

        assertThat(check(view.formatted("shop / 100"), plan(view.formatted("shop DESC")), ENOUGH_ROWS))
                .isEqualTo(new Outcome.Undecided());
    }

    @Test
    void aViewIsComparedByKeyThoughItsTablesAreFarLargerThanTheAllowance() {
        start("TABLE shops");
        String view = "SELECT id, a.amount + %d AS due, b.shop FROM orders a JOIN orders b USING (id)";

        assertThat(check(view.formatted(1), plan(view.formatted(2)), ORDERS / 2, SpotCheck::compareQuickly))
                .isInstanceOf(Outcome.Different.class);
    }

    @ParameterizedTest
    @CsvSource({"id, true", "amount, false"})
    void aViewThatWasComparedOnASampleIsReadOnlyByKey(String key, boolean isStoredKey) {
        start("TABLE shops");
        String view = "SELECT " + key + ", count(*) + %d FROM orders GROUP BY 1";
        List<Object[]> examples = List.<Object[]>of(new Object[] {7L, 0L});

        assertThat(check(
                        view.formatted(1),
                        plan(view.formatted(2)),
                        ENOUGH_ROWS,
                        (check, own) -> check.compareByKeys(own, examples)))
                .isInstanceOf(isStoredKey ? Outcome.Different.class : Outcome.Undecided.class);
    }

    @Test
    void aViewThatNeedsMoreRowsThanTheAllowanceIsUndecidedUntilItsInputsAreScanned() {
        start("TABLE shops");
        String view = "SELECT shop, sum(amount) FROM orders WHERE amount = 7 GROUP BY shop";

        Plan plan = plan(view);
        assertThat(check(view, plan, ORDERS, SpotCheck::compareQuickly)).isEqualTo(new Outcome.Undecided());
        assertThat(check(view, plan, ORDERS)).isEqualTo(new Outcome.Same());
    }

    @Test
    void aWrongPlanOfSuchAViewIsCaughtToo() {
        start("TABLE shops");
        String view = "SELECT shop, sum(amount) FROM orders WHERE amount = %d GROUP BY shop";

        Outcome outcome = check(view.formatted(7), plan(view.formatted(8)), ORDERS);

        promised(() -> assertThat(outcome).isInstanceOf(Outcome.Different.class));
    }

    @Test
    void theInputOfATotalIsScannedOnlyOnce() {
        start("TABLE shops");
        String view = "SELECT amount, count(*) FROM orders GROUP BY amount";
        Plan plan = plan(view);
        rig.fill(plan.transition(), 10_000);

        try (Snapshot snapshot = rig.snapshot(plan.next().catalog())) {
            var check = new SpotCheck(snapshot, plan.transition().storesById().keySet(), 100);

            assertThat(check.compare(planner.read(graph(view)).views().getFirst()))
                    .isEqualTo(new Outcome.Same());
            assertThat(snapshot.rowsScanned()).isBetween((long) ORDERS, ORDERS * 3L / 2);
        }
    }

    /** A scan of a remote shard reports an interrupt so, and clears it. */
    @Test
    void itEndsWithTheFirstScanThatIsCancelled() {
        start("TABLE shops");
        String view = "SELECT amount, count(*) FROM orders GROUP BY amount";
        Plan plan = plan(view);
        rig.fill(plan.transition(), 10_000);

        try (Snapshot snapshot = rig.snapshot(plan.next().catalog())) {
            var isCancelled = new AtomicBoolean(true);
            Set<StoreId> all = plan.transition().storesById().keySet();
            var stopped = new NextSnapshot(snapshot, all, Optional.of((flow, keyPrefix) -> {
                if (flow.source().stores().anyMatch(live.next().dataflow().storesById()::containsKey)
                        && isCancelled.getAndSet(false)) {
                    throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
                }
                return snapshot.scan(flow, keyPrefix);
            }));
            var check = new SpotCheck(stopped, all, 100_000);

            assertThatThrownBy(() ->
                            check.compare(planner.read(graph(view)).views().getFirst()))
                    .hasMessageContaining("canceling");
        }
    }

    /** Over the first orders alone, the large group is small enough. In truth only the other is, and the plan loses it. */
    @Test
    void keysThatWereGuessedWronglyDoNotHideAMissingRow() {
        start("TABLE shops");
        String view =
                "SELECT amount = 8, count(*) FROM orders WHERE amount <> 8 OR id = 17908 GROUP BY 1 HAVING count(*) < %d";

        assertThat(check(view.formatted(1_000), plan(view.formatted(1)), 100)).isInstanceOf(Outcome.Different.class);
    }

    @Test
    void soIsOneThatLosesAllRows() {
        start("TABLE shops");
        String view = "SELECT town, sum(amount) FROM orders JOIN shops USING (shop) GROUP BY town HAVING count(*) > ";

        assertThat(check(view + 17_000, plan(view + 18_000), 2_000)).isInstanceOf(Outcome.Different.class);
    }

    /** Each plan gives another of the answers that SQL allows. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM orders ORDER BY shop%s LIMIT 1 | , amount DESC
            SELECT max(round(1, amount %% 2%s))::text FROM orders WHERE amount < 2 | * 0
            SELECT max(round(1, amount %% 2%s))::text FROM orders WHERE amount < 2 | * 0 + 1
            """)
    void aChoiceIsNoDifferenceBeyondTheAllowanceEither(String view, String choice) {
        start("TABLE shops");

        assertThat(check(view.formatted(""), plan(view.formatted(choice)), 2_000))
                .isNotInstanceOf(Outcome.Different.class);
    }

    @Test
    @ExpectedToFail(
            value = "A view with over 20,000 rows for the chosen keys is not compared, so a wrong plan would go live",
            withExceptions = BrokenPromise.class)
    void aWrongPlanOfOneHugePartitionIsCaught() {
        start("TABLE shops");
        String view = "SELECT id, rank() OVER (ORDER BY id) + %d FROM (TABLE orders UNION ALL TABLE orders) twice";

        Outcome outcome = check(view.formatted(1), plan(view.formatted(2)), ORDERS);

        promised(() -> assertThat(outcome).isInstanceOf(Outcome.Different.class));
    }

    @Test
    void lookupsFromALargeTableAreGivenUpEarlyEnoughToLeaveRowsForTheOtherScans() {
        var allowance = new ScanAllowance(ENOUGH_ROWS);
        Runnable pay = allowance.open(new Source.Unit(), false, rows -> rows < 1_000_000);
        IntStream.range(0, 2_000).forEach(_ -> pay.run());

        assertThatThrownBy(() -> IntStream.range(0, 1_000).forEach(_ -> pay.run()))
                .hasMessageContaining("too many rows");
        assertThatThrownBy(() -> allowance.checkWhole(new Source.Unit()))
                .as("a second scan for all rows is not begun")
                .hasMessageContaining("too many rows");
    }

    private void start(String view) {
        live = planner.plan(GraphVersion.EMPTY, graph(view), OPTIONS, 1);
        rig.fill(live.transition(), 1_000);
        var tables = live.next().catalog().tables();
        rig.write(
                live.next().dataflow(),
                LongStream.range(0, ORDERS)
                        .mapToObj(id ->
                                EngineRig.upsert(tables.get("orders"), id, id < 17_000 ? 0 : id % 20 + 1, id % 100))
                        .toList());
        rig.write(
                live.next().dataflow(),
                LongStream.range(0, 30)
                        .mapToObj(shop -> EngineRig.upsert(tables.get("shops"), shop, "town " + shop % 4))
                        .toList());
    }

    private Plan plan(String view) {
        return planner.plan(live.next(), graph(view), OPTIONS, live.nextFreeNumber());
    }

    private Outcome check(String wanted, Plan plan, long rows) {
        return check(wanted, plan, rows, SpotCheck::compare);
    }

    private Outcome check(
            String wanted, Plan plan, long rows, BiFunction<SpotCheck, ViewDefinition, Outcome> comparison) {
        rig.fill(plan.transition(), 10_000);
        ViewDefinition view = planner.read(graph(wanted)).views().getFirst();
        try (Snapshot snapshot = rig.snapshot(plan.next().catalog())) {
            return comparison.apply(
                    new SpotCheck(snapshot, plan.transition().storesById().keySet(), rows), view);
        }
    }

    private static List<SourceFile> graph(String view) {
        return List.of(new SourceFile("graph.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + view));
    }
}
