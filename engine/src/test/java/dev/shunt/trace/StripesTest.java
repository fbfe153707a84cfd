package dev.shunt.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StripesTest {
    private static final BatchShape TABLE = new BatchShape(RowOrder.byKey(1), 3, 1, new Combine.KeepLatest());
    private static final BatchShape INDEX =
            new BatchShape(RowOrder.byKey(1).thenByRow(3), 3, 1, new Combine.AddWeights());
    private static final BitSet NUMBERS = BitSet.valueOf(new long[] {0b101});

    private final WorkContext work = WorkContext.ofNode(64 << 20, Sizes.STANDARD);

    @Test
    void aScanOfNumbersLeavesTheTextsBesideThemUnread() {
        BytesRun run = runOf(TABLE, RunFormat.STRIPED);

        assertThat(Batches.rows(Trace.empty(TABLE).attach(run).scan(PositionRange.ALL, NUMBERS, work)))
                .containsExactlyElementsOf(LongStream.range(0, 20_000)
                        .mapToObj(id -> Weighted.of(1, id, null, id % 7))
                        .toList());
        assertThat(run.bytesRead).isLessThan(run.bytes() / 20);
    }

    @Test
    void aStripeThatWasNotAskedForIsReadToTellARowFromARetraction() {
        Trace trace = Trace.empty(INDEX)
                .attach(runOf(INDEX, RunFormat.STRIPED))
                .insert(Batches.of(List.of(row(5, -1), Weighted.of(-1, 6L, "another", 6L))), work);
        Keys keys = Keys.ofSorted(INDEX.order(), 1, Batches.of(List.of(row(5, 1), row(6, 1))));

        assertThat(Batches.rows(trace.lookup(keys, NUMBERS, work)))
                .containsExactlyInAnyOrder(Weighted.of(1, 6L, null, 6L), Weighted.of(-1, 6L, null, 6L));
    }

    @Test
    void aDamagedStripeFailsWhoeverReadsItWhetherAtOnceOrOnlyLater() {
        BytesRun run = runOf(INDEX, RunFormat.STRIPED);
        Extent texts = run.index().segments[0].page(run).part(0, 1);
        run.bytes[(int) texts.end() - 1] ^= 1;
        Trace trace = Trace.empty(INDEX).attach(run);
        Trace retracted = trace.insert(Batches.of(List.of(row(5, -1))), work);
        Keys key = Keys.ofSorted(INDEX.order(), 1, Batches.of(List.of(row(5, 1))));

        assertThat(Batches.rows(trace.lookup(key, NUMBERS, work))).containsExactly(Weighted.of(1, 5L, null, 5L));
        assertThatThrownBy(trace.lookup(key, Batches.allColumns(), work)::toList)
                .isInstanceOf(WorkFailure.DamagedFile.class);
        assertThatThrownBy(retracted.lookup(key, NUMBERS, work)::toList).isInstanceOf(WorkFailure.DamagedFile.class);
    }

    @Test
    void aRunIsMovedAsItIs() {
        BytesRun striped = runOf(TABLE, RunFormat.STRIPED);

        assertThat(BytesRun.of(striped, RunFormat.WHOLE_BLOCKS).bytes).isEqualTo(striped.bytes);
    }

    /** The figure is from the writer of 0.5. */
    @Test
    void belowLevelSixARunHasTheBytesThatTheLastReleaseWrote() {
        byte[] bytes = runOf(TABLE, RunFormat.atLevel(5)).bytes;

        assertThat(Extent.checksum(bytes, 0, bytes.length)).isEqualTo(2039220223);
    }

    private BytesRun runOf(BatchShape shape, RunFormat format) {
        WeightedBatch rows = Batches.of(
                LongStream.range(0, 20_000).mapToObj(id -> row(id, 1)).toList());
        return BytesRun.of(Run.onHeap(shape, List.of(rows), work), format);
    }

    private static Weighted row(long id, long weight) {
        var note = new byte[100];
        new Random(id).nextBytes(note);
        return Weighted.of(weight, id, HexFormat.of().formatHex(note), id % 7);
    }
}
