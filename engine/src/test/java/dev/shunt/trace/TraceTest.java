package dev.shunt.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.testing.RandomSizes;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class TraceTest {
    private static final List<PositionRange> ALL = List.of(PositionRange.ALL);
    private static final BatchShape TABLE = new BatchShape(RowOrder.byKey(1), 2, 1, new Combine.KeepLatest());

    private WorkContext work = WorkContext.ofNode(64 << 20, Sizes.STANDARD);

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("trace.seeds", 150));
    }

    /** Every earlier value stays in the list, as a snapshot or a fork would. A merge ends after later writes, and in all of them. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void holdsTheSumOfWhatItWasGivenHoweverThatIsCutAndMerged(long seed) {
        var random = new Random(new Random(seed).nextLong());
        work = WorkContext.ofNode(64 << 20, RandomSizes.of(seed));
        var values = new ArrayList<>(List.of(RandomTrace.empty(random)));
        for (int step = 0; step < 40; step++) {
            RandomTrace from = values.get(random.nextInt(5) == 0 ? random.nextInt(values.size()) : values.size() - 1);
            values.add(from.withMoreRows(random, work));
            List<Run> runs = from.trace().runs();
            int count = work.sizes().mergedRuns();
            if (runs.size() >= count + random.nextInt(3)) {
                int first = random.nextInt(runs.size() - count + 1);
                List<Run> due = runs.subList(first, first + count);
                Run merged = BytesRun.of(
                        merge(from.trace(), due), random.nextInt(4) == 0 ? RunFormat.WHOLE_BLOCKS : RunFormat.STRIPED);
                values.replaceAll(value -> value.with(value.trace().replace(due, merged)));
            }
            compare(values.getLast(), random);
            compareWithin(values.getLast(), random);
            compare(values.get(random.nextInt(values.size())), random);
        }
        assertThat(work.bytes()).isZero();
    }

    private void compare(RandomTrace value, Random random) {
        Trace trace = value.trace();
        assertThat(value.comparable(inOrder(trace, ALL))).isEqualTo(value.expected());
        assertThat(scanInPieces(trace)).hasSameSizeAs(value.expected().keySet());

        List<Long> keys = LongStream.range(-3, 9)
                .filter(_ -> random.nextBoolean())
                .boxed()
                .toList();
        var within = new HashMap<>(value.expected());
        within.keySet().removeIf(row -> row.getFirst() == null || !keys.contains((Long) row.getFirst()));
        assertThat(value.comparable(
                        inOrder(trace, keys.stream().map(TraceTest::key).toList())))
                .isEqualTo(within);
        Keys wanted = Keys.of(new Vector[] {Vectors.of(keys.toArray(), keys.size())}, keys.size());
        assertThat(value.comparable(Batches.rows(trace.lookup(wanted, Batches.allColumns(), work))))
                .isEqualTo(within);
    }

    /** Whatever it gives is a row of the sum, and it gives all those within the bounds. */
    private void compareWithin(RandomTrace value, Random random) {
        int column = new int[] {0, 2, 3}[random.nextInt(3)];
        Object edge = random.nextBoolean()
                ? (Object) random.nextLong(-3, 9)
                : BigDecimal.valueOf(random.nextLong(-6, 7) * 5, random.nextInt(3));
        var limit = new ValueBounds.Limit(column, random.nextBoolean(), edge, random.nextBoolean());
        Map<List<Object>, Long> given = value.comparable(
                Batches.rows(value.trace().read(ALL, Batches.allColumns(), new ValueBounds(List.of(limit)), work)));

        var wanted = new HashMap<>(value.expected());
        wanted.keySet().removeIf(row -> !given.containsKey(row) && !obeys(row.get(column), limit));
        assertThat(given).isEqualTo(wanted);
    }

    private static boolean obeys(Object value, ValueBounds.Limit limit) {
        if (value == null) {
            return false;
        }
        int order = new BigDecimal(value.toString())
                .compareTo(new BigDecimal(limit.value().toString()));
        return order == 0 ? limit.inclusive() : (order < 0) == limit.upper();
    }

    @Test
    void aScanPassesOverRowsOutsideItsBoundsButNotOverThoseThatHideOthers() {
        List<Weighted> byTime = LongStream.range(0, 200_000)
                .mapToObj(id -> Weighted.of(1, id, id / 1000))
                .toList();
        List<Weighted> later =
                List.of(Weighted.of(1, 7L, 150L), Weighted.of(1, 150_001L, 3L), Weighted.of(-1, 150_002L, null));
        Trace trace = BytesRun.packed(Trace.empty(TABLE).insert(Batches.of(byTime), work))
                .insert(Batches.of(later), work);
        var day = new ValueBounds(
                List.of(new ValueBounds.Limit(1, false, 150L, true), new ValueBounds.Limit(1, true, 151L, false)));

        assertThat(Batches.rows(trace.read(ALL, Batches.allColumns(), day, work)).stream()
                        .filter(row -> row.row().get(1).equals(150L))
                        .map(row -> row.row().getFirst()))
                .containsExactlyElementsOf(
                        LongStream.concat(LongStream.of(7, 150_000), LongStream.range(150_003, 151_000))
                                .boxed()
                                .toList());
        assertThat(work.rowsRead()).isLessThan(5000);
        var run = (BytesRun) trace.runs().getFirst();
        assertThat(run.bytesRead).isLessThan(run.bytes() / 8);
    }

    private List<Weighted> inOrder(Trace trace, List<PositionRange> ranges) {
        var positions = new ArrayList<byte[]>();
        List<Weighted> rows =
                Batches.rows(trace.read(ranges, Batches.allColumns(), work).flatMap(batch -> {
                    assertThat(batch.size()).isLessThanOrEqualTo(work.sizes().batchRows());
                    for (int row = 0; row < batch.size(); row++) {
                        positions.add(trace.shape().order().position(batch, row));
                    }
                    return BatchCursor.of(batch, batch.size());
                }));
        for (int row = 1; row < positions.size(); row++) {
            assertThat(Arrays.compareUnsigned(positions.get(row - 1), positions.get(row)))
                    .isNegative();
        }
        return rows;
    }

    /** With a new cursor for each batch, as after a failover. */
    private List<Weighted> scanInPieces(Trace trace) {
        var rows = new ArrayList<Weighted>();
        for (PositionRange rest = PositionRange.ALL; ; ) {
            try (WorkContext piece = work.child("a piece", Long.MAX_VALUE)) {
                BatchCursor cursor = trace.read(List.of(rest), new BitSet(), piece);
                WeightedBatch batch = cursor.next();
                while (batch != null && batch.size() == 0) {
                    batch = cursor.next();
                }
                if (batch == null) {
                    return rows;
                }
                rows.addAll(Batches.rows(BatchCursor.of(batch, batch.size())));
                rest = rest.after(trace.shape().order().position(batch, batch.size() - 1));
            }
        }
    }

    @Test
    void aLookupDecodesOnlyTheRowsAndColumnsThatItAsksFor() {
        Trace trace = Trace.empty(TABLE).insert(numbered(0, 20_000, 1), work);

        assertThat(Batches.rows(trace.read(List.of(key(7), key(19_000), key(30_000)), new BitSet(), work)))
                .containsExactly(Weighted.of(1, 7L, null), Weighted.of(1, 19_000L, null));
        assertThat(work.rowsRead()).isEqualTo(2);
    }

    @Test
    void aTombstoneGoesOnceNothingLiesUnderIt() {
        Trace trace = Trace.empty(TABLE).insert(numbered(0, 100, 1), work).insert(numbered(0, 100, -1), work);

        assertThat(trace.replace(trace.runs(), merge(trace, trace.runs())).storedRows())
                .isZero();
    }

    @Test
    void aLookupOrAScanFailsRatherThanPassItsMemory() {
        Trace trace = hugeRows();

        assertThatThrownBy(() -> trace.lookup(ids(0, 6), Batches.allColumns(), work.child("a read", 1 << 20))
                        .toList())
                .isInstanceOf(WorkFailure.OutOfMemory.class);
        assertThatThrownBy(trace.read(ALL, Batches.allColumns(), work.child("a read", 1 << 20))::toList)
                .isInstanceOf(WorkFailure.OutOfMemory.class);
    }

    @Test
    void hugeRowsComeOneAtATimeAndAnAbandonedCursorHoldsNoMemory() {
        Trace trace = hugeRows();

        assertThat(trace.read(ALL, Batches.allColumns(), work).toList()).hasSize(6);
        assertThat(trace.lookup(ids(0, 6), Batches.allColumns(), work).toList()).hasSize(6);
        assertThat(trace.read(ALL, Batches.allColumns(), work).next().size()).isOne();
        assertThat(work.bytes()).isZero();
    }

    @Test
    void manyRunsOfWideRowsAreReadInLittleMemory() {
        Trace trace = Trace.empty(new BatchShape(RowOrder.byKey(1), 600, 1, new Combine.AddTotals(599)));
        WeightedBatch rows = Batches.of(LongStream.rangeClosed(1, 300)
                .mapToObj(id -> Weighted.of(1, Collections.nCopies(600, id).toArray()))
                .toList());
        for (int run = 0; run < 32; run++) {
            trace = trace.insertConsolidated(rows, work);
        }

        assertThat(trace.read(ALL, Batches.allColumns(), work.child("a merge", 20 << 20)).toList().stream()
                        .flatMap(sum -> IntStream.range(0, sum.size()).mapToObj(row -> sum.get(599, row))))
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(1, 300).mapToObj(id -> 32 * id).toList());
    }

    private Trace hugeRows() {
        List<Weighted> rows = LongStream.range(0, 6)
                .mapToObj(id -> Weighted.of(1, id, "x".repeat(2 << 20) + id))
                .toList();
        return BytesRun.packed(Trace.empty(TABLE).insert(Batches.of(rows), work));
    }

    @ParameterizedTest
    @EnumSource
    void aFlippedBitNeverChangesWhatALookupOrAScanGives(RunFormat format) {
        work = WorkContext.ofNode(64 << 20, new Sizes(8, 4, 8, 4));
        Trace good = Trace.empty(TABLE);
        // Batch by batch, so that it has several zones.
        var out = new ByteWriter();
        var writer = new RunWriter(TABLE, work.sizes(), format, out::writeBytes);
        IntStream.range(0, 5).forEach(batch -> writer.add(numbered(6 * batch, 6 * batch + 6, 1)));
        RunSummary summary = writer.finish();
        List<Weighted> expected =
                Batches.rows(good.insert(numbered(0, 30, 1), work).read(ALL, Batches.allColumns(), work));
        var all = new ValueBounds(List.of(new ValueBounds.Limit(0, false, 0L, true)));
        for (int bit = 0; bit < Byte.SIZE * out.size(); bit++) {
            var run = new BytesRun(summary, out.toByteArray());
            run.bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            Trace trace = good.attach(run);

            // Probes read all but the zones.
            assertThatThrownBy(() -> {
                        assertThat(Batches.rows(new LookupCursor(
                                        trace, ids(0, 30), LookupCursor.NO_LIMIT, Batches.allColumns(), work)))
                                .isEqualTo(expected);
                        IntStream.range(0, run.blockCount()).forEach(block -> run.screen(block, all));
                    })
                    .isInstanceOf(WorkFailure.DamagedFile.class);
            for (Supplier<BatchCursor> reader : List.<Supplier<BatchCursor>>of(
                    () -> trace.read(ALL, Batches.allColumns(), work),
                    () -> trace.read(ALL, Batches.allColumns(), all, work),
                    () -> trace.lookup(ids(0, 30), Batches.allColumns(), work))) {
                try {
                    assertThat(Batches.rows(reader.get())).isEqualTo(expected);
                } catch (WorkFailure.DamagedFile _) {
                    // Scans, and lookups of dense keys, read no filter.
                }
            }
        }
    }

    @Test
    void lookupsOfAbsentKeysSoonReadFewBlocks() {
        WeightedBatch even = numbered(0, 200_000, 1)
                .select(IntStream.range(0, 100_000).map(row -> 2 * row).toArray(), 100_000);
        Trace trace = BytesRun.packed(Trace.empty(TABLE).insert(even, work));
        for (int id = 1; id < 200_000; id += 20) {
            assertThat(trace.lookup(ids(id, id + 1), new BitSet(), work).toList())
                    .isEmpty();
        }

        assertThat(((BytesRun) trace.runs().getFirst()).bytesRead / 10_000).isLessThan(100);
    }

    @Test
    void aLookupReadsOnlyItsOwnPartOfTheIndex() {
        work = WorkContext.ofNode(64 << 20, new Sizes(1024, 32, 1 << 16, 4));
        Trace trace = BytesRun.packed(Trace.empty(TABLE).insert(numbered(0, 200_000, 1), work));

        assertThat(Batches.rows(trace.lookup(ids(123_456, 123_457), Batches.allColumns(), work)))
                .containsExactly(Weighted.of(1, 123_456L, "row 123456"));
        assertThat(((BytesRun) trace.runs().getFirst()).bytesRead).isLessThan(10_000);
    }

    @Test
    void keysThatAreLongerThanAFenceAreFoundAtTheStartOfASegment() {
        work = WorkContext.ofNode(64 << 20, new Sizes(8, 2, 8, 4));
        var shape = new BatchShape(RowOrder.byKey(2), 2, 1, new Combine.AddWeights());
        List<Weighted> rows = LongStream.range(100, 200)
                .mapToObj(id -> Weighted.of(1, "x".repeat(Fences.MOST_BYTES) + id, id))
                .toList();
        Trace trace = BytesRun.packed(Trace.empty(shape).insert(Batches.of(rows), work));

        for (Weighted row : rows) {
            Keys key = Keys.ofSorted(shape.order(), 1, Batches.of(List.of(row)));
            assertThat(Batches.rows(trace.lookup(key, Batches.allColumns(), work)))
                    .containsExactly(row);
        }
    }

    @Test
    void theFirstRowOfAHotKeyCostsAFewRowsAndRetractedOnesAreHeldAgainstTheirRun() {
        var shape = new BatchShape(RowOrder.byKey(2), 2, 0, new Combine.AddWeights());
        Trace trace = BytesRun.packed(Trace.empty(shape).insert(numbered(0, 9000, 1), work))
                .insert(numbered(0, 2, -1), work);
        Keys all = Keys.of(new Vector[0], 1);

        assertThat(Batches.rows(trace.lookupFirst(all, 1, Batches.allColumns(), work)))
                .containsExactly(Weighted.of(1, 2L, "row 2"));
        assertThat(work.rowsRead()).isLessThan(10);

        Trace later = trace.insert(numbered(2, 3000, -1), work);
        assertThat(Batches.rows(later.lookupFirst(all, 1, Batches.allColumns(), work)))
                .containsExactly(Weighted.of(1, 3000L, "row 3000"));
        assertThat(later.runs().getFirst().wastedReads()).isBetween(6000L, 6100L);
    }

    @Test
    void rowsThatAreOlderThanAColumnHaveNullThere() {
        Trace trace = BytesRun.packed(Trace.empty(TABLE).insert(numbered(0, 1, 1), work))
                .insert(numbered(1, 2, 1), work)
                .widen(3)
                .insert(Batches.of(List.of(Weighted.of(1, 2L, "row 2", 7L))), work);

        assertThat(Batches.rows(trace.lookup(ids(0, 3), Batches.allColumns(), work)))
                .containsExactly(
                        Weighted.of(1, 0L, "row 0", null),
                        Weighted.of(1, 1L, "row 1", null),
                        Weighted.of(1, 2L, "row 2", 7L))
                .isEqualTo(Batches.rows(trace.merge(trace.runs(), work)));
    }

    @Test
    void aScanDecodesOtherTotalsOnlyForTheRowsThatItAddsUp() {
        var shape = new BatchShape(RowOrder.byKey(1), 3, 1, new Combine.AddTotals(2));
        List<Weighted> old = LongStream.range(0, 30)
                .mapToObj(id -> Weighted.of(1, id, 5L, id))
                .toList();
        Trace trace = BytesRun.packed(Trace.empty(shape).insert(Batches.of(old), work))
                .insert(Batches.of(List.of(Weighted.of(1, 3L, -5L, -3L), Weighted.of(1, 4L, 0L, -4L))), work);
        var wanted = new BitSet();
        wanted.set(0);
        wanted.set(2);

        WeightedBatch rows = trace.scan(PositionRange.ALL, wanted, work).next();

        assertThat(rows.columns()[1]).isNull();
        assertThat(IntStream.range(0, rows.size()).mapToObj(rows.columns()[2]::get))
                .hasSize(29)
                .startsWith(0L, 1L, 2L, 0L, 5L);
    }

    private static Keys ids(int from, int until) {
        return Keys.ofSorted(TABLE.order(), 1, numbered(from, until, 1));
    }

    private Run merge(Trace trace, List<Run> runs) {
        return Run.onHeap(trace.shape(), trace.merge(runs, work).toList(), work);
    }

    private static WeightedBatch numbered(int from, int until, long weight) {
        return Batches.of(LongStream.range(from, until)
                .mapToObj(id -> Weighted.of(weight, id, "row " + id))
                .toList());
    }

    private static PositionRange key(long id) {
        return PositionRange.within(KeyCodec.encode(List.of(id)));
    }
}
