package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Estimate;
import dev.shunt.planner.Plan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CountdownTest {
    private static final String TABLE = "CREATE TABLE events (id BIGINT PRIMARY KEY, kind BIGINT);";
    private static final long ROWS = 1_000_000;
    private static final Estimate TEN_SECONDS =
            new Estimate(10, 60, ROWS, 0, 0, 0, Estimate.Upkeep.NONE, Estimate.Basis.NONE, List.of());

    private Countdown countdown;
    private int fill;

    @BeforeEach
    void begin() {
        try (var rig = new EstimateRig(TABLE)) {
            Plan plan = rig.plan(TABLE + "CREATE MATERIALIZED VIEW v AS SELECT kind, count(*) FROM events GROUP BY 1;");
            fill = plan.work().get("v").fills().getFirst();
            countdown = new Countdown(TEN_SECONDS, plan.transition(), 0);
        }
    }

    @Test
    void anEstimateThatHoldsIsKept() {
        assertThat(countdown.dueAtMillis(0)).isEqualTo(10_000);
        countdown.count(Map.of(fill, ROWS / 2), Map.of());
        assertThat(countdown.dueAtMillis(5_000)).isEqualTo(10_000);
    }

    @Test
    void aSlowMigrationIsDueLater() {
        countdown.count(Map.of(fill, ROWS / 2), Map.of());
        assertThat(countdown.dueAtMillis(20_000)).isBetween(30_000L, 40_000L);
    }

    @Test
    void someTimeIsLeftHoweverManyRowsHaveBeenRead() {
        countdown.count(Map.of(fill, 2 * ROWS), Map.of());
        assertThat(countdown.dueAtMillis(20_000)).isGreaterThan(20_000);
    }

    @Test
    void theFillsOfAnotherTransitionDoNotCount() {
        countdown.count(Map.of(fill + 100, ROWS), Map.of());
        assertThat(countdown.dueAtMillis(0)).isEqualTo(10_000);
    }
}
