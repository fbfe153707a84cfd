package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Judges one run of {@link FortyMachines} by what the benchmark should reach on the real ones. */
class FortyMachinesTest {
    private static final long SEED = Long.getLong("simulation.seed", 1);

    private static FortyMachines.Outcome outcome;

    @BeforeAll
    static void run() {
        outcome = FortyMachines.run(SEED, FortyMachines.Stages.HELD_UP);
    }

    @Test
    void changesGoLive() {
        assertThat(outcome.changes()).as("%s", outcome).isGreaterThanOrEqualTo(3);
    }

    @Test
    void writersKeepTheirRate() {
        assertThat(outcome.rate()).as("%s", outcome).isGreaterThanOrEqualTo(0.99);
    }

    @Test
    void andNearlyAllOfItInEveryTenSeconds() {
        assertThat(outcome.lowestRate()).as("%s", outcome).isGreaterThanOrEqualTo(0.95);
    }

    @Test
    void writesShowAsPromised() {
        assertThat(outcome.worstLag()).as("%s", outcome).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    @ExpectedToFail(
            value = "A write waits for two epochs, and two slow barriers can come in a row",
            withExceptions = AssertionError.class)
    void andWithinFiveSeconds() {
        assertThat(outcome.worstLag()).as("%s", outcome).isLessThanOrEqualTo(ofSeconds(5));
    }

    /** Without loans a change takes about 40 s of simulated time. */
    @Test
    @Tag("long")
    void noChangeWaitsForTheSlowestMachinesScans() {
        FortyMachines.Outcome scanned = FortyMachines.run(SEED, FortyMachines.Stages.SCANNED);

        assertThat(scanned.changes()).as("%s", scanned).isGreaterThanOrEqualTo(3);
        assertThat(scanned.timeToLive()).as("%s", scanned).isLessThan(ofSeconds(30));
        assertThat(scanned.generations()).as("%s", scanned).isZero();
        assertThat(scanned.worstLag()).as("%s", scanned).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void writersHoldTheirRateOnMachinesThatAreRobbedAndStall() {
        FortyMachines.Outcome robbed = FortyMachines.run(SEED, FortyMachines.Stages.ROBBED);

        assertThat(robbed.lowestRate()).as("%s", robbed).isGreaterThanOrEqualTo(0.95);
        assertThat(robbed.changes()).as("%s", robbed).isPositive();
        assertThat(robbed.generations()).as("%s", robbed).isZero();
        assertThat(robbed.worstLag()).as("%s", robbed).isLessThan(Rehearsal.FRESHNESS);
    }

    /** The real ones had a new generation every 37 s. */
    @Test
    void theLeadersStay() {
        assertThat(outcome.generations()).as("%s", outcome).isZero();
    }
}
