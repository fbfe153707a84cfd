package dev.shunt.coordinator.epoch;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.testing.BrokenPromise;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PartSizeTest {
    @Test
    void partsOfCheapRowsGrowThoughEveryEpochTakesSeconds() {
        assertThat(settledRows(rows -> 4 + rows * 2e-5)).isEqualTo(5_000);
    }

    @Test
    void thoseOfCostlyRowsAddUnderASecond() {
        assertThat(settledRows(rows -> 4 + rows * 2e-3)).isBetween(300L, 500L);
    }

    /** As when a probe's few rows do not reach every level of every shard. */
    @Test
    @ExpectedToFail(
            value = "All that a part takes beyond a probe is put down to its rows",
            withExceptions = BrokenPromise.class)
    void cheapOnesAlsoGrowIfAProbeIsQuickerThanAnyPart() {
        long settled = settledRows(rows -> rows < 100 ? 2 : 4 + rows * 2e-5);

        promised(() -> assertThat(settled).isEqualTo(5_000));
    }

    /** The largest of the last few parts, of which one is a probe. */
    private static long settledRows(LongToDoubleFunction seconds) {
        var size = new PartSize(new Limits(0, 0, 0, 300_000));
        long largest = 0;
        for (int part = 0; part < 40; part++) {
            long rows = size.rows();
            size.observe(rows, seconds.applyAsDouble(rows));
            largest = part < 36 ? 0 : Math.max(largest, rows);
        }
        return largest;
    }
}
