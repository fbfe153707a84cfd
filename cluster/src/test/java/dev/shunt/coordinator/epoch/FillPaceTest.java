package dev.shunt.coordinator.epoch;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.epoch.FillPace.Waiting;
import dev.shunt.dataflow.FillBudget;
import dev.shunt.estimate.Pacing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FillPaceTest {
    private static final int FILL = 1;
    private static final long MOST_ROWS = 1_000_000;

    /** What the last rounds of taking turns came to. */
    private record Settled(double rowsPerRound, Duration longestLag) {}

    @Test
    void fillsTakeWhatTheWritesLeave() {
        Settled quiet = settled(rate(100_000), ofMillis(100), 100_000, Waiting.WRITES);
        Settled busy = settled(rate(100_000), ofMillis(600), 100_000, Waiting.WRITES);
        assertThat(quiet.rowsPerRound).isBetween(90_000.0, 101_000.0);
        assertThat(busy.rowsPerRound).isBetween(45_000.0, 51_000.0);
        assertThat(List.of(quiet.longestLag, busy.longestLag)).allMatch(lag -> lag.compareTo(ofSeconds(2)) < 0);
    }

    @Test
    void theFirstPieceWaitsForNoWrite() {
        assertThat(rate(100_000).take(Duration.ZERO, Waiting.WRITES)).isPresent();
    }

    @Test
    void fillsBackOffButDoNotStarveBehindABacklog() {
        assertThat(settled(rate(100_000), ofSeconds(1), 100_000, Waiting.BACKLOG).rowsPerRound)
                .isBetween(15_000.0, 21_000.0);
        assertThat(settled(rate(100_000), ofMillis(100), 100_000, Waiting.BACKLOG).rowsPerRound)
                .isEqualTo(15_000);
    }

    @Test
    void shortEpochsOverruleAnEstimateThatWasFarTooGloomy() {
        var pace = new FillPace(
                new Pacing(50, Map.of(FILL, 1_000, 2, 1_000), Optional.empty()),
                MOST_ROWS,
                Duration.ZERO,
                Duration.ZERO);
        assertThat(pace.take(Duration.ZERO, Waiting.NOTHING).orElseThrow().rows())
                .isEqualTo(25);
        assertThat(settled(pace, ofMillis(10), 100_000, Waiting.WRITES).rowsPerRound)
                .isGreaterThan(20_000);
        assertThat(pace.besideWrites().surcharges())
                .as("that of a fill which has not run stays")
                .isEqualTo(Map.of(2, 1_000));
    }

    @Test
    void theFloorGivesWayWhenRowsCostFarMoreThanWasEstimated() {
        assertThat(settled(rate(100_000), ofMillis(100), 1_000, Waiting.WRITES).rowsPerRound)
                .isLessThan(3_000);
    }

    @Test
    void aShareSpreadsThePiecesOut() {
        var pace = new FillPace(
                new Pacing(100_000, Map.of(), Optional.of(400.0)), MOST_ROWS, Duration.ZERO, Duration.ZERO);
        long rows = 0;
        for (Duration now = Duration.ZERO; now.compareTo(ofSeconds(20)) < 0; now = now.plusMillis(50)) {
            rows += pace.take(now, Waiting.NOTHING).map(FillBudget::rows).orElse(0L);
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

    private static Settled settled(FillPace pace, Duration writes, double trueRowsPerSecond, Waiting waiting) {
        Duration now = Duration.ZERO;
        Settled last = null;
        for (int round = 0; round < 50; round++) {
            Duration start = now;
            long rows = 0;
            for (var piece = pace.take(now, waiting); piece.isPresent(); piece = pace.take(now, waiting)) {
                Duration took = ofMillis(1 + (long) (1000 * piece.get().rows() / trueRowsPerSecond));
                rows += piece.get().rows();
                now = now.plus(took);
                pace.scanned(took, Set.of(FILL));
            }
            now = now.plus(writes);
            pace.wrote(writes, now);
            last = new Settled(rows, now.minus(start).plus(writes));
        }
        return last;
    }
}
