package dev.shunt.coordinator.epoch;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteGapTest {
    private final WriteGap gap = new WriteGap();

    @Test
    void writesWaitUnderFourSecondsAndThenHaveTheirWayForAsLong() {
        assertThat(gap.extendTo(ofSeconds(10))).isTrue();
        assertThat(gap.extendTo(ofMillis(13_999))).isTrue();
        assertThat(gap.extendTo(ofSeconds(14))).isFalse();
        gap.close(ofSeconds(14));
        gap.close(ofSeconds(15));

        assertThat(gap.extendTo(ofMillis(17_999))).isFalse();
        assertThat(gap.extendTo(ofSeconds(18))).isTrue();
    }
}
