package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Estimate;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.planner.Plan;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CountdownTest {
    private static final String TABLE = "CREATE TABLE events (id BIGINT PRIMARY KEY, kind BIGINT);";
    private static final long ROWS = 1_000_000;
    private static final Estimate TEN_SECONDS =
            new Estimate(10, 60, ROWS, 0, 0, 0, Estimate.Upkeep.NONE, Estimate.Basis.NONE, List.of());

    private Countdown countdown;
    private Dataflow transition;
    private int fill;

    @BeforeEach
    void begin() {
        try (var rig = new EstimateRig(TABLE)) {
            Plan plan = rig.plan(TABLE + "CREATE MATERIALIZED VIEW v AS SELECT kind, count(*) FROM events GROUP BY 1;");
            fill = plan.work().get("v").fills().getFirst();
            transition = plan.transition();
            countdown = new Countdown(TEN_SECONDS, Pacing.FREE, transition, 0);
        }
    }

    @Test
    void anEstimateThatHoldsIsKept() {
        assertThat(countdown.dueAtMillis(0)).isEqualTo(10_000);
        countdown.count(Map.of(fill, ROWS / 2), Map.of());
        assertThat(countdown.dueAtMillis(5_000)).isEqualTo(10_000);
    }

    @Test
    void theTimeLeftFallsWithScansThatAreHeldBackThoughNoRowIsWrittenYet() {
        var writesAll = new Estimate(10, 60, ROWS, ROWS, 0, 0, Estimate.Upkeep.NONE, Estimate.Basis.NONE, List.of());
        countdown = new Countdown(writesAll, new Pacing(Optional.of(ROWS / 10.0)), transition, 0);

        for (long second = 1; second < 10; second++) {
            countdown.count(Map.of(fill, ROWS / 10), Map.of());
            assertThat(countdown.dueAtMillis(1_000 * second)).isBetween(9_990L, 10_010L);
        }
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
