package dev.shunt.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.bench.report.Report.Latency;
import org.junit.jupiter.api.Test;

class SamplesTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void percentilesCoverTheWaitsThatBeganInTheWindow() {
        var samples = new Samples();
        for (int seconds = 200; seconds > 0; seconds--) {
            samples.add(new TimeSpan(SECOND, SECOND + seconds * SECOND));
        }
        samples.add(new TimeSpan(0, 999 * SECOND));
        samples.add(new TimeSpan(2 * SECOND, 999 * SECOND));

        assertThat(samples.within(new TimeSpan(SECOND, 2 * SECOND)))
                .isEqualTo(new Latency(200, 100_000, 198_000, 200_000));
    }
}
