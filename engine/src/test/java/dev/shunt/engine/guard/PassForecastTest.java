package dev.shunt.engine.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.dataflow.StoreId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One cheap view and some costly ones read a table. None passes its own allowance of time. */
class PassForecastTest {
    private static final int ROWS = 20_000;
    private static final StoreId CHEAP = new StoreId(0);

    private long nanos;

    @Test
    void tooManyAreStoppedEarlyAndAllAtOnce() {
        assertThatThrownBy(() -> pass(30, _ -> 40))
                .isInstanceOfSatisfying(
                        StoreFailure.class,
                        failure -> assertThat(failure.stores()).hasSize(30).doesNotContain(CHEAP));

        assertThat(Duration.ofNanos(nanos)).isLessThan(Duration.ofMillis(2_500));
    }

    @Test
    void thoseThatLeaveOtherViewsFreshFinish() {
        pass(8, _ -> 40);

        assertThat(Duration.ofNanos(nanos)).isGreaterThan(Duration.ofSeconds(6));
    }

    @Test
    void aFewCostlyRowsAreNotTakenForTheRest() {
        pass(15, row -> row == 0 || row == 200 ? 90_000 : 1);

        assertThat(Duration.ofNanos(nanos)).isGreaterThan(Duration.ofMillis(2_500));
    }

    private void pass(int costlyViews, IntUnaryOperator microsOfRow) {
        ShardGuard shard = new EpochGuard(
                        WorkLimit.of(ROWS, 0, 1_000_000), NodeLimit.of(1 << 30, ThreadMeter.of(() -> nanos, () -> 0)))
                .forShard(new ShardId(0));
        List<StoreId> views =
                IntStream.rangeClosed(0, costlyViews).mapToObj(StoreId::new).toList();
        shard.run(
                views,
                () -> shard.inBatches(IntStream.range(0, ROWS).boxed().toList(), batch -> {
                    for (StoreId view : views) {
                        shard.run(List.of(view), () -> {
                            shard.expectRows(batch.size());
                            if (!view.equals(CHEAP)) {
                                spend(batch.stream()
                                        .mapToLong(microsOfRow::applyAsInt)
                                        .sum());
                            }
                        });
                    }
                }));
    }

    /** The meter is read only once the wall clock has moved on. */
    private void spend(long micros) {
        nanos += micros * 1_000;
        for (long start = System.nanoTime(); System.nanoTime() - start < 2_000_000; ) {
            Thread.onSpinWait();
        }
    }
}
