package dev.shunt.coordinator.epoch;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EpochIntervalTest {
    @Test
    void onlyHeavyTrafficIsGatheredForLonger() {
        assertThat(EpochInterval.of(100, ofMillis(50))).isEqualTo(ofMillis(250));
        assertThat(EpochInterval.of(15_000, ofMillis(50))).isEqualTo(ofMillis(500));
    }

    @Test
    void slowEpochsLeaveLessTimeToWait() {
        assertThat(EpochInterval.of(15_000, ofMillis(300))).isEqualTo(ofMillis(400));
        assertThat(EpochInterval.of(15_000, ofMillis(2_000))).isEqualTo(ofMillis(250));
    }
}
