package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.CommitPoint;
import dev.shunt.ledger.Stretch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Epochs run back to back under 100,000 writes a second. Each takes a fixed time and some for each row, give or take a fifth. */
class PaceTest {
    private static final double RATE = 100_000;
    private static final double CHEAP = 2e-6;

    private final Pace pace = new Pace(new Limits(1L << 30, 5_000_000, 1), Duration.ZERO);
    private final SplittableRandom random = new SplittableRandom(1);
    private long waiting = 10_000;
    private long heldBack;
    private long mostUncomputed;
    private double lastSeconds;

    @Test
    void oneLongEpochHoldsNobodyBack() {
        run(20, 0.1, CHEAP);

        run(1, 1.4, CHEAP);
        run(20, 0.1, CHEAP);

        assertThat(heldBack).isZero();
    }

    @Test
    void theRateIsHeldThoughABackfillDoublesTheBarriers() {
        run(20, 0.5, CHEAP);

        pace.begin(List.of(), Duration.ZERO);
        run(200, 1, CHEAP);

        assertThat(heldBack / (200 * RATE)).isLessThan(0.01);
    }

    @Test
    void whatCameDuringAStallIsComputedInTwoEpochsAndTheRateReturns() {
        run(20, 0.5, CHEAP);
        run(1, 4, CHEAP);

        assertThat(2 * pace.rowsToTake(waiting)).isGreaterThanOrEqualTo(waiting);
        run(2, 0.5, CHEAP);
        heldBack = 0;
        run(20, 0.5, CHEAP);

        assertThat(heldBack).isZero();
    }

    /** The lag is over 3 s then, so they are held for a part of each epoch. */
    @Test
    void barriersThatStaySlowDoNotStarveWriters() {
        run(20, 0.5, CHEAP);
        run(20, 1.5, CHEAP);
        heldBack = 0;

        run(200, 1.5, CHEAP);

        assertThat(heldBack / (200 * 1.5 * RATE)).isLessThan(0.35);
    }

    @Test
    void writersGoOnThroughANewGenerationThatStartsWithinASecond() {
        run(20, 0.5, CHEAP);

        assertThat(pace.unpublishedRows(true)).isGreaterThan(waiting + (long) RATE);
    }

    @ParameterizedTest
    @ValueSource(doubles = {15e-6, 50e-6, 150e-6})
    void rowsThatBecomeCostlyDoNotPassForBarriers(double row) {
        run(20, 0.8, CHEAP);

        run(4, 0.05, row);
        assertThat(lastSeconds).isLessThan(2.5);
        run(40, 0.05, row);

        assertThat(lastSeconds).isBetween(0.7, 1.5);
        assertThat(mostUncomputed / RATE)
                .as("seconds of writes that were let in")
                .isLessThan(3.1);
    }

    private void run(int epochs, double fixed, double row) {
        for (int epoch = 0; epoch < epochs; epoch++) {
            long rows = Math.min(waiting, pace.rowsToTake(waiting));
            double gathered = lastSeconds;
            lastSeconds = (fixed + row * rows) * random.nextDouble(0.8, 1.2);
            long offered = (long) (RATE * lastSeconds);
            long taken = 0;
            while (taken < offered
                    && waiting + taken < pace.unpublishedRows(false)
                    && !pace.isOverdue(waiting + taken, ofSeconds(gathered + taken / RATE))) {
                taken = Math.min(offered, taken + 1_000);
            }
            mostUncomputed = Math.max(mostUncomputed, waiting + taken);
            heldBack += offered - taken;
            waiting += taken - rows;
            pace.observe(
                    ofSeconds(lastSeconds), new Stretch(List.of(), rows, 0, CommitPoint.START, true, Optional.empty()));
        }
    }

    private static Duration ofSeconds(double seconds) {
        return Duration.ofNanos((long) (seconds * 1e9));
    }
}
