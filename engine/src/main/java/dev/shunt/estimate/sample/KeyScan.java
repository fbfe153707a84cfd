package dev.shunt.estimate.sample;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.expression.Expression;
import dev.shunt.storage.StateReader;
import dev.shunt.value.Supervision;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Counts the keys of all the rows of a live store that pass a filter.
 *
 * @param keyWidth how much of {@code key} is counted by. If there is more, the groups that all of it makes are sketched too
 */
public record KeyScan(Store store, Expression filter, List<Expression> key, int keyWidth) {
    private static final int ROWS_OF_A_PIECE = 32_768;

    /** {@code next} is where the next piece starts, and {@code spent} is processor time. */
    public record Progress(KeyHistogram keys, Optional<byte[]> next, Duration spent) {
        public static Progress start() {
            return new Progress(new KeyHistogram(), Optional.of(Keys.EMPTY), Duration.ZERO);
        }
    }

    /**
     * Counts one more piece of a shard's rows. Each may be read from a later state, so that a long scan keeps none alive.
     * All together are held to the {@link SampleLimit}.
     */
    public Progress advance(StateReader state, Progress soFar) {
        ThreadMeter meter = ThreadMeter.ofThisProcess();
        long start = meter.processorNanos();
        var keys = new KeyHistogram();
        LongStream.Builder groups = LongStream.builder();
        Optional<byte[]> next =
                SampleLimit.callAfter(soFar.spent, () -> count(state, soFar.next.orElseThrow(), keys, groups));
        return new Progress(
                soFar.keys.plus(keys.with(GroupSketch.of(groups.build()))),
                next,
                soFar.spent.plusNanos(meter.processorNanos() - start));
    }

    private Optional<byte[]> count(StateReader state, byte[] from, KeyHistogram histogram, LongConsumer groups) {
        var projection = new Projection(filter, key, Expression.ONE);
        try (RowScan scan =
                StoreReader.of(store, projection.inputs()).scan(state, RowScan.Range.within(Keys.EMPTY, from))) {
            for (int read = 0; scan.next(); read++) {
                if (read >= ROWS_OF_A_PIECE) {
                    return Optional.of(scan.position().clone());
                }
                Supervision.nextRow();
                Object[] row = scan.row();
                if (projection.weight(row) > 0) {
                    Object[] whole = projection.project(row);
                    Object[] counted = Arrays.copyOf(whole, keyWidth);
                    histogram.add(counted, scan.count());
                    if (keyWidth < whole.length) {
                        groups.accept(GroupSketch.entry(KeyHistogram.hash(whole), KeyHistogram.bucketOf(counted)));
                    }
                }
            }
        }
        return Optional.empty();
    }
}
