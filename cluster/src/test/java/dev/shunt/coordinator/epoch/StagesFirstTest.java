package dev.shunt.coordinator.epoch;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StagesFirstTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # taken, computed, seconds to replay, gathers
            1000,    800,      0.3,               true
            1300,    1100,     0.3,               false
            1000,    800,      0.8,               false
            2000,    200,      0.8,               true
            """)
    void writesGatherOnlyWhileTheyAreYoungAndTheWindowHasRoom(int taken, int computed, double replay, boolean gathers) {
        var window = new WindowFill(0, 0.2, replay, Duration.ZERO, false);

        assertThat(StagesFirst.letsWritesGather(ofMillis(taken), ofMillis(computed), window))
                .isEqualTo(gathers);
    }
}
