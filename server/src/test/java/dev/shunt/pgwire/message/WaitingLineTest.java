package dev.shunt.pgwire.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class WaitingLineTest {
    @Test
    void whoeverFitsPassesAHeadThatIsStuck() throws InterruptedException {
        var line = new WaitingLine();
        var hasTried = new CountDownLatch(1);
        Thread head = Thread.ofVirtual()
                .start(() -> line.await(
                        () -> {
                            hasTried.countDown();
                            return false;
                        },
                        Duration.ofMinutes(5)));
        hasTried.await();
        try {
            assertThat(line.await(() -> true, Duration.ofSeconds(20))).isEqualTo(WaitingLine.Outcome.PASSED_THE_HEAD);
        } finally {
            head.interrupt();
            head.join();
        }
        assertThat(line.await(() -> true, Duration.ZERO)).isEqualTo(WaitingLine.Outcome.IN_TURN);
    }
}
