package dev.shunt.engine.guard;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.StoreId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DeadlineTest {
    private final AtomicLong clock = new AtomicLong();
    private final Deadline deadline = new Deadline(clock::get);

    @Test
    void shardsThatShareACoreAreStoppedByTheClockAndOnlyCostlyStoresAreBlamed() {
        assertThat(work(1, ofMillis(10), ofSeconds(1))).isEmpty();
        assertThat(work(2, ofSeconds(2), ofSeconds(5))).isEmpty();

        assertThat(work(3, ofSeconds(2), ofSeconds(5)).orElseThrow().stores())
                .containsExactly(new StoreId(2), new StoreId(3));
    }

    @Test
    void aPauseIsNoStoresFault() {
        assertThat(work(1, ofSeconds(1), ofSeconds(60))).isEmpty();
    }

    private Optional<StoreFailure> work(int store, Duration processorTime, Duration elapsed) {
        clock.addAndGet(elapsed.toNanos());
        return deadline.charge(
                List.of(new StoreId(store)), processorTime.toNanos(), processorTime.toNanos(), WorkLimit.ALLOWANCE);
    }
}
