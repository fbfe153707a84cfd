package dev.shunt.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackOffTest {
    @Test
    void itDoublesUpToItsLimit() {
        var pauses = new BackOff(Duration.ofSeconds(5), Duration.ofSeconds(60));

        assertThat(IntStream.range(0, 6)
                        .mapToLong(tries -> pauses.afterTries(tries).toSeconds()))
                .containsExactly(5L, 10L, 20L, 40L, 60L, 60L);
        assertThat(BackOff.from(Duration.ofSeconds(1)).afterTries(Integer.MAX_VALUE))
                .hasSeconds(64);
    }
}
