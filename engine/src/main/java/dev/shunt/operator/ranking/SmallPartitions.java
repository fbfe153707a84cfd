package dev.shunt.operator.ranking;

import dev.shunt.algebra.RankKind;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.Positions;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/**
 * The changes of many partitions, from one lookup of the first stored rows of each. A partition for which those are not enough turns out
 * to be large, and is handed on in its turn.
 */
final class SmallPartitions extends StagedCursor {
    /** RANK and DENSE_RANK must see a row beyond the limit, and this many more allow for ties. */
    private static final int ROWS_FOR_TIES = 4;

    private static final int MOST_ROWS_UP_TO_A_LIMIT = 256;

    private final RankingOperator operator;
    private final RankingPass pass;
    private final WeightedBatch added;
    private final int[] addedStarts;
    private final boolean[] large;
    private final BiFunction<RankingPass, byte[], BatchCursor> ofLarge;
    private final WorkContext.Reservation memory;

    /** The partitions that are looked up, and how many shown rows of each are asked for. */
    private final int[] lookedUp;

    private final int depth;
    private final KeyedCursor lookup;
    private final List<WeightedBatch> stored = new ArrayList<>();
    private final int[] storedRows;
    private final int[] shownRows;

    /** Those of the partitions from {@link #first} up to {@link #end}. */
    private Results results;

    private int first;
    private int end;
    private int next;

    /** @param large the partitions that are already known to be */
    SmallPartitions(
            RankingOperator operator,
            RankingPass pass,
            WeightedBatch added,
            Keys keys,
            boolean[] large,
            BiFunction<RankingPass, byte[], BatchCursor> ofLarge) {
        this.operator = operator;
        this.pass = pass;
        this.added = added;
        this.large = large;
        this.ofLarge = ofLarge;
        addedStarts = keys.firstRows();
        memory = keys.size() == 1
                ? pass.work().newReservation(RankingPass.ONE_PARTITION)
                : pass.work().newReservation();
        storedRows = new int[large.length];
        shownRows = new int[large.length];
        lookedUp = new int[large.length + 1];
        int count = 0;
        for (int key = 0; key < large.length; key++) {
            lookedUp[count] = key;
            count += large[key] ? 0 : 1;
        }
        lookedUp[count] = large.length;
        depth = operator.keepsPages() ? depthOfWhole() : depthUpTo(operator.store());
        lookup = pass.stored().lookupFirst(keys.select(lookedUp, count), depth, pass.read(), pass.work());
    }

    /** Pages must be kept up by an update. Otherwise a partition is read whole unless that costs more than a few pages for each change. */
    private int depthOfWhole() {
        long forOneChange = (long) operator.calculation().pagesComputedWhole() * pass.pageRows();
        return (int)
                (pass.goal() == RankingPass.Goal.DIFFERENCE
                        ? Math.max(
                                forOneChange,
                                Math.min(
                                        4 * forOneChange * added.size() / large.length,
                                        pass.work().sizes().bufferRows() / 4))
                        : forOneChange);
    }

    /** Each row that is retracted lets one more move up. */
    private int depthUpTo(Store.Ranking store) {
        int retracted = 0;
        for (int key = 0; key < large.length; key++) {
            int own = 0;
            for (int row = addedStarts[key]; row < addedStarts[key + 1]; row++) {
                own += added.weights()[row] < 0 ? 1 : 0;
            }
            retracted = Math.max(retracted, own);
        }
        int spare = Math.min(retracted, ROWS_FOR_TIES) + (store.kind() == RankKind.ROW_NUMBER ? 0 : ROWS_FOR_TIES);
        int most = Math.min(MOST_ROWS_UP_TO_A_LIMIT, pass.work().sizes().batchRows());
        return Math.clamp(Math.min(store.limit().orElseThrow(), most) + spare, 1, most);
    }

    @Override
    BatchCursor nextStage() {
        if (next == large.length) {
            memory.close();
            return null;
        }
        if (next == end) {
            evaluateMore();
        }
        int from = next;
        while (next < end && !large[next]) {
            next++;
        }
        if (next == from) {
            next++;
            WeightedBatch own = added.slice(addedStarts[from], addedStarts[next]);
            return ofLarge.apply(pass.ofPartition(own), pass.partitionOf(own, 0));
        }
        int[] starts = results.slice.starts();
        return results.changes(starts[from - first], starts[next - first]);
    }

    private void evaluateMore() {
        first = end;
        end = readMore();
        var storedStarts = new int[end - first + 1];
        var starts = new int[end - first + 1];
        for (int key = first; key < end; key++) {
            storedStarts[key - first + 1] = storedStarts[key - first] + storedRows[key];
            starts[key - first + 1] = addedStarts[key + 1] - addedStarts[first];
        }
        WeightedBatch old = takeStored(storedStarts[end - first]);
        WeightedBatch more = end - first == large.length ? added : added.slice(addedStarts[first], addedStarts[end]);
        PartitionSlice slice = PartitionSlice.merge(pass.shape(), old, storedStarts, more, starts);
        pass.work().countSteps(slice.size());
        results = operator.calculation().ofWhole(slice, pass, memory);
        for (int key = first; key < end; key++) {
            large[key] |= shownRows[key] >= depth && !reachesLimit(slice.starts()[key - first + 1]);
        }
    }

    /** Whether the last stored row that was read of a partition, which ends there, leaves no room for those after it. */
    private boolean reachesLimit(int endRow) {
        int row = endRow - 1;
        while (results.slice.before()[row] <= 0) {
            row--;
        }
        return results instanceof RankFunction.Ranked ranked && ranked.hidesAllAfter(row);
    }

    /** Reads about a batch of whole partitions, and returns the first that is not among them. */
    private int readMore() {
        long rows = 0;
        long bytes = 0;
        for (WeightedBatch batch = lookup.next(); batch != null; batch = lookup.next()) {
            int[] found = batch.size() == 0 ? null : lookup.keyIndexes();
            int skipped = Positions.first(0, batch.size(), row -> !large[lookedUp[found[row]]]);
            if (skipped == batch.size()) {
                continue;
            }
            int[] keyOfRow = skipped == 0 ? found : Arrays.copyOfRange(found, skipped, batch.size());
            batch = skipped == 0 ? batch : batch.slice(skipped, batch.size());
            for (int row = 0; row < batch.size(); row++) {
                int key = lookedUp[keyOfRow[row]];
                storedRows[key]++;
                shownRows[key] += batch.weights()[row] > 0 ? 1 : 0;
            }
            bytes += stored.isEmpty() ? 0 : batch.heapBytes();
            rows += batch.size();
            stored.add(batch);
            int unfinished = lookedUp[keyOfRow[batch.size() - 1]];
            if (unfinished > first && (rows >= pass.work().sizes().batchRows() || bytes > PartitionStages.MOST_BYTES)) {
                return unfinished;
            }
            // Its further rows are passed over, as they would not fit.
            large[unfinished] |= bytes > PartitionStages.MOST_BYTES;
        }
        return large.length;
    }

    private WeightedBatch takeStored(int count) {
        if (count == 0) {
            return WeightedBatch.EMPTY;
        }
        WeightedBatch all = pass.shape().concatenate(stored);
        stored.clear();
        if (count == all.size()) {
            return all;
        }
        stored.add(all.slice(count, all.size()));
        return all.slice(0, count);
    }
}
