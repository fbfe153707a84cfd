package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HoldLimitsTest {
    @Test
    void aVersionThatHasGrownNeedsRoomToBeMerged() {
        assertThat(HoldLimits.soonNeeded(100, 160, 150)).isEqualTo(300);
    }

    @Test
    void theFirstMergeOfWhatWasBuiltDoesNotPassForGrowth() {
        assertThat(HoldLimits.soonNeeded(100, 205, 105)).isEqualTo(205);
    }
}
