package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Estimate;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.planner.Plan;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the storage counters, and the estimate, say of edits to joins that change about one row in a hundred. */
class ChangedJoinsTest {
    private static final int ORDERS = 20_000;
    private static final int CUSTOMERS = 2_000;
    private static final String GRAPH = """
            CREATE TABLE orders (id BIGINT PRIMARY KEY, customer BIGINT NOT NULL, item BIGINT NOT NULL, amount BIGINT NOT NULL);
            CREATE TABLE customers (id BIGINT PRIMARY KEY, tier BIGINT NOT NULL);
            CREATE TABLE complaints (id BIGINT PRIMARY KEY, customer BIGINT NOT NULL);
            CREATE TABLE members (id BIGINT PRIMARY KEY, customer BIGINT NOT NULL);
            CREATE MATERIALIZED VIEW totals AS SELECT item, sum(amount) AS total, max(amount) AS most FROM orders o %s GROUP BY item;
            CREATE MATERIALIZED VIEW spread AS SELECT total, count(*) AS items FROM totals GROUP BY total;
            """;
    private static final String THROUGH_ORDERS =
            "WHERE item IN (SELECT p.item FROM orders p JOIN customers c ON c.id = p.customer AND c.tier > 0)";
    private static final String REPEATING = "LEFT JOIN complaints c ON c.customer = o.customer";

    private EstimateRig rig;

    /**
     * One customer in a hundred is of tier 0, has complained twice, and is no member. A third of the orders are of
     * customer 7, so one shard ends its scan of an index long after the others.
     */
    @BeforeEach
    void load() {
        rig = new EstimateRig(GRAPH.formatted(""));
        rig.lookAsCloselyAsANode();
        var random = new Random(1);
        rig.load("orders", ORDERS, id -> new Object[] {
            id, id % 3 == 0 ? 7 : random.nextLong(CUSTOMERS), random.nextLong(ORDERS / 2), random.nextLong(1_000_000)
        });
        rig.load("customers", CUSTOMERS, id -> new Object[] {id, id % 100});
        rig.load("complaints", CUSTOMERS / 50, id -> new Object[] {id, id / 2 * 100});
        rig.load("members", CUSTOMERS, id -> new Object[] {id, id % 100 == 0 ? id + 1 : id});
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void noRowIsTakenBackForWantOfAMatchThatIsStillToCome() {
        String ranking = GRAPH.formatted("")
                + "CREATE MATERIALIZED VIEW top AS SELECT id FROM orders %s ORDER BY amount, id LIMIT 3;";
        rig.migrate(rig.plan(ranking.formatted("")));
        Plan plan = rig.plan(ranking.formatted(THROUGH_ORDERS));

        EpochOutcome outcome = rig.engine().fill(plan.transition(), 200);

        assertThat(plan.transition().stores())
                .filteredOn(store ->
                        store instanceof Store.Ranking each && each.forkOf().isPresent())
                .as("both stages")
                .hasSize(2)
                .allSatisfy(fork -> assertThat(
                                outcome.rowsWrittenByStore().get(fork.id().number()))
                        .isBetween(1L, ORDERS / 40L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE NOT EXISTS (SELECT 1 FROM complaints c WHERE c.customer = o.customer)",
                "WHERE customer IN (SELECT customer FROM members)",
                "JOIN customers c ON c.id = o.customer AND c.tier > 0",
                THROUGH_ORDERS,
                REPEATING
            })
    void forksTakeOnlyTheGroupsThatDifferThereAndBack(String join) {
        for (String from : new String[] {join, ""}) {
            Plan plan = rig.plan(GRAPH.formatted(from));

            EpochOutcome outcome = rig.engine().fill(plan.transition(), 50);

            assertThat(plan.transition().stores())
                    .filteredOn(store -> store instanceof Store.Groups groups
                            && groups.forkOf().isPresent())
                    .hasSize(from.equals(THROUGH_ORDERS) ? 3 : 2)
                    .allSatisfy(fork -> assertThat(
                                    outcome.rowsWrittenByStore().get(fork.id().number()))
                            .isBetween(1L, ORDERS / 40L));
            rig.migrate(plan);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE NOT EXISTS (SELECT 1 FROM complaints c WHERE c.customer = o.customer)",
                "WHERE customer IN (SELECT customer FROM members)",
                "WHERE customer IN (SELECT customer FROM complaints)",
                "JOIN customers c ON c.id = o.customer AND c.tier > 0",
                "JOIN customers c ON c.id = o.customer AND c.tier > 50"
            })
    void theEstimateIsWithinAFactorOfTwo(String join) {
        Plan plan = rig.plan(GRAPH.formatted(join));
        Estimate estimate = rig.forecast(plan).estimate();
        EpochOutcome outcome = rig.migrate(plan);
        long read = sum(outcome.rowsScannedByFill());
        long written = sum(outcome.rowsWrittenByStore());

        assertThat(estimate.rowsRead()).as("rows read").isBetween(read / 2, read * 2);
        assertThat(estimate.rowsWritten()).as("rows written").isBetween(written / 2, written * 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE customer IN (SELECT customer FROM members)",
                "JOIN customers c ON c.id = o.customer AND c.tier > 0"
            })
    void removingAJoinWritesOnlyTheRowsThatItHidAndTheEstimateIsNoLower(String join) {
        rig.migrate(rig.plan(GRAPH.formatted(join)));
        Plan plan = rig.plan(GRAPH.formatted(""));
        Estimate estimate = rig.forecast(plan).estimate();
        long written = sum(rig.migrate(plan).rowsWrittenByStore());

        // The patch retracts the joined rows and inserts all. No sample shows how many of those cancel.
        assertThat(written).isLessThan(ORDERS / 20);
        assertThat(estimate.rowsWritten()).isBetween(written, 3L * ORDERS / 5);
    }

    @Test
    void theEstimateForRemovingAJoinIsWithinAFactorOfTwo() {
        rig.migrate(rig.plan(GRAPH.formatted("JOIN customers c ON c.id = o.customer AND c.tier > 0")));
        Plan plan = rig.plan(GRAPH.formatted(""));
        Estimate estimate = rig.forecast(plan).estimate();
        long written = sum(rig.migrate(plan).rowsWrittenByStore());

        assertThat(estimate.rowsWritten()).isBetween(written / 2, written * 2);
    }

    @Test
    @ExpectedToFail(
            value = "Where two samples share few keys, removing their join is overestimated many times",
            withExceptions = AssertionError.class)
    void soIsItFromSamplesThatShareFewKeys() {
        rig.glanceOnly();

        theEstimateForRemovingAJoinIsWithinAFactorOfTwo();
    }

    /** Samples cannot tell which groups will come out the same. */
    @Test
    void groupsThatAreComputedAgainAreEstimatedAsIfAllDiffered() {
        Plan plan = rig.plan(GRAPH.formatted("LEFT JOIN customers c ON c.id / 2 = o.customer / 2"));
        Estimate estimate = rig.forecast(plan).estimate();
        long written = sum(rig.migrate(plan).rowsWrittenByStore());

        assertThat(estimate.rowsWritten()).isBetween(written * 2 / 3, written * 3 / 2);
    }

    private static long sum(Map<Integer, Long> rows) {
        return rows.values().stream().mapToLong(Long::longValue).sum();
    }
}
