package dev.shunt.estimate.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shunt.algebra.RankKind;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.operator.table.TableOperator;
import dev.shunt.operator.table.TableWrites;
import dev.shunt.testing.Batches;
import dev.shunt.testing.EngineRig;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.value.Type;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SamplerTest {
    private static final int ROWS = 60_000;
    private static final Expression.Constant NULL = new Expression.Constant(null, Type.TEXT);
    private static final Store.Table TABLE = new Store.Table(new StoreId(1), List.of(0, 1), List.of(NULL, NULL));

    private final WorkContext work = WorkContext.ofNode(1 << 30, Sizes.STANDARD);
    private Map<String, Trace> state = Map.of();

    @Test
    void givesASmallStoreWhole() {
        write(LongStream.range(0, 120), id -> EngineRig.upsert(TABLE, id, 0L));
        write(LongStream.range(90, 120), id -> EngineRig.delete(TABLE, id, 0L));

        assertThat(sample(100))
                .singleElement()
                .returns(1.0, SampledRows::weight)
                .returns(90.0, SampledRows::rows);
    }

    @Test
    void stopsAtItsAllowanceOfLongRows() {
        WorkContext tight = work.child("a sample", 4 << 20);
        write(LongStream.range(0, ROWS), id -> EngineRig.upsert(TABLE, id, "x"));
        assertThat(new Sampler(TABLE, state, work.child("a sample", 0), Long.MAX_VALUE).sample(100, 1))
                .isNotEmpty();

        state = Map.of();
        write(LongStream.range(0, 90), id -> EngineRig.upsert(TABLE, id, "x".repeat(100_000)));
        assertThatThrownBy(() -> new Sampler(TABLE, state, tight, Long.MAX_VALUE).sample(100, 1))
                .isInstanceOf(WorkFailure.OutOfMemory.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 90, 900})
    void fewerLongRowsStandForAll(int count) {
        write(LongStream.range(0, count), id -> EngineRig.upsert(TABLE, id, "x".repeat(100_000)));

        List<SampledRows> runs = new Sampler(TABLE, state, work.child("a sample", 4 << 20), 250_000).sample(100, 1);

        assertThat(runs.stream().flatMap(run -> run.encoded().stream())).hasSize(3);
        assertThat(runs.stream().mapToDouble(SampledRows::rows).sum()).isCloseTo(count, withinPercentage(1));
    }

    @Test
    void findsTheSizeWhateverTheKeysAreLike() {
        var random = new Random(1);
        Map<String, LongFunction<Object[]>> shapes = Map.of(
                "serial", row -> new Object[] {row, 0L},
                "scattered", _ -> new Object[] {random.nextLong(), 0L},
                "two far ranges", row -> new Object[] {row % 10 == 0 ? row : row + (1L << 50), 0L},
                "text with a long prefix", row -> new Object[] {"https://example.org/customers/" + row, 0L},
                "one hot prefix", row -> new Object[] {row % 2 == 0 ? 7 : row % 1000, row});
        new TreeMap<>(shapes).forEach((shape, key) -> {
            state = Map.of();
            write(
                    LongStream.range(0, ROWS).filter(row -> row % 7 != 0),
                    row -> EngineRig.upsert(TABLE, key.apply(row)));
            write(
                    LongStream.range(0, ROWS).filter(row -> row % 7 == 0),
                    row -> EngineRig.upsert(TABLE, key.apply(row)));
            List<SampledRows> runs = sample(100);

            assertThat(runs.stream().mapToDouble(SampledRows::rows).sum())
                    .as(shape)
                    .isCloseTo(ROWS, withinPercentage(1));
            assertThat(runs.stream().mapToInt(run -> run.encoded().size()).sum())
                    .as(shape)
                    .isLessThanOrEqualTo(100);
        });
    }

    @Test
    void drawsFromTheWholeRangeOfKeys() {
        write(LongStream.range(0, ROWS), id -> EngineRig.upsert(TABLE, id, 0L));

        assertThat(rows(sample(1_000), id -> id >= ROWS * 9L / 10)).isCloseTo(ROWS / 10.0, withinPercentage(10));
    }

    @Test
    void weightsAllowForDeletionsThatAreNotYetMerged() {
        write(LongStream.range(0, 100_000), id -> EngineRig.upsert(TABLE, id, 0L));
        write(
                LongStream.range(0, 100_000).filter(id -> id < 50_000 ? id % 4 != 0 : id % 10 == 0),
                id -> EngineRig.delete(TABLE, id, 0L));

        List<SampledRows> runs = sample(800);

        assertThat(rows(runs, id -> id < 50_000)).isCloseTo(12_500, withinPercentage(8));
        assertThat(rows(runs, id -> id >= 50_000)).isCloseTo(45_000, withinPercentage(4));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 5_000})
    void aRankingStandsOnlyForTheRowsWithinItsLimit(int partitionRows) {
        var ranking = new Store.Ranking(
                new StoreId(2), 1, RankKind.ROW_NUMBER, List.of(), OptionalLong.of(2), List.of(), Optional.empty());
        var shape = new BatchShape(RowOrder.byKey(1).thenByRow(2), 2, 1, new Combine.AddWeights());
        WeightedBatch rows = Batches.of(LongStream.range(0, ROWS)
                .mapToObj(id -> Batches.Weighted.of(1, id / partitionRows, id))
                .toList());

        List<SampledRows> runs = new Sampler(
                        ranking, Map.of("rows", Trace.empty(shape).insert(rows, work)), work, Long.MAX_VALUE)
                .sample(400, 1);

        assertThat(rows(runs, _ -> true)).isCloseTo(2.0 * ROWS / partitionRows, withinPercentage(5));
        assertThat(runs.stream().mapToDouble(SampledRows::storedRows).sum()).isCloseTo(ROWS, withinPercentage(1));
    }

    private void write(LongStream ids, LongFunction<RowChange> change) {
        var table = new TableOperator(TABLE);
        state = table.attach(
                        state,
                        table.additions(TableWrites.of(ids.mapToObj(change).toList()), work),
                        RunStore.HEAP,
                        work)
                .after();
    }

    private List<SampledRows> sample(int wanted) {
        return new Sampler(TABLE, state, work, Long.MAX_VALUE).sample(wanted, 1);
    }

    private static double rows(List<SampledRows> runs, LongPredicate wanted) {
        return Sample.of(TABLE, TABLE, runs).rows().stream()
                .filter(row -> wanted.test((Long) row.values()[0]))
                .mapToDouble(Sample.Row::weight)
                .sum();
    }
}
