package dev.shunt.operator.ranking;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.algebra.window.WindowSlice;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.operator.Sequence;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.testing.RandomSizes;
import dev.shunt.trace.Trace;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.Lists;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random rankings and windows equal a plain evaluation, at tiny sizes, with ties, copies, and rows that are retracted before they are given.
 * {@code -Dengine.seeds=N} runs more seeds.
 */
class RankingOperatorTest {
    /** The partition, the value that orders, an amount, and one more column that tells ties apart. */
    private static final List<Type> FED = List.of(Type.BIGINT, Type.BIGINT, Type.NUMERIC, Type.TEXT);

    private static final int STEPS = 25;

    private final Map<List<Object>, Long> fed = new LinkedHashMap<>();
    private Random random;
    private int spread;

    static LongStream seeds() {
        // In these, a page that shows no row at one moment lies between dirty ones.
        return LongStream.concat(LongStream.of(263, 776), LongStream.range(0, Long.getLong("engine.seeds", 200)));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void rowsAndChangesEqualAPlainEvaluation(long seed) {
        start(seed);
        Store.Ranking store = store();
        follow(seed, seed % 2 == 0 ? store.sortingInPlace() : store, UnaryOperator.identity());
    }

    /** Calls come and go meanwhile, and some that went come back. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void stacksEqualAPlainEvaluation(long seed) {
        start(seed);
        WindowStack all = WindowStack.EMPTY;
        for (int calls = pick(1, 2, 3, 5); all.calls().size() < calls; ) {
            WindowStack.Call call =
                    stackedCall(FED.size() + all.calls().size(), seed % 2 == 0 ? Type.BIGINT : Type.NUMERIC);
            all = all.find(call).isPresent() ? all : all.with(call, FED.size());
        }
        WindowStack calls = all;
        Store.Ranking model = store();
        Store.Ranking store = RankingRig.stack(model.keyWidth(), model.order(), calls);
        follow(
                seed,
                store,
                live -> random.nextInt(5) > 0
                        ? live
                        : live.withStack(calls.giving(BitSet.valueOf(new long[] {random.nextLong()}))));
    }

    /** Every result is a number of one type, which a later call may take or be partitioned by. */
    private WindowStack.Call stackedCall(int width, Type type) {
        boolean integral = type.equals(Type.BIGINT);
        Supplier<Expression> number = () -> new Expression.Column(
                width == FED.size() || random.nextInt(3) == 0 ? (integral ? 1 : 2) : random.nextInt(FED.size(), width),
                type);
        Expression key = pick(
                number.get(),
                new Expression.Column(3, Type.TEXT),
                new Expression.Call(
                        Function.DIVIDE,
                        List.of(
                                new Expression.Column(1, Type.BIGINT),
                                new Expression.Constant(pick(2L, 90L), Type.BIGINT)),
                        Type.BIGINT));
        return new WindowStack.Call(
                width,
                random.nextBoolean() ? List.of() : List.of(key),
                1,
                new WindowCall(
                        pick(
                                WindowCall.Kind.SUM,
                                WindowCall.Kind.MIN,
                                WindowCall.Kind.MAX,
                                WindowCall.Kind.FIRST,
                                WindowCall.Kind.LAST),
                        random.nextInt(4) == 0
                                ? new Expression.Constant(integral ? (Object) 1L : BigDecimal.ONE, type)
                                : number.get(),
                        new Frame(pick(Frame.Unit.values()), bound(), bound(), Zone.UTC.name()),
                        1L,
                        type));
    }

    private void start(long seed) {
        random = new Random(new Random(seed).nextLong());
        spread = pick(3, 20, 500);
    }

    private void follow(long seed, Store.Ranking first, UnaryOperator<Store.Ranking> edit) {
        Store.Ranking store = first;
        try (WorkContext work = WorkContext.ofNode(64 << 20, RandomSizes.of(seed))) {
            var rig = new RankingRig(store, FED, work);
            for (int step = 0; step <= STEPS; step++) {
                store = edit.apply(store);
                rig.reshape(store);
                List<Weighted> before = evaluate(store);
                List<Weighted> written = step == STEPS ? retract(_ -> true) : changes();
                written.forEach(each -> fed.merge(each.row(), each.weight(), Long::sum));
                fed.values().removeIf(weight -> weight == 0);
                List<Weighted> after = evaluate(store);
                Map<String, Trace> additions = rig.additions(Batches.of(written));
                BitSet columns = columns(store);
                assertSame(
                        store,
                        rig.difference(additions, columns).stream()
                                .flatMap(batch -> rowsOf(batch).stream())
                                .toList(),
                        Batches.difference(after, before),
                        columns);
                if (random.nextInt(5) == 0) {
                    rig.attach(additions);
                } else {
                    List<WeightedBatch> changes = rig.apply(additions, columns);
                    assertThat(changes)
                            .allMatch(batch -> batch.size() <= work.sizes().batchRows());
                    List<Weighted> rows = changes.stream()
                            .flatMap(batch -> rowsOf(batch).stream())
                            .toList();
                    assertSame(store, rows, Batches.difference(after, before), columns);
                }
                rig.seal(step % 3 == 0);
                assertSame(
                        store,
                        Batches.rows(rig.rows().read(List.of(PositionRange.ALL), columns, work)),
                        after,
                        columns);
                List<PositionRange> pieces = rig.rows().split(PositionRange.ALL, Integer.MAX_VALUE, pick(15, 70), work);
                assertSame(
                        store,
                        Batches.rows(Sequence.of(pieces, piece -> rig.rows().read(List.of(piece), columns, work))),
                        after,
                        columns);
                if (store.keyWidth() > 0) {
                    assertSame(
                            store,
                            lookUp(rig, columns, work),
                            after.stream()
                                    .filter(each -> !each.row().getFirst().equals(1L))
                                    .toList(),
                            columns);
                }
                assertThat(work.bytes()).as("memory that finished cursors hold").isZero();
            }
            assertThat(rig.heldRows()).as("what an empty store holds").isZero();
        }
    }

    /** It may have been backfilled, or have grown while nothing read its changes. */
    @ParameterizedTest
    @ValueSource(ints = {50_000, 100})
    void theFirstAppendToAnAttachedPartitionReadsLittleOfIt(int rowsAtOnce) {
        WorkContext work = WorkContext.ofNode(64 << 20, Sizes.STANDARD);
        var rig = new RankingRig(sumOver(Frame.UP_TO_ROW), FED, work);
        for (int from = 0; from < 50_000; from += rowsAtOnce) {
            rig.attach(rig.additions(ones(from, from + rowsAtOnce)));
            rig.seal(false);
        }
        long read = work.rowsRead();

        List<WeightedBatch> changes = rig.apply(rig.additions(ones(50_000, 50_001)), Batches.allColumns());

        assertThat(changes)
                .singleElement()
                .returns(1, WeightedBatch::size)
                .returns(new ArrayValue(List.of(BigDecimal.valueOf(50_001))), row -> row.get(4, 0));
        assertThat(work.rowsRead() - read).isLessThan(5_000);
    }

    /** A call that is added costs each large partition's next write one pass, and none after that. */
    @Test
    void aStackOverAPartitionLargerThanMemoryReadsLittleForAnAppend() {
        WorkContext work = WorkContext.ofNode(4 << 20, Sizes.STANDARD);
        var one = new Expression.Constant(1L, Type.BIGINT);
        var number = new WindowStack.Call(
                4, List.of(), 0, new WindowCall(WindowCall.Kind.SUM, one, Frame.UP_TO_ROW, null, Type.BIGINT));
        Frame previous = Frame.rows(Frame.Bound.at(-1), Frame.Bound.at(-1));
        var earlier = new WindowStack.Call(
                5,
                List.of(),
                0,
                new WindowCall(
                        WindowCall.Kind.FIRST, new Expression.Column(4, Type.BIGINT), previous, 1L, Type.BIGINT));
        var total =
                new WindowStack.Call(6, List.of(), 0, number.function().over(new Expression.Column(5, Type.BIGINT)));
        Store.Ranking store = RankingRig.stack(1, sumOver(previous).order(), new WindowStack(List.of(number, earlier)));
        var rig = new RankingRig(store, FED, work);
        rig.attach(rig.additions(ones(0, 200_000)));
        rig.reshape(store.withStack(new WindowStack(List.of(number, earlier, total))));
        long read = work.rowsRead();
        rig.apply(rig.additions(ones(200_000, 200_001)), Batches.allColumns());
        assertThat(work.rowsRead() - read).isLessThan(300_000);
        read = work.rowsRead();

        List<WeightedBatch> changes = rig.apply(rig.additions(ones(200_001, 200_002)), Batches.allColumns());

        assertThat(changes)
                .singleElement()
                .returns(1, WeightedBatch::size)
                .returns(200_001L * 200_002 / 2, row -> row.get(6, 0));
        assertThat(work.rowsRead() - read).isLessThan(250);
    }

    /** Nothing reads the changes, so only the pages after it move. */
    @Test
    void aRowAtTheStartOfARunningSumReadsEachLaterPageOnce() {
        WorkContext work = WorkContext.ofNode(64 << 20, Sizes.STANDARD);
        var rig = new RankingRig(sumOver(Frame.UP_TO_ROW), FED, work);
        rig.apply(rig.additions(ones(0, 20_000)), Batches.allColumns());
        rig.seal(true);
        long pages = rig.heldRows() - 20_000;
        long read = work.rowsRead();

        rig.attach(rig.additions(ones(-1, 0)));

        assertThat(work.rowsRead() - read).isBetween(pages, pages + 400);
    }

    @Test
    void anInsertInTheMiddleOfAPageReadsThatPageOnce() {
        WorkContext work = WorkContext.ofNode(64 << 20, Sizes.STANDARD);
        var rig = new RankingRig(
                sumOver(Frame.rows(new Frame.Bound(Frame.Side.PRECEDING, 1L), Frame.Bound.CURRENT)), FED, work);
        rig.apply(rig.additions(ones(0, 160)), Batches.allColumns());
        rig.seal(true);
        long read = work.rowsRead();

        assertThat(rig.apply(rig.additions(ones(80, 81)), Batches.allColumns())).isNotEmpty();

        assertThat(work.rowsRead() - read).isLessThan(50);
    }

    /** It has few enough rows for each change to be read whole, but 40 MB of them. */
    @Test
    void aDifferenceLeavesAPartitionOfLongRowsToItsPages() {
        WorkContext work = WorkContext.ofNode(24 << 20, Sizes.STANDARD);
        var rig = new RankingRig(
                sumOver(Frame.rows(new Frame.Bound(Frame.Side.PRECEDING, 1L), Frame.Bound.CURRENT)), FED, work);
        var letters = new Random(1);
        LongFunction<Weighted> row = time -> Weighted.of(
                1,
                time / 4_000,
                time,
                BigDecimal.ONE,
                letters.ints(time < 4_000 ? 10_000 : 1, 'a', 'z')
                        .mapToObj(Character::toString)
                        .collect(Collectors.joining()));
        for (long from = 0; from < 4_100; from += 100) {
            rig.apply(
                    rig.additions(Batches.of(
                            LongStream.range(from, from + 100).mapToObj(row).toList())),
                    new BitSet());
            rig.seal(true);
        }
        Map<String, Trace> additions = rig.additions(Batches.of(LongStream.range(0, 82)
                .mapToObj(n -> Weighted.of(1, n / 80, 50 * n, BigDecimal.TEN, "a"))
                .toList()));
        BitSet columns = BitSet.valueOf(new long[] {0b10111});

        List<WeightedBatch> difference = rig.difference(additions, columns);

        assertThat(weightsByTime(difference)).isNotEmpty().isEqualTo(weightsByTime(rig.apply(additions, columns)));
    }

    private static Map<List<Object>, Long> weightsByTime(List<WeightedBatch> batches) {
        return Batches.sum(batches.stream()
                .flatMap(batch -> IntStream.range(0, batch.size())
                        .mapToObj(row -> Weighted.of(batch.weights()[row], batch.get(1, row), batch.get(4, row))))
                .toList());
    }

    @Test
    void aPartitionMayBeLargerThanMemory() {
        WorkContext work = WorkContext.ofNode(2 << 20, Sizes.STANDARD);
        var rig = new RankingRig(sumOver(Frame.rows(Frame.Bound.CURRENT, Frame.Bound.UNBOUNDED)), FED, work);
        rig.attach(rig.additions(ones(0, 100_000)));

        List<WeightedBatch> changes = rig.apply(rig.additions(ones(100_000, 200_000)), Batches.allColumns());

        assertThat(changes.stream().mapToInt(WeightedBatch::size).sum()).isEqualTo(300_000);
    }

    private static Store.Ranking sumOver(Frame frame) {
        return RankingRig.window(
                1,
                List.of(new SortKey(new Expression.Column(1, Type.BIGINT), false, false)),
                List.of(new WindowCall(
                        WindowCall.Kind.SUM, new Expression.Column(2, Type.NUMERIC), frame, null, Type.NUMERIC)));
    }

    private static WeightedBatch ones(long from, long until) {
        return Batches.of(LongStream.range(from, until)
                .mapToObj(time -> Weighted.of(1, 0L, time, BigDecimal.ONE, "a"))
                .toList());
    }

    /** All partitions but one. */
    private static List<Weighted> lookUp(RankingRig rig, BitSet columns, WorkContext work) {
        Object[] wanted =
                LongStream.range(-1, 40).filter(key -> key != 1).boxed().toArray();
        KeyedCursor found = rig.rows()
                .lookup(Keys.of(new Vector[] {Vectors.of(wanted, wanted.length)}, wanted.length), columns, work);
        var rows = new ArrayList<Weighted>();
        for (WeightedBatch batch = found.next(); batch != null; batch = found.next()) {
            for (int row = 0; row < batch.size(); row++) {
                assertThat(wanted[found.keyIndexes()[row]]).isEqualTo(batch.get(0, row));
            }
            rows.addAll(rowsOf(batch));
        }
        return rows;
    }

    private static List<Weighted> rowsOf(WeightedBatch batch) {
        return Batches.rows(BatchCursor.of(batch, Vector.USUAL_ROWS));
    }

    private static void assertSame(
            Store.Ranking store, List<Weighted> actual, List<Weighted> expected, BitSet columns) {
        assertThat(project(actual, columns)).as("%s", store).isEqualTo(project(expected, columns));
        if (store.keyWidth() > 0) {
            assertThat(actual.stream().map(each -> (Long) each.row().getFirst()).toList())
                    .isSorted();
        }
    }

    private static Map<List<Object>, Long> project(List<Weighted> rows, BitSet columns) {
        return Batches.sum(rows.stream()
                .map(each ->
                        new Weighted(columns.stream().mapToObj(each.row()::get).toList(), each.weight()))
                .toList());
    }

    private BitSet columns(Store.Ranking store) {
        int subsets = 1 << store.width(FED.size());
        return BitSet.valueOf(new long[] {random.nextBoolean() ? subsets - 1 : random.nextInt(subsets)});
    }

    private Store.Ranking store() {
        int keyWidth = random.nextInt(4) == 0 ? 0 : 1;
        var order =
                List.of(new SortKey(new Expression.Column(1, Type.BIGINT), random.nextBoolean(), random.nextBoolean()));
        return random.nextInt(3) == 0
                ? RankingRig.ranking(
                        keyWidth,
                        pick(RankKind.values()),
                        order,
                        random.nextBoolean() ? OptionalLong.empty() : OptionalLong.of(pick(1, 2, 7, 40)))
                : RankingRig.window(
                        keyWidth,
                        order,
                        Stream.generate(this::call).limit(pick(1, 1, 3)).toList());
    }

    private WindowCall call() {
        WindowCall.Kind kind = pick(
                WindowCall.Kind.SUM,
                WindowCall.Kind.MIN,
                WindowCall.Kind.MAX,
                WindowCall.Kind.FIRST,
                WindowCall.Kind.LAST,
                WindowCall.Kind.PERCENTILE_DISC);
        var amount = new Expression.Column(2, Type.NUMERIC);
        return kind.isForFirstRow()
                ? new WindowCall(kind, amount, Frame.WHOLE, 0.5, Type.NUMERIC)
                : new WindowCall(
                        kind,
                        amount,
                        new Frame(pick(Frame.Unit.values()), bound(), bound(), Zone.UTC.name()),
                        pick(1L, 3L),
                        Type.NUMERIC);
    }

    private Frame.Bound bound() {
        return pick(Frame.Bound.UNBOUNDED, Frame.Bound.CURRENT, Frame.Bound.at(pick(-20, -3, -1, 0, 1, 3, 20)));
    }

    private List<Weighted> changes() {
        long from = random.nextLong(-spread, spread);
        long until = from + 1 + random.nextLong(pick(3, spread));
        return switch (random.nextInt(8)) {
            case 0 -> retract(row -> row.get(1) instanceof Long value && value >= from && value < until);
            case 1, 2 -> retract(_ -> random.nextInt(fed.size()) < 2);
            case 3 ->
                Stream.generate(() -> row(from, until))
                        .limit(random.nextInt(150))
                        .toList();
            default ->
                Stream.generate(() -> row(-spread, spread))
                        .limit(pick(1, 1, 3, 40))
                        .toList();
        };
    }

    private List<Weighted> retract(Predicate<List<Object>> wanted) {
        return fed.entrySet().stream()
                .filter(row -> wanted.test(row.getKey()))
                .map(row -> new Weighted(row.getKey(), -row.getValue()))
                .toList();
    }

    private Weighted row(long from, long until) {
        if (!fed.isEmpty() && random.nextInt(10) == 0) {
            return new Weighted(List.copyOf(fed.keySet()).get(random.nextInt(fed.size())), pick(-2, -1, 1, 2));
        }
        return Weighted.of(
                pick(1, 1, 1, 1, 1, 1, 4, -1),
                random.nextLong(pick(2, 2, 30)),
                random.nextInt(30) == 0 ? null : random.nextLong(from, until),
                random.nextInt(5) == 0 ? null : BigDecimal.valueOf(random.nextInt(-3, 12), pick(0, 0, 1)),
                pick("a", "bb", null));
    }

    private List<Weighted> evaluate(Store.Ranking store) {
        SortKey key = store.order().getFirst();
        var partitions = new LinkedHashMap<List<Object>, List<List<Object>>>();
        var sorted = new TreeMap<byte[], List<Object>>(Arrays::compareUnsigned);
        for (List<Object> row : fed.keySet()) {
            var position = new ByteWriter();
            KeyCodec.write(position, row.get(1), key.descending(), key.nullsFirst());
            RowCodec.writeRow(position, row.toArray());
            sorted.put(position.toByteArray(), row);
        }
        sorted.values()
                .forEach(row -> partitions
                        .computeIfAbsent(row.subList(0, store.keyWidth()), _ -> new ArrayList<>())
                        .addAll(Collections.nCopies((int) Math.max(0, fed.get(row)), row)));
        var shown = new ArrayList<Weighted>();
        for (List<List<Object>> rows : partitions.values()) {
            if (store.stack().isPresent()) {
                PlainStack.evaluate(store, rows).forEach(row -> shown.add(new Weighted(row, 1)));
                continue;
            }
            List<?> results = store.window().isPresent() ? results(store, rows) : ranks(store.kind(), rows);
            for (int row = 0; row < rows.size(); row++) {
                if (!(results.get(row) instanceof Long rank
                        && rank > store.limit().orElse(Long.MAX_VALUE))) {
                    shown.add(new Weighted(Lists.concatenate(rows.get(row), List.of(results.get(row))), 1));
                }
            }
        }
        return shown;
    }

    private static List<Long> ranks(RankKind kind, List<List<Object>> rows) {
        var ranks = new ArrayList<Long>();
        for (int row = 0; row < rows.size(); row++) {
            boolean tied = row > 0
                    && Objects.equals(rows.get(row - 1).get(1), rows.get(row).get(1));
            long last = row == 0 ? 0 : ranks.getLast();
            ranks.add(
                    switch (kind) {
                        case ROW_NUMBER -> row + 1L;
                        case RANK -> tied ? last : row + 1L;
                        case DENSE_RANK -> tied ? last : last + 1;
                    });
        }
        return ranks;
    }

    private static List<ArrayValue> results(Store.Ranking store, List<List<Object>> rows) {
        List<Object[]> keys =
                rows.stream().map(row -> new Object[] {row.get(1)}).toList();
        List<Object> arguments = rows.stream().map(row -> row.get(2)).toList();
        List<Object[]> byCall = store.window().orElseThrow().calls().stream()
                .map(call -> WindowSlice.compute(call, store.order(), keys, arguments))
                .toList();
        return IntStream.range(0, rows.size())
                .mapToObj(row -> ArrayValue.of(byCall.stream().map(results -> results[row])))
                .toList();
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
