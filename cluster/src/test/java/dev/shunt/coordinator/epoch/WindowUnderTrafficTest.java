package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Stretch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.DoubleConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Epochs run back to back under 100,000 writes a second. Each takes a fixed time at barriers and some for each row, give or take a fifth.
 * The nodes tell five times a second what the running one has cost.
 */
class WindowUnderTrafficTest {
    private static final double RATE = 100_000;
    private static final double CHEAP = 2e-6;
    private static final long ROWS_A_WRITE = 1_000;
    private static final double BETWEEN_PROBES = 0.2;
    private static final WriteSize WRITE = WriteWindowTest.size(new StoreId(1), ROWS_A_WRITE);

    private final WriteWindow window = new WriteWindow(5_000_000, List.of());
    private final SplittableRandom random = new SplittableRandom(1);
    private boolean measured = true;
    private boolean saving = true;
    private int nodes = 1;
    private double now;
    private long committed;
    private long computed;
    private long heldBack;
    private long mostUncomputed;
    private double lastSeconds;

    @Test
    void oneLongEpochHoldsNobodyBack() {
        warmUp(0.1);

        run(1, 1.4, CHEAP);
        run(20, 0.1, CHEAP);

        assertThat(heldBack).isZero();
    }

    @Test
    void theRateIsHeldThoughABackfillDoublesTheBarriers() {
        warmUp(0.5);

        run(200, 1, CHEAP);

        assertThat(heldBack).isZero();
    }

    @Test
    void whatCameDuringAStallIsComputedAtOnceAndTheRateReturns() {
        warmUp(0.5);
        run(1, 4, CHEAP);
        long afterTheStall = committed;

        run(1, 0.5, CHEAP);
        assertThat(computed).isEqualTo(afterTheStall);
        run(1, 0.5, CHEAP);
        heldBack = 0;
        run(20, 0.5, CHEAP);

        assertThat(heldBack).isZero();
    }

    @Test
    void barriersThatStaySlowHoldNobodyBack() {
        warmUp(0.5);

        run(200, 1.5, CHEAP);

        assertThat(heldBack).isZero();
    }

    @Test
    void writersGoOnThroughANewGenerationThatStartsWithinThreeSeconds() {
        warmUp(0.5);

        window.generationEnded();
        offerFor(3, _ -> {});

        assertThat(heldBack).isZero();
    }

    /** While checkpoints can be taken, the replay is the tighter limit, and a full epoch is shorter. */
    @ParameterizedTest
    @CsvSource({"15e-6, false", "50e-6, false", "150e-6, false", "15e-6, true", "50e-6, true", "150e-6, true"})
    void rowsThatBecomeCostlyDoNotPassForBarriers(double row, boolean checkpoints) {
        saving = checkpoints;
        warmUp(0.8);

        run(4, 0.05, row);
        assertThat(lastSeconds).isLessThan(2.5);
        run(40, 0.05, row);

        assertThat(lastSeconds).isBetween(checkpoints ? 0.4 : 0.7, 1.5);
        assertThat(mostUncomputed / RATE)
                .as("seconds of writes that were let in")
                .isLessThan(3.1);
    }

    @ParameterizedTest
    @CsvSource({"15e-6", "50e-6", "150e-6"})
    void norIfTheNodesMeasureNothing(double row) {
        measured = false;
        saving = false;
        rowsThatBecomeCostlyDoNotPassForBarriers(row, false);
    }

    /** Each wrong guess would make rows seem dearer, and the next epoch smaller. */
    @Test
    void theUsualBarriersOfManyNodesDoNotStarveWritersThenEither() {
        nodes = 10;
        measured = false;
        saving = false;
        warmUp(0.5);
        heldBack = 0;

        run(200, 1, CHEAP);

        assertThat(heldBack / (200 * RATE)).isLessThan(0.35);
    }

    /** The first rows of a table wait until they have a price. */
    private void warmUp(double barriers) {
        run(4, barriers, CHEAP);
        heldBack = 0;
        run(16, barriers, CHEAP);
    }

    private void run(int epochs, double fixed, double row) {
        for (int epoch = 0; epoch < epochs; epoch++) {
            var end = new CommitPoint(committed);
            long rows = (committed - computed) * ROWS_A_WRITE;
            double noise = random.nextDouble(0.8, 1.2);
            double work = row * rows * noise;
            lastSeconds = fixed * noise + work;
            window.checkpointsArePossible(saving);
            window.epochStarted(end, false);
            offerFor(lastSeconds, elapsed -> window.epochHasCost(cost(elapsed, work * elapsed / lastSeconds)));
            computed = end.position();
            window.epochEnded(new Stretch(List.of(), rows, 0, end, true, Optional.empty()), cost(lastSeconds, work));
            window.published(end, 1, clock());
            window.checkpointCut();
            window.checkpointRecorded();
        }
    }

    private void offerFor(double seconds, DoubleConsumer probe) {
        double probedAt = 0;
        for (double elapsed = 0; elapsed < seconds; elapsed += ROWS_A_WRITE / RATE) {
            now += ROWS_A_WRITE / RATE;
            if (elapsed - probedAt >= BETWEEN_PROBES) {
                probedAt = elapsed;
                probe.accept(elapsed);
            }
            if (window.fill(clock()).againstTaking().isPresent()
                    || window.againstAnswering(new CommitPoint(committed), clock())
                            .isPresent()) {
                heldBack += ROWS_A_WRITE;
            }
            if (window.fill(clock()).againstTaking().isEmpty()) {
                window.committed(new CommitPoint(++committed), WRITE, clock());
            }
        }
        mostUncomputed = Math.max(mostUncomputed, (committed - computed) * ROWS_A_WRITE);
    }

    private EpochCost cost(double took, double work) {
        return measured ? Costs.of(took - work, work) : Costs.unmeasured(took, nodes);
    }

    private Duration clock() {
        return Costs.seconds(now);
    }
}
