package dev.shunt.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.testing.RandomSizes;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeSortTest {
    private static final int SEEDS = 3_000;

    @Test
    void itGivesWhatConsolidatingAllAtOnceDoes() {
        int packed = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            BatchShape shape = shape(random);
            WeightedBatch rows = rows(shape, 17 + random.nextInt(seed % 50 == 0 ? 5_000 : 200), random);
            var pieces = new ArrayList<Weighted>();

            LargeSort.consolidate(shape, rows, RandomSizes.tiny(seed), piece -> pieces.addAll(listOf(piece)));

            assertThat(pieces).as("seed " + seed).isEqualTo(listOf(shape.consolidate(rows)));
            packed += PackedRows.of(shape, rows).isPresent() ? 1 : 0;
        }
        assertThat(packed).isBetween(SEEDS / 4, SEEDS - 1);
    }

    private static List<Weighted> listOf(WeightedBatch rows) {
        return Batches.rows(BatchCursor.of(rows, 64));
    }

    private static BatchShape shape(Random random) {
        int keys = 1 + random.nextInt(3);
        int others = random.nextInt(4);
        var order = new RowOrder(IntStream.range(0, keys)
                .<RowOrder.Part>mapToObj(column -> new RowOrder.Key(column, random.nextBoolean(), random.nextBoolean()))
                .toList());
        return switch (random.nextInt(3)) {
            case 0 -> new BatchShape(order.thenByRow(keys + others), keys + others, 1, new Combine.AddWeights());
            case 1 -> new BatchShape(order, keys + others, 1, new Combine.KeepLatest());
            default -> new BatchShape(order, keys + others + 1, 1, new Combine.AddTotals(others + 1));
        };
    }

    private static WeightedBatch rows(BatchShape shape, int size, Random random) {
        List<Supplier<Object>> columns = IntStream.range(0, shape.width())
                .mapToObj(column -> column < shape.width() - shape.totals() ? values(random) : amounts(random))
                .toList();
        boolean retracts = shape.totals() == 0 && random.nextBoolean();
        return Batches.of(Stream.generate(() -> Weighted.of(
                        retracts ? random.nextLong(-1, 3) : 1,
                        columns.stream().map(Supplier::get).toArray()))
                .limit(size)
                .toList());
    }

    private static Supplier<Object> amounts(Random random) {
        long bound = 1L << random.nextInt(20);
        return () -> random.nextLong(-bound, bound);
    }

    private static Supplier<Object> values(Random random) {
        int bits = random.nextInt(random.nextInt(4) == 0 ? Long.SIZE + 1 : 12);
        long least = List.of(0L, -100L, Long.MIN_VALUE, Long.MAX_VALUE - ((1L << bits) - 1))
                .get(random.nextInt(4));
        Supplier<Long> distance = () -> bits == 0 ? 0 : random.nextLong() >>> (Long.SIZE - bits);
        Supplier<Object> present = switch (random.nextInt(8)) {
            case 0 -> () -> "text " + distance.get();
            case 1 -> () -> BigDecimal.valueOf(distance.get() % 1_000_000, 2);
            default -> () -> least + distance.get();
        };
        return random.nextInt(3) > 0 ? present : () -> random.nextInt(5) == 0 ? null : present.get();
    }
}
