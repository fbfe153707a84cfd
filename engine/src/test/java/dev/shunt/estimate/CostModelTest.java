package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.planner.Plan;
import dev.shunt.planner.wiring.Exclusions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Estimates from samples, against the rows that the engine then reads and writes. */
class CostModelTest {
    private static final int ORDERS = 30_000;
    private static final int CUSTOMERS = 5_000;
    private static final String TABLES = """
            CREATE TABLE orders (id BIGINT PRIMARY KEY, customer BIGINT NOT NULL, region BIGINT NOT NULL, amount BIGINT NOT NULL);
            CREATE TABLE customers (id BIGINT PRIMARY KEY, region BIGINT NOT NULL, tier BIGINT NOT NULL);
            """;
    private static final long MUCH_DISK = 100L << 30;

    private EstimateRig rig;

    /** A third of the orders are of customer 7. */
    @BeforeEach
    void load() {
        rig = new EstimateRig(TABLES);
        var random = new Random(1);
        rig.load("orders", ORDERS, id -> new Object[] {
            id, random.nextInt(3) == 0 ? 7 : random.nextLong(CUSTOMERS), random.nextLong(1_000), random.nextLong(10_000)
        });
        rig.load("customers", CUSTOMERS, id -> new Object[] {id, random.nextLong(1_000), id % 3});
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT region, sum(amount) FROM orders GROUP BY region",
                "SELECT customer, count(*) FROM orders GROUP BY customer",
                "SELECT region, amount, count(*) FROM orders GROUP BY region, amount",
                "SELECT region, amount, count(*) FROM orders WHERE amount < 200 GROUP BY region, amount",
                "SELECT region % 10 AS r, max(amount) FROM orders GROUP BY region % 10",
                "SELECT c.tier, o.amount, count(*) FROM orders o JOIN customers c ON o.customer = c.id GROUP BY c.tier, o.amount",
                "SELECT o.amount, c.id, count(*) FROM orders o JOIN customers c ON o.region = c.region GROUP BY o.amount, c.id",
                "SELECT * FROM (SELECT id, rank() OVER (PARTITION BY region ORDER BY amount) AS r FROM orders) t WHERE r <= 3"
            })
    void rowsAreWithinAFactorOfTwo(String query) {
        assertFits(rig.plan(with(query)));
    }

    /** The share of the keys that are excluded is of the demand, which no input of the new view reads. */
    @Test
    void aViewBelowLiveExclusionsKeepsItsRows() {
        String joined = "SELECT o.id, o.amount, c.region FROM orders o JOIN customers c ON o.customer = c.id";
        String totals = "CREATE VIEW totals AS SELECT region, sum(amount) FROM v GROUP BY 1;";
        rig.migrate(rig.plan(with(joined) + totals));
        String fewer = with(joined + " WHERE c.tier <> 0") + totals;
        rig.migrate(rig.plan(fewer));
        assertThat(rig.live().dataflow().stores())
                .anyMatch(store -> store instanceof Store.Index index
                        && Exclusions.areFedBy(index.inputs().getFirst().flow()));
        rig.glanceOnly();

        assertFits(rig.plan(fewer + "CREATE VIEW w AS SELECT -id AS id, sum(amount) FROM v GROUP BY 1;"));
    }

    /** A region has 30 orders. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "lead(id) OVER w; -id; n IS NULL",
                "lag(amount, 12) OVER w; -id; n > 0",
                "count(*) OVER (PARTITION BY region); -id; n > 1",
                "count(*) OVER w; -id; n > 1",
                "sum(amount % 2) OVER w; region, n; TRUE"
            })
    void viewsThatTestOrGroupByANewWindowCallKeepTheirRows(String call, String key, String test) {
        String live = with("SELECT id, lag(amount) OVER (PARTITION BY region ORDER BY id) FROM orders");
        rig.migrate(rig.plan(live));
        Plan plan = rig.plan(live + """
                CREATE VIEW w AS SELECT %s, count(*) FROM (
                  SELECT id, region, %s AS n FROM orders WINDOW w AS (PARTITION BY region ORDER BY id)) o
                WHERE %s GROUP BY %1$s;""".formatted(key, call, test));

        long expected = rig.forecast(plan).estimate().rowsWritten();

        long written = rig.migrate(plan).rowsWrittenByStore().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        // A few neighbours have their end more often than a partition does.
        assertThat(expected).isBetween(written / 2, 6 * written);
    }

    @Test
    void eachPartitionOfANewRankingHasASecondRow() {
        Plan plan = rig.plan(with("""
                SELECT -id AS id, count(*) FROM (SELECT id, row_number() OVER (PARTITION BY region ORDER BY amount, id) AS n FROM orders) o
                WHERE n = 2 GROUP BY 1"""));
        StoreId groups = plan.transition().stores().stream()
                .filter(Store.Groups.class::isInstance)
                .findFirst()
                .orElseThrow()
                .id();

        WorkCount count =
                rig.model(plan, Observations.Traffic.NONE, Budget.UNLIMITED).count();

        assertThat(count.stores().get(groups).rowsWritten).isBetween(500.0, 2_000.0);
    }

    @Test
    void aPatchThatDropsMostRowsIsToldFromOneThatDropsFew() {
        String query = "SELECT region, amount, count(*) FROM orders WHERE amount < %d GROUP BY region, amount";
        rig.migrate(rig.plan(with(query.formatted(10_000))));

        assertThat(Stream.of(500, 9_000)
                        .map(bound -> rig.model(
                                                rig.plan(with(query.formatted(bound))),
                                                Observations.Traffic.NONE,
                                                Budget.UNLIMITED)
                                        .forkChoice()
                                        .secondsSaved()
                                > 0))
                .containsExactly(true, false);
    }

    @Test
    void aRunningConcatenationGrowsWithItsPartitions() {
        String query =
                "SELECT max(length(path)) FROM (SELECT string_agg(amount::TEXT, '>') OVER (PARTITION BY %s ORDER BY id) AS path FROM orders) p";
        ToDoubleFunction<String> steps = key -> rig.forecast(rig.plan(with(query.formatted(key))))
                .estimate()
                .basis()
                .stepsPerShard();

        assertThat(steps.applyAsDouble("customer")).isGreaterThan(20 * steps.applyAsDouble("amount"));
    }

    /** It holds for every order's own customer, and for hardly any other. */
    @Test
    void aConditionOnBothSidesIsNotJudgedByPairsThatWereMadeUp() {
        rig.glanceOnly();
        Plan plan = rig.plan(with(
                "SELECT o.id FROM orders o JOIN customers c ON c.id = o.id / 6 AND o.id + c.tier BETWEEN c.id * 6 AND c.id * 6 + 9"
                        + " ORDER BY amount, o.id LIMIT 3"));
        StoreId top = plan.transition().stores().stream()
                .filter(Store.Ranking.class::isInstance)
                .findFirst()
                .orElseThrow()
                .id();

        WorkCount count =
                rig.model(plan, Observations.Traffic.NONE, Budget.UNLIMITED).count();

        assertThat(count.stores().get(top).rowsWritten).isGreaterThan(ORDERS / 5.0);
    }

    @Test
    void aPartitionThatLiesOnOneShardTakesLonger() {
        String query = "SELECT id, sum(amount) OVER (PARTITION BY id %% %d ORDER BY id) FROM orders";
        IntToDoubleFunction steps = partitions -> EstimateRig.enlarged(
                        rig.engine(), rig.live(), rig.plan(with(query.formatted(partitions))), 1_000)
                .basis()
                .stepsPerShard();

        assertThat(steps.applyAsDouble(1)).isGreaterThan(2 * steps.applyAsDouble(1_000));
    }

    @Test
    void aPatchUnderARunningTotalChangesTheRowsAfterIt() {
        String query =
                "SELECT id, total, count(*) FROM (SELECT id % 7 AS id, sum(amount) OVER (PARTITION BY region ORDER BY id) AS total FROM orders WHERE amount < MOST) r GROUP BY 1, 2";
        rig.migrate(rig.plan(with(query.replace("MOST", "10000"))));

        assertFits(rig.plan(with(query.replace("MOST", "9700"))));
    }

    /** Each has under a hundredth of the rows, but some node gets far more of them than the others. */
    @Test
    void severalLargePartitionsFallOnOneNode() {
        IntToDoubleFunction share = partitions -> Skew.of(
                        new Sample(IntStream.range(0, 2_000)
                                .mapToObj(row -> new Sample.Row(new Object[] {row % partitions}, 1_000, row))
                                .toList()),
                        List.of(0))
                .ofFullestNode(0.075, 40);

        assertThat(share.applyAsDouble(120)).isBetween(0.13, 0.16);
        assertThat(share.applyAsDouble(2_000)).isEqualTo(0.075);
    }

    @Test
    void theBoundStopsWideningAtTheShareThatBackfillsKeep() {
        Plan plan = rig.plan(with("SELECT region, amount, count(*) FROM orders GROUP BY region, amount"));

        assertThat(allowanceBeyondTheDoubt(plan, 8)).isCloseTo(allowanceBeyondTheDoubt(plan, 2), within(1e-6));
    }

    @Test
    void aGlanceIsRoughlyRightToo() {
        rig.glanceOnly();
        assertFits(
                rig.plan(
                        with(
                                "SELECT c.tier, o.region, count(*) FROM orders o JOIN customers c ON o.customer = c.id GROUP BY 1, 2")));
    }

    @Test
    void anEditOfLiveGroupsIsEstimatedFromThem() {
        rig.migrate(rig.plan(with("SELECT region, amount, count(*) FROM orders GROUP BY region, amount")));
        assertFits(rig.plan(with("SELECT region, count(*) FROM orders GROUP BY region")));
    }

    @Test
    void anAggregateThatIsAddedToWideGroupsTakesNoMoreDiskThanInNarrowOnes() {
        String wide = IntStream.range(2, 40)
                .mapToObj(i -> "sum(amount %% %d) AS s%d, ".formatted(100 * i, i))
                .collect(Collectors.joining());

        assertThat(diskOfOneMoreSum(wide)).isEqualTo(diskOfOneMoreSum(""));
    }

    private long diskOfOneMoreSum(String others) {
        String query = "SELECT customer, " + others + "count(*) AS n MORE FROM orders GROUP BY customer";
        rig.migrate(rig.plan(TABLES));
        rig.migrate(rig.plan(with(query.replace("MORE", ""))));
        return rig.forecast(rig.plan(with(query.replace("MORE", ", sum(region) AS r"))))
                .estimate()
                .basis()
                .diskBytes();
    }

    @Test
    void aScanCostsByWhatItsRowsAdd() {
        double rejected = atThousandTimes("count(*)", "amount < 0").basis().stepsPerShard();
        double summed = atThousandTimes("sum(amount)", "true").basis().stepsPerShard();
        double kept = atThousandTimes("max(id)", "true").basis().stepsPerShard();

        assertThat(summed).isGreaterThan(3 * rejected);
        assertThat(kept).isGreaterThan(2 * summed);
    }

    @Test
    void rowsThatAddUpBeforeTheyAreSentTakeLittleDisk() {
        assertThat(atThousandTimes("sum(amount)", "true").basis().diskBytes()).isLessThan(ORDERS * 1_000L);
    }

    private Estimate atThousandTimes(String aggregate, String filter) {
        Plan plan = rig.plan(with("SELECT region, id %% 10 AS digit, %s FROM orders WHERE %s GROUP BY 1, 2"
                .formatted(aggregate, filter)));
        return EstimateRig.enlarged(rig.engine(), rig.live(), plan, 1_000);
    }

    @Test
    void theBoundWidensWhereWritesLeaveOnlyTheFloor() {
        Plan plan = rig.plan(with("SELECT region, amount, count(*) FROM orders GROUP BY region, amount"));

        assertThat(allowanceBeyondTheDoubt(plan, 0.1)).isCloseTo(0, within(1e-6));
        assertThat(allowanceBeyondTheDoubt(plan, 1.0)).isGreaterThan(150_000 / Speed.FIRST_GUESS.stepsPerSecond());
    }

    private double allowanceBeyondTheDoubt(Plan plan, double epochSeconds) {
        Estimate estimate = rig.forecast(plan, new Observations.Traffic(1, epochSeconds, Map.of()), Budget.UNLIMITED)
                .estimate();
        return estimate.upperSeconds() - CostModel.upperSeconds(estimate.seconds(), epochSeconds, Speed.FIRST_GUESS);
    }

    @Test
    void aJoinThatWouldFillTheDiskIsRefusedWithoutAnyLimit() {
        Forecast forecast = rig.forecast(
                rig.plan(
                        with(
                                "SELECT a.amount, b.id, count(*) FROM orders a JOIN orders b ON a.customer = b.customer AND a.amount < b.amount GROUP BY a.amount, b.id")));

        assertThat(forecast.estimate().rowsWritten()).isBetween(25_000_000L, 100_000_000L);
        assertThat(Judge.explain(Judge.objections(forecast, Budget.UNLIMITED, 280 << 20), List.of()))
                .contains("more disk");
        assertThat(Judge.objections(forecast, Budget.UNLIMITED, MUCH_DISK)).isEmpty();
    }

    @Test
    void aHotKeyIsNoReasonToRefuseAsNoEpochHasToHoldIt() {
        String join =
                "SELECT a.id, b.id AS other, count(*) FROM orders a FULL JOIN orders b ON a.%1$s = b.%1$s GROUP BY a.id, b.id";
        Forecast hot = rig.forecast(rig.plan(with(join.formatted("customer"))));
        Forecast even = rig.forecast(rig.plan(with(join.formatted("region"))));

        assertThat(Judge.objections(hot, Budget.UNLIMITED, MUCH_DISK)).isEmpty();
        assertThat(Judge.objections(even, Budget.UNLIMITED, MUCH_DISK)).isEmpty();
    }

    @Test
    void aRowWithMillionsOfPartnersIsWarnedOfUnlessTheyAreAggregatedFirst() {
        String join = "SELECT c.tier, sum(o.id) FROM %s o JOIN customers c ON o.customer = c.id GROUP BY c.tier";
        String totals = "(SELECT customer, sum(id) AS id FROM orders GROUP BY customer)";

        assertThat(hotRowAtThousandTimes(join.formatted("orders")))
                .hasValueSatisfying(row -> assertThat(row.partners()).isGreaterThan(1_000_000));
        assertThat(hotRowAtThousandTimes(join.formatted(totals))).isEmpty();
    }

    private Optional<Estimate.HotRow> hotRowAtThousandTimes(String query) {
        return EstimateRig.enlarged(rig.engine(), rig.live(), rig.plan(with(query)), 1_000)
                .upkeep()
                .hotRow();
    }

    @Test
    void aGraphThatCannotBeKeptFreshIsRefusedWithoutAnyLimit() {
        Plan plan = rig.plan(
                with(
                        "SELECT o.amount, c.id, count(*) FROM orders o JOIN customers c ON o.region % 2 = c.region % 2 GROUP BY o.amount, c.id"));
        StoreId orders = rig.live().catalog().tables().get("orders").store().id();
        Forecast busy =
                rig.forecast(plan, new Observations.Traffic(0.1, 0.05, Map.of(orders, 5_000.0)), Budget.UNLIMITED);
        Forecast calm = rig.forecast(plan, new Observations.Traffic(0.1, 0.05, Map.of(orders, 5.0)), Budget.UNLIMITED);

        assertThat(Judge.explain(Judge.objections(busy, Budget.UNLIMITED, MUCH_DISK), List.of()))
                .contains("could not keep the new graph fresh", "changes a second, and clients send 5,000.");
        assertThat(Judge.objections(calm, Budget.UNLIMITED, MUCH_DISK)).isEmpty();
    }

    private void assertFits(Plan plan) {
        Estimate estimate = rig.forecast(plan).estimate();
        EpochOutcome outcome = rig.migrate(plan);
        long read = sum(outcome.rowsScannedByFill());
        long written = sum(outcome.rowsWrittenByStore());
        assertThat(estimate.rowsRead()).as("rows read").isBetween(read / 2, read * 2);
        assertThat(estimate.rowsWritten()).as("rows written").isBetween(written / 2, written * 2);
    }

    private static long sum(Map<Integer, Long> rows) {
        return rows.values().stream().mapToLong(Long::longValue).sum();
    }

    private static String with(String query) {
        return TABLES + "CREATE MATERIALIZED VIEW v AS " + query + ";";
    }
}
