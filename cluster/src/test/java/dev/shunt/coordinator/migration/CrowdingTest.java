package dev.shunt.coordinator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.change.PlanOptions;
import dev.shunt.estimate.BestDay;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.Pacing;
import dev.shunt.ledger.FillProgress;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.RunningMigration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A migration of 100 s, with a bound of 150 s, has just begun. It has reserved 10 GB, and adds 30% of load. */
class CrowdingTest {
    private static final long GB = 1L << 30;

    @Test
    void aShortOneFitsInALittleRoomAndALongOneWaits() {
        assertThat(reasons(window(160), forecast(2, 0, 0.1), Optional.empty())).isEmpty();
        assertThat(reasons(window(160), forecast(20, 0, 0.1), Optional.empty()))
                .containsExactly("beside this one it could pass its window");
        assertThat(reasons(Optional.empty(), forecast(2_000, 0, 0.1), Optional.empty()))
                .isEmpty();
    }

    @Test
    void itsOwnWindowMustHoldAtHalfItsSpeed() {
        assertThat(reasons(Optional.empty(), forecast(10, 0, 0.1), window(26))).isEmpty();
        assertThat(reasons(Optional.empty(), forecast(10, 0, 0.1), window(24)))
                .containsExactly("beside it this one could pass its window");
    }

    @Test
    void diskAndLoadAreCountedTogether() {
        assertThat(reasons(Optional.empty(), forecast(1, 4 * GB, 0.6), Optional.empty()))
                .isEmpty();
        assertThat(reasons(Optional.empty(), forecast(1, 6 * GB, 0.1), Optional.empty()))
                .containsExactly("the disks may not have room for both");
        assertThat(reasons(Optional.empty(), forecast(1, 0, 0.8), Optional.empty()))
                .containsExactly("the cluster may not be able to keep both fresh");
    }

    private static Collection<String> reasons(Optional<Long> itsWindow, Forecast own, Optional<Long> ownWindow) {
        var other = new Migration(
                1,
                null,
                null,
                null,
                List.of(),
                List.of(),
                forecast(100, 0, 0.3).estimate(),
                Pacing.FREE,
                10 * GB,
                itsWindow,
                0,
                new PlanOptions(false, false, false, Optional.empty()));
        var running = new RunningMigration(
                other,
                false,
                FillProgress.none(1),
                0,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
        var budget = new Budget(ownWindow, Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty());
        return new Crowding(List.of(running), own, budget, 15 * GB, 0)
                .migrationsInTheWay()
                .values();
    }

    private static Optional<Long> window(long seconds) {
        return Optional.of(1000 * seconds);
    }

    private static Forecast forecast(double seconds, long diskBytes, double load) {
        var estimate = new Estimate(
                seconds,
                1.5 * seconds,
                0,
                0,
                diskBytes,
                0,
                new Estimate.Upkeep(0, 0, 0, load, Optional.empty()),
                Estimate.Basis.NONE,
                List.of());
        return new Forecast(estimate, Pacing.FREE, 0, BestDay.IDLE, diskBytes, 0);
    }
}
