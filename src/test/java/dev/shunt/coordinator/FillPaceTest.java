package dev.shunt.coordinator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.estimate.Pacing;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FillPaceTest {
    private static final int FILL = 1;
    private static final long MOST_ROWS = 1_000_000;

    @Test
    void fillsTakeWhatTheWritesLeave() {
        assertThat(settled(rate(100_000), ofMillis(100), 100_000)).isBetween(65_000L, 75_000L);
        assertThat(settled(rate(100_000), ofMillis(600), 100_000)).isBetween(18_000L, 22_000L);
    }

    @Test
    void fillsDoNotStarveWhenTheWritesTakeAllTheTime() {
        assertThat(settled(rate(100_000), ofSeconds(2), 100_000)).isEqualTo(15_000);
    }

    @Test
    void fillsBackOffWhileWritesAreWaiting() {
        FillPace pace = rate(100_000);
        long before = pace.take(Duration.ZERO).rows();
        pace.observe(ofMillis(100), Set.of(FILL), true);
        assertThat(pace.take(Duration.ZERO).rows()).isEqualTo(before / 2);
    }

    @Test
    void shortEpochsOverruleAnEstimateThatWasFarTooGloomy() {
        var pace = new FillPace(
                new Pacing(50, Map.of(FILL, 1_000, 2, 1_000), Optional.empty()),
                MOST_ROWS,
                Duration.ZERO,
                Duration.ZERO);
        assertThat(pace.take(Duration.ZERO).rows()).isEqualTo(25);
        assertThat(settled(pace, ofMillis(10), 100_000)).isGreaterThan(20_000);
        assertThat(pace.take(Duration.ZERO).surcharges())
                .as("that of a fill which has not run stays")
                .isEqualTo(Map.of(2, 1_000));
    }

    @Test
    void theFloorGivesWayWhenRowsCostFarMoreThanWasEstimated() {
        assertThat(settled(rate(100_000), ofMillis(100), 1_000)).isLessThan(3_000);
    }

    @Test
    void aShareSpreadsThePiecesOut() {
        var pace = new FillPace(
                new Pacing(100_000, Map.of(), Optional.of(400.0)), MOST_ROWS, Duration.ZERO, Duration.ZERO);
        long rows = 0;
        for (Duration now = Duration.ZERO; now.compareTo(ofSeconds(20)) < 0; now = now.plusMillis(50)) {
            rows += pace.isDue(now) ? pace.take(now).rows() : 0;
        }
        assertThat(rows).isEqualTo(20 * 400);
    }

    private static FillPace rate(double estimatedRowsPerSecond) {
        return new FillPace(
                new Pacing(estimatedRowsPerSecond, Map.of(), Optional.empty()),
                MOST_ROWS,
                Duration.ZERO,
                Duration.ZERO);
    }

    private static long settled(FillPace pace, Duration writes, double trueRowsPerSecond) {
        for (int epoch = 0; epoch < 50; epoch++) {
            pace.observe(
                    writes.plusMillis((long) (1000 * pace.take(Duration.ZERO).rows() / trueRowsPerSecond)),
                    Set.of(FILL),
                    false);
        }
        return pace.take(Duration.ZERO).rows();
    }
}
