package dev.shunt.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ThreadLoopTest {
    /** An estimate times expressions by this, and must not take a wait for a core for their cost. */
    @Test
    void aThreadThatWaitsUsesNoProcessorTime() throws InterruptedException {
        var loop = new ThreadLoop("test");
        long before = loop.processorNanos();

        Thread.sleep(400);

        assertThat(Duration.ofNanos(loop.processorNanos() - before)).isLessThan(Duration.ofMillis(200));
    }
}
