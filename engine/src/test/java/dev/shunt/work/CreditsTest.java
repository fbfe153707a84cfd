package dev.shunt.work;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One elastic thread on a node of four cores, by a clock that moves only when that thread works or sleeps. */
class CreditsTest {
    private static final int CORES = 4;
    private static final long STEP_NANOS = ofMillis(1).toNanos();

    private long now;
    private long used;
    private final Credits credits = new Credits(CORES, () -> now, () -> used, nanos -> now += nanos);
    private final List<Runnable> promptTasks = new ArrayList<>();
    private CompletableFuture<Void> epoch;

    @Test
    void nothingIsHeldWhileEpochsAreOnTime() {
        begin(false, CORES);

        assertThat(coresUsedIn(Credits.LATE_AFTER)).isEqualTo(1);
    }

    @Test
    void aLateEpochOnAllCoresLeavesWhatAdmissionCountedOn() {
        begin(false, 2 * CORES);
        coresUsedIn(Credits.LATE_AFTER);

        assertThat(coresUsedIn(ofSeconds(5))).isCloseTo(Credits.LEAST_SHARE * CORES, within(0.01));
    }

    @Test
    void aLateEpochLeavesTheCoresThatItDoesNotUse() {
        begin(false, CORES - 1);

        assertThat(coresUsedIn(ofSeconds(5))).isEqualTo(1);
    }

    @Test
    void aNodeThatWaitsAtABarrierHoldsNothingBack() {
        begin(false, CORES);
        coresUsedIn(ofSeconds(2));

        promptTasks.forEach(Runnable::run);

        assertThat(coresUsedIn(ofSeconds(5))).isEqualTo(1);
    }

    @Test
    void epochsCountAsLateUntilOneHasBeenOnTime() {
        begin(false, CORES);
        coresUsedIn(ofSeconds(2));
        epoch.complete(null);
        assertThat(coresUsedIn(ofMillis(500))).as("between epochs").isEqualTo(1);

        begin(false, CORES);
        assertThat(coresUsedIn(ofMillis(500))).isLessThan(0.6);
        epoch.complete(null);

        begin(false, CORES);
        assertThat(coresUsedIn(ofMillis(500))).isEqualTo(1);
    }

    @Test
    void aReplayLeavesNothingUnlessItNeverEnds() {
        begin(true, CORES);

        assertThat(coresUsedIn(Credits.LONGEST_REPLAY)).isLessThan(0.001);
        assertThat(coresUsedIn(ofSeconds(5))).isCloseTo(Credits.LEAST_SHARE * CORES, within(0.01));
    }

    @Test
    void anInterruptedThreadIsNotHeld() {
        begin(true, CORES);
        Thread.currentThread().interrupt();

        double cores = coresUsedIn(ofSeconds(1));

        assertThat(Thread.interrupted()).isTrue();
        assertThat(cores).isEqualTo(1);
    }

    private void begin(boolean isReplay, int tasks) {
        epoch = new CompletableFuture<>();
        credits.watch(epoch, isReplay);
        for (int task = 0; task < tasks; task++) {
            credits.prompt(promptTasks::add).execute(() -> {});
        }
    }

    private double coresUsedIn(Duration time) {
        long began = now;
        long before = used;
        while (now - began < time.toNanos()) {
            now += STEP_NANOS;
            used += STEP_NANOS;
            credits.giveWay();
        }
        return (double) (used - before) / (now - began);
    }
}
