package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.planner.Plan;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Estimates down long chains of joins, where an error that is made at every level would compound. */
class KeyBoundsTest {
    private static final int LEVELS = 12;

    @Test
    void noMoreRowsChangeThanThereAre() {
        String graph = "CREATE TABLE a (id INT PRIMARY KEY, k INT NOT NULL, n INT NOT NULL, m INT);"
                + "CREATE MATERIALIZED VIEW v0 AS SELECT k, n, SUM(m%s) AS x FROM a GROUP BY k, n;"
                + chain("SELECT k, n, COALESCE(b.x, a.x) AS x FROM ABOVE a"
                        + " LEFT JOIN (SELECT k AS n, n AS k, x FROM ABOVE) b USING (k, n)");
        try (var rig = new EstimateRig(graph.formatted(""))) {
            rig.load("a", 25, id -> new Object[] {id, id / 5, id % 5, 1L});
            Plan plan = rig.plan(graph.formatted(" % 7"));

            Forecast forecast = rig.forecast(plan);

            assertThat(Judge.objections(forecast, Budget.UNLIMITED, 1L << 30)).isEmpty();
            assertThat(forecast.estimate().rowsWritten())
                    .isLessThanOrEqualTo(25L * plan.transition().stores().size());
        }
    }

    @Test
    void aFilterOfFewRowsStaysSmallWhereTotalsAreJoinedBackAtEveryLevel() {
        String graph = "CREATE TABLE t (id BIGINT PRIMARY KEY, owner BIGINT NOT NULL, x BIGINT NOT NULL);"
                + "CREATE MATERIALIZED VIEW v0 AS SELECT id, owner, x FROM t %s;"
                + chain(
                        "SELECT id, owner, LEAST(x, most) AS x FROM ABOVE"
                                + " JOIN (SELECT owner, MAX(x) AS most FROM ABOVE GROUP BY owner) m USING (owner)",
                        6);
        try (var rig = new EstimateRig(graph.formatted(""))) {
            rig.load("t", 10_000, id -> new Object[] {id, id, id * 7 % 1_000});

            assertWrittenWithinAFactorOfTwo(rig, rig.plan(graph.formatted("WHERE x >= 100")));
        }
    }

    @Test
    void aKeyThatIsCarriedThroughJoinsKeepsItsNumberOfValues() {
        String tables = """
                CREATE TABLE orders (id BIGINT PRIMARY KEY, rate BIGINT NOT NULL);
                CREATE TABLE parcels (id BIGINT PRIMARY KEY, order_id BIGINT NOT NULL);
                CREATE TABLE fees (id BIGINT PRIMARY KEY, fee BIGINT NOT NULL);
                """;
        try (var rig = new EstimateRig(tables)) {
            rig.glanceOnly();
            rig.load("orders", 15_000, id -> new Object[] {id, id % 7});
            rig.load("parcels", 30_000, id -> new Object[] {id, id * 7_919 % 15_000});
            rig.load("fees", 30_000, id -> new Object[] {id, id % 11});
            Plan plan = rig.plan(tables + """
                    CREATE MATERIALIZED VIEW v AS SELECT o.id, SUM(rate) AS rates, SUM(fee) AS fees
                    FROM parcels p JOIN orders o ON o.id = p.order_id LEFT JOIN fees f ON f.id = p.id GROUP BY o.id;
                    CREATE MATERIALIZED VIEW r AS SELECT fees, id, COUNT(*) FROM v JOIN orders USING (id) GROUP BY 1, 2, rate;
                    CREATE MATERIALIZED VIEW top AS SELECT id FROM v ORDER BY fees, id LIMIT 3;
                    """);

            assertWrittenWithinAFactorOfTwo(rig, plan);
        }
    }

    private static void assertWrittenWithinAFactorOfTwo(EstimateRig rig, Plan plan) {
        long estimated = rig.forecast(plan).estimate().rowsWritten();
        long written = rig.migrate(plan).rowsWrittenByStore().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        assertThat(estimated).isBetween(written / 2, written * 2);
    }

    private static String chain(String query) {
        return chain(query, LEVELS);
    }

    private static String chain(String query, int levels) {
        return IntStream.rangeClosed(1, levels)
                .mapToObj(level ->
                        "CREATE MATERIALIZED VIEW v" + level + " AS " + query.replace("ABOVE", "v" + (level - 1)) + ";")
                .collect(Collectors.joining());
    }
}
