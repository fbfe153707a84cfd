package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Stretch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The busiest node as real machines showed it: much of its work does not depend on the rows, and the whole varies by a third either way.
 * A checkpoint is recorded some way into the next epoch, and writers that were held hurry to catch up. See journal/write-window.md.
 */
class WindowBesideARobbedNodeTest {
    private static final double RATE = 100_000;
    private static final long ROWS_A_WRITE = 1_000;
    private static final WriteSize WRITE = WriteWindowTest.size(new StoreId(1), ROWS_A_WRITE);
    private static final double FASTEST_RATE = 2 * RATE;
    private static final double BUSY_FOR_WORK = 2.5;
    private static final double BARRIER_SECONDS = 0.3;
    private static final double SAVE_SECONDS = 0.6;

    private final WriteWindow window = new WriteWindow(5_000_000, List.of());
    private final SplittableRandom random = new SplittableRandom(1);
    private double now;
    private long committed;
    private long computed;
    private double mostWork;

    @ParameterizedTest
    @CsvSource({"0.2, 2e-6", "0.3, 1e-6", "0.3, 1.5e-6", "0.4, 1e-6", "0.5, 0.5e-6"})
    void writersHaveCaughtUpAfterAMinuteAndStayLevel(double fixed, double row) {
        runUntil(60, fixed, row);
        assertThat(shareOfTheRate()).isGreaterThan(0.95);

        runUntil(180, fixed, row);
        assertThat(shareOfTheRate()).isGreaterThan(0.98);
    }

    @ParameterizedTest
    @CsvSource({"0, 4e-6", "0, 40e-6", "0.3, 10e-6"})
    void rowsThatCostMoreThanThereIsRoomForStillHoldThem(double fixed, double row) {
        runUntil(30, fixed, row);
        mostWork = 0;

        runUntil(180, fixed, row);

        assertThat(shareOfTheRate()).isLessThan(0.9);
        assertThat(mostWork).isLessThan(1.5 * WindowFill.SECONDS);
    }

    private double shareOfTheRate() {
        return committed * ROWS_A_WRITE / RATE / now;
    }

    private void runUntil(double seconds, double fixed, double row) {
        while (now < seconds) {
            runEpoch(fixed, row);
        }
    }

    private void runEpoch(double fixed, double row) {
        var end = new CommitPoint(committed);
        long rows = (committed - computed) * ROWS_A_WRITE;
        double work = (rows == 0 ? 0 : fixed + row * rows) * random.nextDouble(0.67, 1.33);
        double seconds = BARRIER_SECONDS + BUSY_FOR_WORK * work;
        mostWork = Math.max(mostWork, work);
        window.epochStarted(end, false);
        boolean saved = false;
        for (double began = now; now - began < seconds; now += ROWS_A_WRITE / FASTEST_RATE) {
            double done = (now - began) / seconds;
            window.epochHasCost(Costs.of(done * (seconds - work), done * work));
            if (!saved && now - began >= Math.min(SAVE_SECONDS, seconds / 2)) {
                saved = true;
                window.checkpointRecorded();
            }
            boolean due = committed * ROWS_A_WRITE < now * RATE;
            if (due && window.fill(clock()).againstTaking().isEmpty()) {
                window.committed(new CommitPoint(++committed), WRITE, clock());
            }
        }
        computed = end.position();
        window.epochEnded(new Stretch(List.of(), rows, 0, end, true, Optional.empty()), Costs.of(seconds - work, work));
        window.published(end, 1, clock());
        window.checkpointCut();
    }

    private Duration clock() {
        return Costs.seconds(now);
    }
}
