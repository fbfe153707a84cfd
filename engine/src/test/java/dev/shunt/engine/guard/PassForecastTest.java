package dev.shunt.engine.guard;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreId;
import dev.shunt.topology.ShardId;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One cheap view and some costly ones read a table. None passes its own allowance of time. */
class PassForecastTest {
    private static final int ROWS = 20_000;
    private static final StoreId CHEAP = new StoreId(0);

    private final Map<Integer, Integer> given = new HashMap<>();
    private long nanos;
    private StoreId endsBetweenSamples;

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

    /** As when a transaction writes long texts and then many short ones. */
    @Test
    void norAreHundredsThatComeFirst() {
        pass(10, row -> row < 600 ? 500 : 0);

        assertThat(Duration.ofNanos(nanos)).isEqualTo(Duration.ofSeconds(3));
        assertThat(given).isEqualTo(IntStream.range(0, ROWS).boxed().collect(toMap(row -> row, _ -> 1)));
    }

    /** Turns are shorter than the time between two samples, so a sample can fall into the next view's. */
    @Test
    void aCheapViewIsNotBlamedForTheTurnBeforeItsOwn() {
        endsBetweenSamples = new StoreId(30);

        assertThatThrownBy(() -> pass(30, _ -> 40))
                .isInstanceOfSatisfying(
                        StoreFailure.class,
                        failure -> assertThat(failure.stores()).hasSize(30).doesNotContain(CHEAP));
    }

    private void pass(int costlyViews, IntUnaryOperator microsOfRow) {
        ShardGuard shard = new EpochGuard(
                        WorkLimit.of(ROWS, 1_000_000),
                        NodeLimit.of(1 << 30, ThreadMeter.of(() -> nanos, () -> 0)),
                        WorkContext.ofNode(Long.MAX_VALUE, Sizes.STANDARD))
                .forShard(new ShardId(0));
        List<StoreId> views =
                IntStream.rangeClosed(0, costlyViews).mapToObj(StoreId::new).toList();
        Consumer<WeightedBatch> compute = batch -> {
            for (StoreId view : views) {
                shard.run(List.of(view), _ -> {
                    shard.expectRows(batch.size());
                    if (!view.equals(CHEAP)) {
                        nanos += 1_000
                                * numbersIn(batch)
                                        .mapToLong(microsOfRow::applyAsInt)
                                        .sum();
                    }
                    if (!view.equals(endsBetweenSamples)) {
                        awaitSample();
                    }
                });
            }
        };
        Consumer<WeightedBatch> keep = batch -> numbersIn(batch).forEach(row -> given.merge(row, 1, Integer::sum));
        Vector numbers =
                new Vector.Longs(LongForm.INTEGER, LongStream.range(0, ROWS).toArray(), null);
        var rows = new WeightedBatch(
                new Vector[] {numbers}, LongStream.generate(() -> 1).limit(ROWS).toArray(), ROWS);
        shard.run(
                views,
                _ -> shard.inBatches(
                        ROWS, () -> BatchCursor.of(rows, Vector.USUAL_ROWS), compute.andThen(keep), compute));
    }

    private static IntStream numbersIn(WeightedBatch batch) {
        return IntStream.range(0, batch.size()).map(row -> Math.toIntExact((Long) batch.get(0, row)));
    }

    /** The meter is read only once the wall clock has moved on. */
    private static void awaitSample() {
        for (long start = System.nanoTime(); System.nanoTime() - start < 2_000_000; ) {
            Thread.onSpinWait();
        }
    }
}
