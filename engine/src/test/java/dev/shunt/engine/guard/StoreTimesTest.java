package dev.shunt.engine.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.StoreId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

class StoreTimesTest {
    @Test
    void sharedWorkIsDividedCountedOnceAndForgottenAfterAMinute() {
        var clock = new AtomicLong();
        var times = new StoreTimes(clock::get);
        var store = new StoreId(1);
        var spent = new LongAdder();
        Map<List<StoreId>, LongAdder> epoch = Map.of(List.of(store, new StoreId(2)), spent);

        spent.add(100);
        times.add(epoch);
        clock.set(Duration.ofSeconds(59).toNanos());
        spent.add(10);
        times.add(epoch);
        assertThat(times.nanosOf(store)).isEqualTo(55);

        clock.set(Duration.ofSeconds(60).toNanos());
        assertThat(times.nanosOf(store)).isEqualTo(5);
    }
}
