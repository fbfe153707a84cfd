package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expression;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;

/** The calls of a {@link WindowStack}. Whole partitions are computed one call after another, each over all their rows. */
final class StackedWindows implements PartitionFunction {
    /** For each row and call: its frame, its argument and its result. */
    static final int BYTES_PER_RESULT = 72;

    /** A stack reads a partition's rows once for all its calls, so pages pay only from a larger size on. */
    private static final int PAGES_COMPUTED_WHOLE = 8;

    private static final int MOST_PAGES_OF_AN_APPEND = 4;

    final List<StackedCall> calls;
    private final WindowStack stack;

    StackedWindows(Store.Ranking store) {
        stack = store.stack().orElseThrow();
        calls = stack.calls().stream().map(call -> new StackedCall(store, call)).toList();
    }

    /** The calls that give these columns, and those that they read, in order. */
    List<StackedCall> behind(BitSet columns) {
        BitSet needed = stack.behind(columns);
        return calls.stream().filter(call -> needed.get(call.column)).toList();
    }

    /**
     * The digests of the calls whose folds a page holds, given those that it was written for. A call keeps its place, and one that goes
     * leaves a gap. So if it comes back, the folds that have not been kept up meanwhile are not taken for its own.
     */
    List<String> folds(List<String> written) {
        List<String> own = calls.stream()
                .filter(StackedCall::isFolded)
                .map(call -> call.digest)
                .toList();
        return Stream.concat(
                        written.stream().map(digest -> own.contains(digest) ? digest : "-"),
                        own.stream().filter(digest -> !written.contains(digest)))
                .toList();
    }

    @Override
    public void addColumns(RowOrder order, BitSet given, BitSet columns) {
        for (StackedCall call : behind(given)) {
            columns.or(call.reads);
            call.addOrderColumns(order, columns);
        }
        calls.forEach(call -> columns.clear(call.column));
    }

    @Override
    public int pagesComputedWhole() {
        return PAGES_COMPUTED_WHOLE;
    }

    @Override
    public int pagesOfAnAppend() {
        return Math.min(1 + calls.size(), MOST_PAGES_OF_AN_APPEND);
    }

    @Override
    public Results ofWhole(PartitionSlice slice, RankingPass pass, WorkContext.Reservation memory) {
        List<StackedCall> needed = behind(pass.given());
        var before = StackResults.Side.placesOf(slice.before(), slice.size());
        var after = StackResults.Side.placesOf(slice.after(), slice.size());
        long places = before[slice.size()] + (long) after[slice.size()];
        memory.resize(places * needed.size() * BYTES_PER_RESULT);
        pass.work().countSteps(places);
        return pass.work()
                .evaluate(() -> new StackResults(
                        slice, pass, compute(slice, before, needed, pass), compute(slice, after, needed, pass)));
    }

    private StackResults.Side compute(PartitionSlice slice, int[] places, List<StackedCall> needed, RankingPass pass) {
        int size = places[slice.size()];
        var columns = new Vector[pass.width()];
        if (size == 0) {
            return new StackResults.Side(places, columns);
        }
        var shown = new int[slice.size() + 1];
        for (int row = 0; row < slice.size(); row++) {
            shown[places[row]] = row;
        }
        var read = new BitSet();
        addColumns(slice.order(), pass.given().get(0, pass.width()), read);
        read.stream().forEach(column -> {
            Vector all = slice.rows().columns()[column];
            columns[column] = size == slice.size() ? all : all.select(shown, size);
        });
        int[] starts = Arrays.stream(slice.starts()).map(row -> places[row]).toArray();
        var rows = new WeightedBatch(columns, null, size);
        var runs = new HashMap<List<Expression>, StackedCall.Runs>();
        for (StackedCall call : needed) {
            StackedCall.Runs own = runs.computeIfAbsent(call.partitioning, _ -> call.runs(slice.order(), rows, starts));
            columns[call.column] = call.over(slice.order(), rows, own).results();
        }
        return new StackResults.Side(places, columns);
    }

    @Override
    public BatchCursor ofPaged(RankingPass pass, PageIndex index, PositionRange range) {
        return pass.goal() == RankingPass.Goal.READ
                ? new StackScan(this, pass, index, range)
                : new StackUpdate(this, pass, index, range.prefix());
    }
}
