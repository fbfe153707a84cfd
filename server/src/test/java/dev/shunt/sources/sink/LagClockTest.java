package dev.shunt.sources.sink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagClockTest {
    @Test
    void aTimeThatWasSavedUnderAFastClockHidesNoLag() {
        var clock = new LagClock(System.currentTimeMillis() + 600_000);
        assertThat(clock.currentAtMillis()).isLessThan(System.currentTimeMillis());
    }
}
