package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import java.util.Random;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartSizeTest {
    @Test
    void partsOfCheapRowsGrowThoughEveryEpochTakesSeconds() {
        assertThat(settledRows(_ -> 4, 2e-5)).isEqualTo(5_000);
    }

    @Test
    void thoseOfCostlyRowsAddUnderASecond() {
        assertThat(settledRows(_ -> 4, 2e-3)).isBetween(300L, 500L);
    }

    /** As when a few rows do not reach every level of every shard. */
    @Test
    void cheapOnesAlsoGrowIfTheSmallestPartsHaveQuickerBarriers() {
        assertThat(settledRows(rows -> rows < 100 ? 2 : 4, 2e-5)).isEqualTo(5_000);
    }

    /** As when each computes one large group again, or other writers fill its epoch. */
    @ParameterizedTest
    @ValueSource(doubles = {0.6, 1, 2.5})
    void partsGrowIfSmallerOnesAreNoCheaper(double secondsOfAny) {
        var size = new PartSize(new Limits(0, 0, 0, 300_000));
        var random = new Random(1);
        int parts = 0;
        for (long left = 500_000; left > 0; parts++) {
            long rows = size.rows();
            double busy = secondsOfAny * random.nextDouble(0.85, 1.15) + rows * 2e-6;
            size.observe(rows, Costs.of(0.05, busy));
            left -= rows;
        }

        assertThat(parts).isLessThan(40);
    }

    /** The largest of the last few parts. */
    private static long settledRows(LongToDoubleFunction barriers, double row) {
        var size = new PartSize(new Limits(0, 0, 0, 300_000));
        long largest = 0;
        for (int part = 0; part < 40; part++) {
            long rows = size.rows();
            size.observe(rows, Costs.of(barriers.applyAsDouble(rows), rows * row));
            largest = part < 36 ? 0 : Math.max(largest, rows);
        }
        return largest;
    }
}
