package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.planner.Plan;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The estimate of a join on a range follows the pairs that match, and not the product of a key's rows. */
class RangeJoinsTest {
    private static final int INVOICES = 8_000;
    private static final int DAYS = 400;
    private static final String TABLES = """
            CREATE TABLE invoices (id INT PRIMARY KEY, currency TEXT NOT NULL, day INT NOT NULL);
            CREATE TABLE rates (currency TEXT, day INT, usd INT, PRIMARY KEY (currency, day));
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LATERAL (SELECT usd FROM rates r WHERE r.currency = i.currency AND r.day <= i.day ORDER BY r.day DESC LIMIT 1) r ON true",
                "rates r ON r.currency = i.currency AND i.day BETWEEN r.day AND r.day + 2",
                "rates r ON r.currency = i.currency AND i.day BETWEEN r.day AND r.day + 30"
            })
    void theRowsAreNearThoseThatABuildTakes(String join) {
        try (var rig = new EstimateRig(TABLES)) {
            rig.load("rates", DAYS, day -> new Object[] {"EUR", day, day});
            rig.load("invoices", INVOICES, id -> new Object[] {id, "EUR", id * 7919 % DAYS});
            Plan plan = rig.plan(TABLES
                    + "CREATE VIEW v AS SELECT i.id, usd, count(*) FROM invoices i JOIN %s GROUP BY 1, 2"
                            .formatted(join));

            Estimate estimate = rig.forecast(plan, Observations.Traffic.NONE, Budget.UNLIMITED)
                    .estimate();
            long written = rig.engine().fill(plan.transition(), Long.MAX_VALUE).rowsWrittenByStore().values().stream()
                    .mapToLong(Long::longValue)
                    .sum();

            assertThat(estimate.rowsWritten()).isBetween(written / 3, written * 3);
            assertThat(estimate.rowsRead()).isLessThan(10 * written);
        }
    }
}
