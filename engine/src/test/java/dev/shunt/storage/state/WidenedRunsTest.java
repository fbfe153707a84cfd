package dev.shunt.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.testing.RandomSizes;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.trace.TraceWidener;
import dev.shunt.trace.WidenedRun;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rows are (key, id, text), and gain two columns that the id decides, one at a time. Keys repeat, and may be too long for a fence. */
class WidenedRunsTest {
    private static final int FIRST_WIDTH = 3;
    private static final int DECIDING_WIDTH = 2;

    private final TreeMap<Long, Object[]> rows = new TreeMap<>();
    private final List<Integer> widths = new ArrayList<>(List.of(FIRST_WIDTH));
    private Random random;
    private WorkContext work;
    private MemoryState state;
    private int ids;

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theyAreReadAsWholeRowsThroughMergesMovesAndRestarts(int seed) {
        start(seed, RandomSizes.of(seed), 150);
        churn(25);
        widen();
        churn(6);
        widen();
        churn(6);
        state.drop(spaceOf(widths.removeFirst()));
        state.drop(spaceOf(widths.removeFirst()));
        churn(25);

        while (!rows.isEmpty()) {
            write(List.of(rows.firstKey()), false);
            save();
        }
        churn(10);
        assertThat(trace(widths.getFirst()).runs()).noneMatch(WidenedRun.class::isInstance);
    }

    @Test
    void onlyTheNewColumnIsWritten() {
        start(1, Sizes.STANDARD, 50_000);
        write(IntStream.range(0, ids).mapToObj(id -> (long) id).toList(), true);
        save();
        Run narrow = trace(FIRST_WIDTH).runs().getFirst();

        widen();
        state = state.copy();

        Run wide = trace(FIRST_WIDTH + 1).runs().getFirst();
        assertThat(wide.parts().getFirst()).isSameAs(trace(FIRST_WIDTH).runs().getFirst());
        assertThat(wide.bytes() - narrow.bytes()).isLessThan(2L * ids);
        check();
    }

    @Test
    void valuesOfOtherRowsAreRefused() {
        start(1, Sizes.STANDARD, 10);
        write(List.of(1L, 2L), true);
        rows.put(3L, rows.remove(2L).clone());
        rows.get(3L)[1] = 3L;

        assertThatThrownBy(this::widen).hasMessageContaining("not those that the values are for");
    }

    private void start(int seed, Sizes sizes, int idCount) {
        random = new Random(seed);
        work = WorkContext.ofNode(Long.MAX_VALUE, sizes);
        state = new MemoryState(sizes);
        ids = idCount;
    }

    private void churn(int epochs) {
        for (int epoch = 0; epoch < epochs; epoch++) {
            write(
                    random.longs(1 + random.nextInt(30), 0, ids)
                            .distinct()
                            .boxed()
                            .toList(),
                    random.nextInt(5) > 0);
            if (random.nextBoolean()) {
                save();
            }
            if (random.nextInt(6) == 0) {
                state = state.copy();
            }
            check();
        }
    }

    private void save() {
        state.checkpoint();
        state.seal().close();
    }

    private void write(List<Long> some, boolean inserts) {
        var changes = new ArrayList<Weighted>();
        for (long id : some) {
            Object[] old = rows.remove(id);
            if (old != null) {
                changes.add(new Weighted(Arrays.asList(old), -1));
            }
            if (inserts) {
                String key = "k".repeat(id % 3 == 0 ? 120 : 1) + id % 7;
                Long number = random.nextInt(9) == 0 ? null : random.nextLong(100);
                rows.put(id, new Object[] {key, id, "text " + random.nextInt(3), number, "more " + random.nextInt(3)});
                changes.add(new Weighted(Arrays.asList(rows.get(id)), 1));
            }
        }
        for (int width : changes.isEmpty() ? List.<Integer>of() : widths) {
            state.put(spaceOf(width), Map.of("rows", trace(width).insert(leading(changes, width), work)));
        }
        state.seal().close();
    }

    private void widen() {
        int width = widths.getLast();
        RowOrder order = RowOrder.byKey(1).thenByRow(FIRST_WIDTH, DECIDING_WIDTH + 1);
        Trace values = Trace.empty(new BatchShape(order, DECIDING_WIDTH + 1, 1, new Combine.AddWeights()))
                .insert(
                        Batches.of(rows.values().stream()
                                .map(row -> new Weighted(Arrays.asList(row[0], row[1], row[width]), 1))
                                .toList()),
                        work);
        try (RunStore runs = state.runs()) {
            var widener = new TraceWidener(trace(width), values, shapeOf(width + 1), runs, work);
            while (widener.next() != null) {
                work.check();
            }
            state.put(spaceOf(width + 1), Map.of("rows", widener.widened()));
        }
        widths.add(width + 1);
        state.seal().close();
    }

    /** By a scan, by the key, and by the whole position. */
    private void check() {
        for (int width : rows.isEmpty() ? List.<Integer>of() : widths) {
            BatchShape shape = shapeOf(width);
            WeightedBatch all = shape.consolidate(leading(
                    rows.values().stream()
                            .map(row -> new Weighted(Arrays.asList(row), 1))
                            .toList(),
                    width));
            List<Weighted> expected = Batches.rows(BatchCursor.of(all, all.size()));
            assertThat(Batches.rows(trace(width).scan(PositionRange.ALL, Batches.allColumns(), work)))
                    .isEqualTo(expected);
            for (int parts : List.of(1, shape.order().parts().size())) {
                Keys keys = Keys.ofSorted(shape.order(), parts, all);
                assertThat(Batches.rows(trace(width).lookup(keys, Batches.allColumns(), work)))
                        .isEqualTo(expected);
            }
        }
    }

    private static WeightedBatch leading(List<Weighted> whole, int width) {
        return Batches.of(whole.stream()
                .map(row -> new Weighted(row.row().subList(0, width), row.weight()))
                .toList());
    }

    private Trace trace(int width) {
        return state.traces(spaceOf(width)).getOrDefault("rows", Trace.empty(shapeOf(width)));
    }

    private static BatchShape shapeOf(int width) {
        return new BatchShape(RowOrder.byKey(1).thenByRow(FIRST_WIDTH, width), width, 1, new Combine.AddWeights());
    }

    private static Space spaceOf(int width) {
        return Space.of(new StoreId(width));
    }
}
