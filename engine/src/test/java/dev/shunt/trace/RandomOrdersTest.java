package dev.shunt.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Partitioner;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.testing.RandomSizes;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.Interval;
import dev.shunt.value.Timestamp;
import dev.shunt.work.WorkContext;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Draws the types and the order of a trace, and compares every way of reading it with a sorted map of encoded positions. */
class RandomOrdersTest {
    private static final int WIDTH = 4;
    private static final int TYPES = 11;

    private final NavigableMap<byte[], Weighted> model = new TreeMap<>(Arrays::compareUnsigned);
    private final List<Weighted> given = new ArrayList<>();
    private Random random;
    private WorkContext work;
    private int[] types;
    private int[] spreads;
    private int mostRows;
    private RowOrder order;
    private Trace trace;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("trace.seeds", 300));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyReadAgreesWithASortedMap(long seed) {
        random = new Random(new Random(seed).nextLong());
        boolean large = seed % 5 == 0;
        work = WorkContext.ofNode(1 << 30, large ? Sizes.STANDARD : RandomSizes.of(seed));
        mostRows = large ? 3000 : 60;
        types = random.ints(WIDTH, 0, TYPES).toArray();
        spreads = random.ints(WIDTH, 0, 11).map(bits -> 1 << bits).toArray();
        trace = Trace.empty(shape());
        for (int step = 0; step < 7; step++) {
            write();
            if (!trace.runs().isEmpty() && random.nextInt(3) > 0) {
                List<Run> newest = trace.runs()
                        .subList(
                                Math.max(0, trace.runs().size() - random.nextInt(1, 3)),
                                trace.runs().size());
                Run merged = Run.onHeap(trace.shape(), trace.merge(newest, work).toList(), work);
                trace = trace.replace(newest, BytesRun.of(BytesRun.of(merged)));
            }
            checkScans();
            checkLookup(Integer.MAX_VALUE);
            checkLookup(1 + random.nextInt(3));
        }
        assertThat(work.bytes()).isZero();
    }

    private BatchShape shape() {
        var columns = new ArrayList<>(IntStream.range(0, WIDTH).boxed().toList());
        Collections.shuffle(columns, random);
        RowOrder byKey = new RowOrder(columns.stream()
                .limit(random.nextInt(WIDTH))
                .<RowOrder.Part>map(column -> new RowOrder.Key(column, random.nextInt(4) == 0, random.nextInt(4) == 0))
                .toList());
        boolean multiset = random.nextBoolean();
        order = multiset ? byKey.thenByRow(WIDTH) : byKey;
        return new BatchShape(order, WIDTH, 0, multiset ? new Combine.AddWeights() : new Combine.KeepLatest())
                .withKeyWidth(random.nextInt(byKey.parts().size() + 1));
    }

    private Object value(int column) {
        int number = random.nextInt(spreads[column]);
        return switch (types[column]) {
            case 0, 1 -> (long) number;
            case 2 -> random.nextInt(8) == 0 ? null : 1000L * number - 5000;
            case 3 -> number < 2 ? Long.MAX_VALUE + number : number * 0x9E3779B97F4A7C15L;
            case 4 -> number == 1 ? null : BigDecimal.valueOf(number - 3L, 1).setScale(1 + random.nextInt(2));
            case 5 -> BigDecimal.valueOf(10L * number).setScale(random.nextInt(40) == 0 ? 25 : 2);
            case 6 ->
                number == 1 ? null : "k\1é\0".substring(0, number % 5) + "z".repeat(number / 5 % 20) + number / 100;
            case 7 -> "p".repeat(Fences.MOST_BYTES - 4 + number % 8) + number;
            case 8 -> random.nextInt(30) == 0 ? -0.0 : number / 4.0 - 1;
            case 9 -> new Timestamp(1_000_000L * number);
            default -> random.nextBoolean() ? new Interval(number, 0, 0) : new Interval(0, 30 * number, 0);
        };
    }

    private List<Weighted> rows() {
        int old = random.nextInt(4);
        return Stream.generate(() -> !given.isEmpty() && random.nextInt(3) < old
                        ? new Weighted(given.get(random.nextInt(given.size())).row(), -1)
                        : Weighted.of(
                                1,
                                IntStream.range(0, WIDTH).mapToObj(this::value).toArray()))
                .limit(1 + random.nextInt(1 + (mostRows >> random.nextInt(4))))
                .toList();
    }

    private void checkShards(WeightedBatch batch) {
        var key = new ByteWriter();
        for (int width = 0; width <= Math.min(3, order.parts().size()); width++) {
            var expected = new int[batch.size()];
            for (int row = 0; row < expected.length; row++) {
                order.writeLeading(width, batch, row, key);
                expected[row] = Partitioner.shardOf(key.array(), key.size(), 1000);
            }
            assertThat(new BatchShape(order, WIDTH, width, new Combine.AddWeights()).shardsOf(batch, 1000))
                    .isEqualTo(expected);
        }
    }

    /** Some writes retract the first rows, as the consumer of a queue does. */
    private void write() {
        List<Weighted> rows = model.isEmpty() || random.nextInt(4) > 0
                ? rows()
                : model.values().stream()
                        .limit(1 + model.size() / 2)
                        .map(row -> new Weighted(row.row(), -row.weight()))
                        .toList();
        WeightedBatch batch = Batches.of(rows);
        checkShards(batch);
        trace = trace.insert(batch, work);
        given.addAll(rows);
        for (int row = 0; row < rows.size(); row++) {
            Weighted next = rows.get(row);
            model.compute(order.position(batch, row), (_, old) -> {
                if (trace.shape().combine() instanceof Combine.KeepLatest) {
                    return next.weight() > 0 ? next : null;
                }
                long weight = next.weight() + (old == null ? 0 : old.weight());
                return weight == 0 ? null : new Weighted(next.row(), weight);
            });
        }
    }

    private void checkScans() {
        BitSet columns = someColumns();
        int width = random.nextInt(order.parts().size() + 1);
        var all = new ArrayList<Weighted>();
        byte[] lastKey = null;
        for (PositionRange part : trace.split(PositionRange.ALL, width, 1 + random.nextInt(mostRows), work)) {
            List<Weighted> expected = within(part);
            List<Weighted> rows = Batches.rows(trace.scan(part, columns, work));
            assertThat(rows).isEqualTo(projected(expected, columns));
            all.addAll(rows);
            if (!expected.isEmpty()) {
                assertThat(key(Batches.of(List.of(expected.getFirst())), 0, width))
                        .isNotEqualTo(lastKey);
                lastKey = key(Batches.of(List.of(expected.getLast())), 0, width);
            }
        }
        assertThat(all)
                .isEqualTo(Batches.rows(trace.scan(PositionRange.ALL, columns, work)))
                .hasSize(model.size());
    }

    private void checkLookup(int limit) {
        BitSet columns = someColumns();
        Keys keys = keys(Batches.of(rows()), random.nextInt(order.parts().size() + 1));
        List<List<Weighted>> found = Stream.<List<Weighted>>generate(ArrayList::new)
                .limit(keys.size())
                .toList();
        KeyedCursor cursor = trace.lookupFirst(keys, limit, columns, work);
        int open = 0;
        for (WeightedBatch batch = cursor.next(); batch != null; batch = cursor.next()) {
            assertThat(batch.size()).isLessThanOrEqualTo(work.sizes().batchRows());
            List<Weighted> rows = Batches.rows(BatchCursor.of(batch, batch.size()));
            for (int row = 0; row < rows.size(); row++) {
                assertThat(cursor.keyIndexes()[row]).isGreaterThanOrEqualTo(open);
                open = cursor.keyIndexes()[row];
                found.get(open).add(rows.get(row));
            }
            open = Math.max(open, cursor.finishedKeys());
        }
        assertThat(cursor.finishedKeys()).isEqualTo(keys.size());
        List<PositionRange> ranges = keys.ranges();
        for (int key = 0; key < keys.size(); key++) {
            List<Weighted> expected = within(ranges.get(key));
            int count = 0;
            for (int left = limit; left > 0 && count < expected.size(); count++) {
                left -= expected.get(count).weight() > 0 ? 1 : 0;
            }
            assertThat(found.get(key)).isEqualTo(projected(expected.subList(0, count), columns));
        }
    }

    private Keys keys(WeightedBatch unsorted, int width) {
        boolean sorted = random.nextBoolean();
        WeightedBatch rows = sorted ? trace.shape().consolidate(unsorted) : unsorted;
        Keys keys = sorted ? Keys.ofSorted(order, width, rows) : Keys.of(order, width, rows);
        for (int row = 0; row < rows.size(); row++) {
            assertThat(keys.encoded().get(keys.keyOfRow()[row])).isEqualTo(key(rows, row, width));
        }
        for (int key = 1; key < keys.size(); key++) {
            assertThat(Arrays.compareUnsigned(
                            keys.encoded().get(key - 1), keys.encoded().get(key)))
                    .isNegative();
        }
        return random.nextBoolean() ? keys : keys.withoutNulls();
    }

    private byte[] key(WeightedBatch rows, int row, int width) {
        var key = new ByteWriter();
        order.writeLeading(width, rows, row, key);
        return key.toByteArray();
    }

    private List<Weighted> within(PositionRange range) {
        return model.tailMap(range.start(), true).entrySet().stream()
                .takeWhile(entry -> range.contains(entry.getKey()))
                .map(entry -> entry.getValue())
                .toList();
    }

    private BitSet someColumns() {
        return BitSet.valueOf(new long[] {random.nextInt(1 << WIDTH)});
    }

    private static List<Weighted> projected(List<Weighted> rows, BitSet columns) {
        return rows.stream()
                .map(each -> Weighted.of(
                        each.weight(),
                        IntStream.range(0, WIDTH)
                                .mapToObj(column ->
                                        columns.get(column) ? each.row().get(column) : null)
                                .toArray()))
                .toList();
    }
}
