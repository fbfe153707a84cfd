package dev.shunt.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Keys;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.trace.Run;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
    private static final BatchShape SHAPE = new BatchShape(RowOrder.byKey(1), 1, 0, new Combine.AddWeights());

    private final WorkContext work = WorkContext.ofNode(64 << 20, Sizes.STANDARD);

    @Test
    void runsAndRewritesGrowWithTheLogarithmOfTheRows() {
        Trace trace = Trace.empty(SHAPE);
        for (int epoch = 0; epoch < 1000; epoch++) {
            trace = settled(trace.insert(numbered(4 * epoch, 4 * epoch + 4, 1), work));
            assertThat(trace.runs()).hasSizeLessThanOrEqualTo(3 * 5);
        }
        assertThat(work.rowsWritten() / 4000.0).isLessThan(5.1);
    }

    @Test
    void theRunsThatABackfillLeavesBecomeOneInOneMerge() {
        Trace trace = Trace.empty(SHAPE);
        for (int run = 0; run < 24; run++) {
            trace = trace.insert(numbered(100 * run, 100 * run + 100, 1), work);
        }

        assertThat(settled(trace).runs()).hasSize(1);
        assertThat(work.rowsWritten()).isEqualTo(2 * 2400);
    }

    @Test
    void aFewRetractedRowsAreMergedAwayOnceReadersKeepPassingThem() {
        Trace queue = Trace.empty(SHAPE).insert(numbered(0, 5000, 1), work).insert(numbered(0, 200, -1), work);
        assertThat(settled(queue).runs()).hasSize(2);

        for (int epoch = 0; epoch < 100; epoch++) {
            queue.lookupFirst(Keys.of(new Vector[0], 1), 1, Batches.allColumns(), work)
                    .toList();
        }

        assertThat(settled(queue).storedRows()).isEqualTo(4800);
    }

    @Test
    void runsOnTheHeapWaitUntilTheyAreReadOrMany() {
        Trace trace = Trace.empty(SHAPE);
        for (int epoch = 0; epoch < 16; epoch++) {
            trace = trace.insert(numbered(500 * epoch, 500 * epoch + 500, 1), work);
        }
        List<Run> four = trace.runs().subList(0, 4);
        assertThat(MergePolicy.paysOnHeap(four, 4)).isFalse();
        assertThat(MergePolicy.paysOnHeap(trace.runs(), 4)).isTrue();

        for (int epoch = 0; epoch < 3; epoch++) {
            trace.lookup(Keys.of(numbered(0, 500, 1).columns(), 500), Batches.allColumns(), work)
                    .toList();
        }

        assertThat(MergePolicy.paysOnHeap(four, 4)).isTrue();
    }

    private Trace settled(Trace trace) {
        List<Run> runs = trace.runs();
        for (int from = 0; from < runs.size() - 1; from++) {
            List<Run> due = runs.subList(from, MergePolicy.endOfDue(runs, from, runs.size(), 4, 1));
            if (!due.isEmpty()) {
                return settled(trace.replace(
                        due, Run.onHeap(SHAPE, trace.merge(due, work).toList(), work)));
            }
        }
        return trace;
    }

    private static WeightedBatch numbered(int from, int until, long weight) {
        return Batches.of(LongStream.range(from, until)
                .mapToObj(id -> Weighted.of(weight, id))
                .toList());
    }
}
