package dev.shunt.estimate.sample;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.operator.BatchFilter;
import dev.shunt.operator.Operators;
import dev.shunt.operator.StoreRows;
import dev.shunt.storage.StateReader;
import dev.shunt.trace.Space;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyHash;
import dev.shunt.value.Supervision;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.BitSet;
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
    private static final int ROWS_OF_A_PIECE = 1 << 20;

    /** Finding a piece takes as long as cutting all that is left into pieces. */
    private static final int MOST_PIECES = 32;

    /** {@code next} is where the next piece starts, and {@code spent} is processor time. */
    public record Progress(KeyHistogram keys, Optional<byte[]> next, Duration spent) {
        public static Progress start() {
            return new Progress(new KeyHistogram(), Optional.of(new byte[0]), Duration.ZERO);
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
        var compiler = new VectorCompiler();
        BatchFilter passing = BatchFilter.of(filter, compiler);
        List<VectorEvaluator> parts = key.stream().map(compiler::compile).toList();
        BitSet columns = Expressions.columns(filter);
        key.forEach(part -> columns.or(Expressions.columns(part)));
        WorkContext work = WorkContext.ofQuery(_ -> {});
        StoreRows rows = Operators.of(store).rows(state.traces(Space.of(store.id())));
        long size = Math.max(ROWS_OF_A_PIECE, rows.storedRows() / MOST_PIECES);
        PositionRange piece = rows.split(PositionRange.ALL.from(from), Integer.MAX_VALUE, size, work)
                .getFirst();
        BatchCursor cursor = rows.read(List.of(piece), columns, work);
        var encoded = new ByteWriter();
        for (WeightedBatch batch = cursor.next(); batch != null; batch = cursor.next()) {
            Supervision.nextRow();
            Batch passed = passing.apply(batch.asBatch());
            if (passed.size() == 0) {
                continue;
            }
            Vector[] values = parts.stream().map(part -> part.evaluate(passed)).toArray(Vector[]::new);
            long[] weights = WeightedBatch.weightsOf(passed);
            for (int row = 0; row < passed.size(); row++) {
                encoded.reset();
                int bucket = KeyHistogram.bucketOf(hash(values, 0, keyWidth, row, encoded));
                histogram.add(bucket, weights[row]);
                if (keyWidth < values.length) {
                    groups.accept(GroupSketch.entry(hash(values, keyWidth, values.length, row, encoded), bucket));
                }
            }
        }
        return Optional.of(piece.end()).filter(end -> end.length > 0);
    }

    /** Appends some parts to a key, and hashes all of it. */
    private static int hash(Vector[] values, int from, int until, int row, ByteWriter key) {
        for (int part = from; part < until; part++) {
            values[part].writeKey(row, key);
        }
        return (int) HashCommon.murmurHash3(KeyHash.of(key.array(), key.size()));
    }
}
