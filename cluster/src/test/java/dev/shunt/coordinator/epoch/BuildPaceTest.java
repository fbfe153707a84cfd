package dev.shunt.coordinator.epoch;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.epoch.BuildPace.Waiting;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.estimate.Pacing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BuildPaceTest {
    private static final long MOST_ROWS = 1_000_000;
    private static final Pacing SHARE = new Pacing(Map.of(), Optional.of(400.0));

    /** What the last round of taking turns came to. */
    private record Settled(double rowsPerRound, Duration longestLag) {}

    @Test
    void buildsTakeWhatTheWritesLeave() {
        Settled quiet = settled(ofMillis(100), 100_000, Waiting.WRITES);
        Settled busy = settled(ofMillis(600), 100_000, Waiting.WRITES);
        assertThat(quiet.rowsPerRound).isBetween(90_000.0, 101_000.0);
        assertThat(busy.rowsPerRound).isBetween(45_000.0, 51_000.0);
        assertThat(List.of(quiet.longestLag, busy.longestLag)).allMatch(lag -> lag.compareTo(ofSeconds(2)) < 0);
    }

    @Test
    void theFirstPieceWaitsForNoWrite() {
        assertThat(take(pace(Map.of(0, Pacing.FREE)), Duration.ZERO, Waiting.WRITES))
                .isPresent();
    }

    @Test
    void buildsBackOffButDoNotStarveBehindABacklog() {
        assertThat(settled(ofSeconds(1), 100_000, Waiting.BACKLOG).rowsPerRound).isBetween(15_000.0, 21_000.0);
        assertThat(settled(ofMillis(100), 100_000, Waiting.BACKLOG).rowsPerRound)
                .isBetween(1_500.0, 2_100.0);
    }

    @Test
    void piecesShrinkWhenRowsAreCostly() {
        Settled costly = settled(ofMillis(100), 1_000, Waiting.WRITES);
        assertThat(costly.rowsPerRound).isBetween(750.0, 1_010.0);
        assertThat(costly.longestLag).isLessThan(ofSeconds(2));
    }

    /** Each piece of a median reads its whole group again. */
    @Test
    void piecesWhoseTimeDoesNotFallWithTheirSizeDoNotShrink() {
        BuildPace pace = pace(Map.of(0, Pacing.FREE));
        Duration eachPiece = ofMillis(1_500);
        long first = take(pace, Duration.ZERO, Waiting.NOTHING).orElseThrow().changeRows();
        long rows = first;
        for (int piece = 1; piece <= 30; piece++) {
            pace.applied(eachPiece, rows);
            rows = take(pace, eachPiece.multipliedBy(piece), Waiting.NOTHING)
                    .orElseThrow()
                    .changeRows();
        }

        assertThat(rows).as("rows of a piece").isGreaterThanOrEqualTo(first);
    }

    @Test
    void theyGrowOnlyUntilTheirRowsTakeAboutAsLongAgain() {
        BuildPace pace = pace(Map.of(0, Pacing.FREE));
        Duration now = Duration.ZERO;
        long all = 0;
        for (int piece = 0; piece < 100; piece++) {
            long rows = take(pace, now, Waiting.NOTHING).orElseThrow().changeRows();
            Duration took = ofMillis(1_500 + rows / 100);
            pace.applied(took, rows);
            now = now.plus(took);
            all += rows;
            assertThat(took).isLessThan(ofSeconds(5));
        }

        assertThat(all / now.toSeconds()).as("rows a second, of 100,000").isGreaterThan(25_000);
    }

    @Test
    void aCheapBackfillLeavesNoLargePieceToTheNext() {
        BuildPace pace = pace(Map.of(0, Pacing.FREE));
        long rows = 0;
        for (int piece = 0; piece < 10; piece++) {
            rows = take(pace, Duration.ZERO, Waiting.NOTHING).orElseThrow().changeRows();
            pace.applied(ofMillis(1), rows);
        }
        assertThat(rows).isEqualTo(MOST_ROWS);

        pace.applied(ofMillis(1), 0);

        assertThat(take(pace, Duration.ZERO, Waiting.NOTHING).orElseThrow().changeRows())
                .isLessThanOrEqualTo(12_000);
    }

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
    void aShareSpreadsThePiecesOut() {
        BuildPace pace = pace(Map.of(0, SHARE));
        long rows = 0;
        for (Duration now = Duration.ZERO; now.compareTo(ofSeconds(20)) < 0; now = now.plusMillis(50)) {
            Optional<BuildOrder> piece = take(pace, now, Waiting.NOTHING);
            piece.ifPresent(order -> pace.applied(ofMillis(1), order.changeRows()));
            rows += piece.map(BuildOrder::changeRows).orElse(0L);
        }
        assertThat(rows).as("four applied rows count as one scanned").isEqualTo(4 * 20 * 400);
    }

    private static BuildPace pace(Map<Integer, Pacing> migrations) {
        return new BuildPace(migrations, new Limits(0, 0, MOST_ROWS), Duration.ZERO, Duration.ZERO);
    }

    private static Optional<BuildOrder> take(BuildPace pace, Duration now, Waiting waiting) {
        return pace.take(now, waiting, BuildStatus.UNKNOWN);
    }

    private static Settled settled(Duration writes, double trueRowsPerSecond, Waiting waiting) {
        BuildPace pace = pace(Map.of(0, Pacing.FREE));
        Duration now = Duration.ZERO;
        Settled last = null;
        for (int round = 0; round < 50; round++) {
            Duration start = now;
            long rows = 0;
            for (var piece = take(pace, now, waiting); piece.isPresent(); piece = take(pace, now, waiting)) {
                long applied = piece.get().changeRows();
                Duration took = ofMillis(1 + (long) (1000 * applied / trueRowsPerSecond));
                rows += applied;
                now = now.plus(took);
                pace.applied(took, applied);
            }
            now = now.plus(writes);
            pace.wrote(writes, now);
            last = new Settled(rows, now.minus(start).plus(writes));
        }
        return last;
    }
}
