package dev.shunt.operator.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.operator.Operators;
import dev.shunt.operator.PartShape;
import dev.shunt.operator.StoreOperator;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.testing.RandomSizes;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.value.KeyCodec;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReferrersOperatorTest {
    private static final long HOME = 3;

    private WorkContext work = WorkContext.ofNode(64 << 20, Sizes.STANDARD);
    private Map<String, Trace> state = Map.of();
    private Store.Index store;
    private StoreOperator operator;
    private PartShape part;

    private void listAtMost(int rows, Expression copies) {
        var input = new StoreInput(
                new Flow(new Source.Stored(new StoreId(1)), Expression.TRUE, JoinRig.columns(0, 1, 2), copies),
                List.of(),
                OptionalInt.empty());
        store = new Store.Index(new StoreId(2), 2, 1, OptionalInt.of(rows), List.of(input), Optional.empty());
        operator = Operators.of(store);
        part = operator.inputs(input).getFirst().shape();
    }

    private static Weighted referrer(long weight, long key, long fact) {
        return Weighted.of(weight, HOME, key, fact, false);
    }

    private static Weighted mark(long key) {
        return Weighted.of(1, HOME, key, null, true);
    }

    private static List<Weighted> referrers(long weight, long key, long from, long until) {
        return LongStream.range(from, until)
                .mapToObj(fact -> referrer(weight, key, fact))
                .toList();
    }

    private void write(List<Weighted> rows) {
        Trace added = Trace.empty(part.rows()).insert(Batches.of(rows), work);
        StoreOperator.Update update =
                operator.apply(state, Map.of(part.name(), added), new BitSet(), RunStore.HEAP, work);
        assertThat(update.toList()).isEmpty();
        state = update.after();
    }

    /** As a scan of so many pieces would, each of which gives a run. Returns those. */
    private Trace backfill(List<Weighted> rows, int pieces) {
        CrowdedKeys crowded = CrowdedKeys.of(store, rows.size(), work.sizes()).orElseThrow();
        Trace added = Trace.empty(part.rows());
        for (List<Weighted> piece : windows(rows, Math.ceilDiv(rows.size(), pieces))) {
            CrowdedKeys.Tally tally = crowded.new Tally();
            var fed = new ArrayList<Weighted>();
            windows(piece, work.sizes().batchRows())
                    .forEach(batch -> fed.addAll(Batches.rows(Stages.only(tally.listed(Batches.of(batch))))));
            fed.addAll(Batches.rows(Stages.only(tally.marks())));
            added = added.insert(Batches.of(fed), work);
        }
        StoreOperator.Update update = operator.attach(state, Map.of(part.name(), added), RunStore.HEAP, work);
        assertThat(update.toList()).isEmpty();
        state = update.after();
        return added;
    }

    private static List<List<Weighted>> windows(List<Weighted> rows, int size) {
        return rows.stream().gather(Gatherers.windowFixed(size)).toList();
    }

    private List<Weighted> rowsOf(long key) {
        List<PositionRange> range = List.of(PositionRange.within(KeyCodec.encode(List.of(HOME, key))));
        return Batches.rows(operator.rows(state).read(range, Batches.allColumns(), work));
    }

    @Test
    void aKeyThatGrowsARowAtATimeIsMarkedSoonAfterItsLimit() {
        listAtMost(256, Expression.ONE);
        write(referrers(1, 7, 0, 256));
        assertThat(rowsOf(7)).hasSize(256);

        referrers(1, 7, 256, 600).forEach(row -> write(List.of(row)));

        assertThat(rowsOf(7)).containsExactly(mark(7));
    }

    @Test
    void aBackfillStoresNoRowOfACrowdedKey() {
        listAtMost(256, Expression.ONE);

        write(LongStream.range(0, 30_000)
                .mapToObj(fact -> referrer(1, fact < 100 ? 100 + fact : fact % 30, fact))
                .toList());

        assertThat(operator.rows(state).storedRows()).isEqualTo(30 + 100);
    }

    @Test
    void aScanFeedsFewRowsOfACrowdedKeyAndAllOfOneThatHasATinyShare() {
        listAtMost(32, Expression.ONE);

        Trace fed = backfill(
                LongStream.range(0, 200_000)
                        .mapToObj(fact -> referrer(1, fact % 2000 == 7 ? 100 : fact % 5, fact))
                        .toList(),
                4);

        assertThat(fed.storedRows()).isLessThan(5_000);
        assertThat(rowsOf(100)).hasSize(100);
        assertThat(operator.rows(state).storedRows()).isEqualTo(5 + 100);
    }

    @Test
    void aBackfillWithoutACrowdedKeyIsWrittenOnce() {
        listAtMost(256, Expression.ONE);

        Trace fed = backfill(
                LongStream.range(0, 30_000)
                        .mapToObj(fact -> referrer(1, fact % 9001, fact))
                        .toList(),
                4);

        assertThat(state).isEqualTo(Map.of(part.name(), fed));
    }

    @Test
    void aKeyThatHasATinyShareOfTheFactsStaysListed() {
        listAtMost(4, Expression.ONE);
        write(referrers(1, 7, 0, 30_000));

        write(referrers(1, 8, 30_000, 30_020));

        assertThat(rowsOf(8)).hasSize(20);
    }

    @Test
    void aMarkStaysWhileRowsMayBeOwed() {
        listAtMost(4, JoinRig.column(3));
        write(referrers(1, 7, 0, 5));

        write(referrers(-1, 7, 5, 10));

        assertThat(rowsOf(7)).containsExactly(mark(7));
    }

    static LongStream seeds() {
        return LongStream.range(0, 100);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aBackfillListsOrMarksEachKeyAndAMarkGoesWithItsLastRow(long seed) {
        var random = new Random(seed);
        work = WorkContext.ofNode(64 << 20, RandomSizes.of(seed));
        listAtMost(4, Expression.ONE);
        int keys = 1 + random.nextInt(60);
        List<Weighted> rows = LongStream.range(0, 1 + random.nextInt(100))
                .mapToObj(fact -> referrer(1, random.nextInt(1 + random.nextInt(keys)), fact))
                .toList();

        backfill(rows, 1 + random.nextInt(5));

        rows.stream()
                .collect(Collectors.groupingBy(row -> (Long) row.row().get(1)))
                .forEach((key, all) -> {
                    assertThat(rowsOf(key)).isIn(List.of(mark(key)), all);
                    write(all.stream()
                            .skip(1)
                            .map(row -> new Weighted(row.row(), -1))
                            .toList());
                    assertThat(rowsOf(key)).isIn(List.of(mark(key)), all.subList(0, 1));
                    write(List.of(new Weighted(all.getFirst().row(), -1)));
                    assertThat(rowsOf(key)).isEmpty();
                });
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aKeyIsMarkedFromWhenItIsCrowdedUntilItIsEmpty(long seed) {
        var random = new Random(seed);
        work = WorkContext.ofNode(64 << 20, RandomSizes.of(seed));
        listAtMost(4, Expression.ONE);
        var facts = new HashMap<Long, Long>();
        var marked = new boolean[5];
        for (int epoch = 0; epoch < 30; epoch++) {
            var changes = new ArrayList<Weighted>();
            for (int left = 1 + random.nextInt(30); left > 0; left--) {
                long fact = random.nextInt(30);
                Optional.ofNullable(facts.remove(fact)).ifPresent(key -> changes.add(referrer(-1, key, fact)));
                if (epoch % 10 < 4) {
                    facts.put(fact, random.nextLong(marked.length));
                    changes.add(referrer(1, facts.get(fact), fact));
                }
            }
            write(changes);
            for (int key = 0; key < marked.length; key++) {
                long wanted = key;
                List<Weighted> all = facts.keySet().stream()
                        .filter(fact -> facts.get(fact) == wanted)
                        .map(fact -> referrer(1, wanted, fact))
                        .toList();
                marked[key] =
                        all.size() > (marked[key] ? 0 : Math.min(4, work.sizes().batchRows()));
                assertThat(rowsOf(key)).containsExactlyInAnyOrderElementsOf(marked[key] ? List.of(mark(key)) : all);
            }
        }
    }
}
