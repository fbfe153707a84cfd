package dev.shunt.coordinator.epoch;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.estimate.Pacing;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BuildPaceTest {
    private static final long MOST_ROWS = 1_000_000;
    private static final Pacing SHARE = new Pacing(Optional.of(400.0));

    @Test
    void aShareHoldsBackOnlyTheScansOfItsOwnMigration() {
        BuildPace pace = pace(Map.of(0, SHARE, 10, Pacing.FREE));
        long rows = 0;
        for (int millis = 1; millis <= 20_000; millis++) {
            Map<Integer, Long> granted = pace.grantScans(ofMillis(millis)).rowsByMigration();
            assertThat(granted).containsEntry(10, MOST_ROWS);
            rows += granted.get(0);
        }
        assertThat(rows).isBetween(20 * 400L - 1, 20 * 400L);
    }

    @Test
    void scansAreGrantedRowsOftenOnlyIfSomethingHoldsThemBack() {
        var free = new Limits(0, 0, Integer.MAX_VALUE);
        assertThat(new BuildPace(Map.of(0, Pacing.FREE), free, Duration.ZERO).holdsScansBack())
                .isFalse();
        assertThat(new BuildPace(Map.of(0, SHARE, 10, Pacing.FREE), free, Duration.ZERO).holdsScansBack())
                .isTrue();
        assertThat(pace(Map.of(0, Pacing.FREE)).holdsScansBack()).isTrue();
    }

    private static BuildPace pace(Map<Integer, Pacing> migrations) {
        return new BuildPace(migrations, new Limits(0, 0, MOST_ROWS), Duration.ZERO);
    }
}
