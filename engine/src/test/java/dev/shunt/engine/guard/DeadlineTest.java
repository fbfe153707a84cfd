package dev.shunt.engine.guard;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.StoreId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    void norIsASlowMachine() {
        IntStream.range(0, 8).forEach(_ -> deadline.shardBegins());
        clock.addAndGet(ofSeconds(60).toNanos());

        IntStream.range(0, 8)
                .forEach(_ -> assertThat(fanOut(1, ofMillis(2_900))).isEmpty());
    }

    /** The other side of that. */
    @Test
    @ExpectedToFail(
            value = "A write's allowance leaves out the time in which it waits for a core",
            withExceptions = AssertionError.class)
    void aCostlyWriteOnAQuarterOfACoreIsStoppedWithinTenSeconds() {
        clock.addAndGet(ofSeconds(10).toNanos());

        assertThat(fanOut(1, ofMillis(2_500))).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 64})
    void aFanOutHasThreeSecondsOnANodeOfAnySize(int shards) {
        IntStream.range(0, shards).forEach(_ -> deadline.shardBegins());

        assertThat(fanOut(1, ofMillis(2_900).multipliedBy(shards))).isEmpty();
        assertThat(fanOut(1, ofMillis(200).multipliedBy(shards))).isPresent();
    }

    @Test
    void allViewsShareThem() {
        IntStream.range(0, 10)
                .forEach(store -> assertThat(fanOut(store, ofMillis(290))).isEmpty());

        assertThat(fanOut(10, ofMillis(290)).orElseThrow().stores()).hasSize(11);
    }

    @Test
    void workThatItsRowsExplainMayBeColdButNotEndless() {
        assertThat(charge(1, ofMillis(6_900), false, WorkLimit.ALLOWANCE)).isEmpty();
        assertThat(charge(1, ofMillis(200), false, WorkLimit.ALLOWANCE)).isPresent();
    }

    private Optional<StoreFailure> fanOut(int store, Duration processorTime) {
        return charge(store, processorTime, true, WorkLimit.ALLOWANCE);
    }

    private Optional<StoreFailure> work(int store, Duration processorTime, Duration elapsed) {
        clock.addAndGet(elapsed.toNanos());
        return charge(store, processorTime, false, WorkLimit.LONGEST_ALLOWANCE);
    }

    private Optional<StoreFailure> charge(int store, Duration processorTime, boolean fansOut, Duration allowance) {
        return deadline.charge(List.of(new StoreId(store)), processorTime.toNanos(), fansOut, allowance);
    }
}
