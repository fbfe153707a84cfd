package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Estimate;
import dev.shunt.health.Capacity;
import dev.shunt.health.ProcessorTimes.Cores;
import org.junit.jupiter.api.Test;

/** The bound of one change, on machines that report more or fewer sums a second. */
class SlowCoresTest {
    private static final double USUAL_SUMS = 5_000;

    @Test
    void itWidensOnSlowCores() {
        Estimate usual = estimateOn(64, USUAL_SUMS);
        Estimate slow = estimateOn(64, USUAL_SUMS / 12);

        assertThat(slow.seconds()).isEqualTo(usual.seconds());
        assertThat(slow.upperSeconds()).isGreaterThan(usual.upperSeconds() + 6 * usual.seconds());
    }

    @Test
    void andIfTheHostsShareOneCore() {
        assertThat(estimateOn(1, USUAL_SUMS / 2).upperSeconds())
                .isGreaterThan(estimateOn(64, USUAL_SUMS / 2).upperSeconds());
    }

    private static Estimate estimateOn(int sharedCores, double sumsPerSecond) {
        var rehearsal = new Rehearsal(1);
        var capacity = new Capacity(new Cores("one machine", sharedCores, sharedCores), sumsPerSecond, 0, 0, 0);
        rehearsal.cluster.nodes().forEach(node -> rehearsal.cluster.capacities.put(node, capacity));
        rehearsal.world.runFor(ofSeconds(5));
        return rehearsal.migrate(Change.GREEN.target()).estimate();
    }
}
