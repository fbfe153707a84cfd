package dev.shunt.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Keys;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.testing.RandomSizes;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Looks up the first value of each key, as a minimum or a maximum does. */
class FirstValuesTest {
    private static BatchShape shape(boolean descending) {
        RowOrder order =
                RowOrder.byKey(1).then(new RowOrder.Key(1, descending, false)).then(new RowOrder.Exact(1));
        return new BatchShape(order, 2, 1, new Combine.AddWeights());
    }

    private static Keys keys(LongStream keys) {
        List<Weighted> rows = keys.mapToObj(key -> Weighted.of(1, key)).toList();
        return Keys.of(Batches.of(rows).columns(), rows.size());
    }

    static LongStream seeds() {
        return LongStream.range(0, 300);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aKeysRowsEndWithTheFirstThatNoRunHasRetracted(long seed) {
        var random = new Random(seed);
        WorkContext work = WorkContext.ofNode(64 << 20, seed % 3 == 0 ? Sizes.STANDARD : RandomSizes.of(seed));
        int keyCount = seed % 3 == 0 ? 400 : 12;
        boolean descending = random.nextBoolean();
        long[] values = {Long.MIN_VALUE, -3, 0, 1, 8, Long.MAX_VALUE};
        Trace trace = Trace.empty(shape(descending));
        var given = new ArrayList<Weighted>();
        for (int run = random.nextInt(6); run >= 0; run--) {
            int retracted = random.nextInt(3) * random.nextInt(4);
            List<Weighted> rows = Stream.generate(() -> Weighted.of(
                            (random.nextInt(10) < retracted ? -1 : 1) * random.nextLong(1, 3),
                            random.nextLong(keyCount),
                            values[random.nextInt(values.length)]))
                    .limit(1 + random.nextInt(4 * keyCount))
                    .toList();
            given.addAll(rows);
            trace = BytesRun.packed(trace.insert(Batches.of(rows), work));
        }
        long[] asked = LongStream.range(0, keyCount)
                .filter(key -> key == 1 || random.nextInt(8) > 0)
                .toArray();
        Comparator<Weighted> byValue =
                Comparator.comparing(row -> (Long) row.row().get(1));
        List<Weighted> sum = Batches.sum(given).entrySet().stream()
                .map(row -> new Weighted(row.getKey(), row.getValue()))
                .sorted(descending ? byValue.reversed() : byValue)
                .toList();
        var expected = new ArrayList<Weighted>();
        for (long key : asked) {
            for (Weighted row : sum) {
                if (row.row().getFirst().equals(key) && expected.add(row) && row.weight() > 0) {
                    break;
                }
            }
        }

        assertThat(Batches.rows(trace.lookupFirst(keys(LongStream.of(asked)), 1, Batches.allColumns(), work)))
                .isEqualTo(expected);
    }

    @Test
    void aKeyThatOnlyTheOldestRunHasCostsOneRow() {
        WorkContext work = WorkContext.ofNode(64 << 20, Sizes.STANDARD);
        List<Weighted> rows = LongStream.range(0, 10_000)
                .mapToObj(row -> Weighted.of(1, row / 10, row % 10))
                .toList();
        Trace trace = BytesRun.packed(Trace.empty(shape(false)).insert(Batches.of(rows), work))
                .insert(Batches.of(List.of(Weighted.of(-1, 7L, 0L))), work);

        List<Weighted> firsts =
                Batches.rows(trace.lookupFirst(keys(LongStream.range(0, 1000)), 1, Batches.allColumns(), work));

        assertThat(firsts).hasSize(1000).contains(Weighted.of(1, 7L, 1L), Weighted.of(1, 8L, 0L));
        assertThat(work.rowsRead()).isEqualTo(1002);
    }
}
