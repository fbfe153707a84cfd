package dev.shunt.operator.group;

import dev.shunt.algebra.Percentile;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.Sequence;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Brings the {@link Anchors} of one PERCENTILE up to date with some additions, a batch of those at a time. */
final class AnchorUpdate {
    private final Percentile percentile;
    private final Trace added;
    private final Trace values;
    private final Map<String, Trace> state;
    private final Anchors anchors;
    private final int keyWidth;
    private final WorkContext work;

    /** Smaller blocks let a test's few rows have anchors. */
    private final int mostWithout;

    /** The key that ended the last batch. All its additions have been dealt with, those of later batches too. */
    private byte[] lastKey;

    /** @param state has the additions among its values already, and gets the new anchors */
    AnchorUpdate(GroupParts.Part part, Trace added, Map<String, Trace> state, WorkContext work) {
        percentile = part.percentile().orElseThrow();
        this.added = added;
        this.state = state;
        this.work = work;
        values = state.get(part.name());
        anchors = new Anchors(part, state);
        keyWidth = values.shape().keyWidth();
        mostWithout = Math.min(Anchors.MOST_WITHOUT, work.sizes().blockRows());
    }

    /** It gives no rows. */
    BatchCursor open(RunStore runs) {
        return new RunCopy(
                added.read(List.of(PositionRange.ALL), new BitSet(), work).flatMap(this::revise),
                rows -> rows,
                runs.create(anchors.shape(), work),
                run -> anchors.addTo(state, run));
    }

    private BatchCursor revise(WeightedBatch rows) {
        Keys keys = Keys.ofSorted(values.shape().order(), keyWidth, rows);
        int from = Arrays.equals(lastKey, keys.encoded().get(0)) ? 1 : 0;
        lastKey = keys.encoded().get(keys.size() - 1);
        if (from == keys.size()) {
            return BatchCursor.NONE;
        }
        var searches = new PercentileSearch[keys.size()];
        resumeAnchored(rows, keys, searches);
        startGrown(keys, from, searches);
        int[] large = IntStream.range(from, keys.size())
                .filter(key -> searches[key] != null)
                .toArray();
        return Sequence.inTurn(
                () -> Sequence.of(IntArrayList.wrap(large), key -> searches[key]),
                () -> BatchCursor.of(
                        anchorsOf(keys, large, searches), work.sizes().batchRows()));
    }

    private void resumeAnchored(WeightedBatch rows, Keys keys, PercentileSearch[] searches) {
        var columns = new BitSet();
        columns.set(0, anchors.indexOf(Anchors.Column.RESULT));
        KeyedCursor found = anchors.lookup(keys, columns, work);
        for (WeightedBatch old = found.next(); old != null; old = found.next()) {
            for (int row = 0; row < old.size(); row++) {
                int key = found.keyIndexes()[row];
                searches[key] = search(keys, key);
                searches[key].startAt(
                        values.shape().order().position(old, row),
                        (Long) old.get(anchors.indexOf(Anchors.Column.BEFORE), row),
                        (Long) old.get(anchors.indexOf(Anchors.Column.COUNT), row));
                if (key == keys.size() - 1) {
                    searches[key].countAll(added);
                } else {
                    searches[key].count(rows, keys.firstRows()[key], keys.firstRows()[key + 1]);
                }
            }
        }
    }

    /** For the groups without an anchor that now have too many values. */
    private void startGrown(Keys keys, int from, PercentileSearch[] searches) {
        int[] small = IntStream.range(from, keys.size())
                .filter(key -> searches[key] == null)
                .toArray();
        if (small.length == 0) {
            return;
        }
        var sizes = new int[small.length];
        KeyedCursor found = values.lookupFirst(keys.select(small, small.length), mostWithout + 1, new BitSet(), work);
        for (WeightedBatch rows = found.next(); rows != null; rows = found.next()) {
            for (int row = 0; row < rows.size(); row++) {
                int index = found.keyIndexes()[row];
                if (rows.weights()[row] > 0 && ++sizes[index] > mostWithout) {
                    searches[small[index]] = search(keys, small[index]);
                    searches[small[index]].countAll(values);
                }
            }
        }
    }

    private PercentileSearch search(Keys keys, int key) {
        return new PercentileSearch(percentile, values, keys.encoded().get(key), work);
    }

    /** A group that has shrunk loses its anchor. */
    private WeightedBatch anchorsOf(Keys keys, int[] large, PercentileSearch[] searches) {
        var columns = new Vector[anchors.shape().width()];
        for (int column = 0; column < keyWidth; column++) {
            columns[column] = keys.columns()[column].select(large, large.length);
        }
        for (Anchors.Column column : Anchors.Column.values()) {
            var all = new Object[large.length];
            Arrays.setAll(all, index -> searches[large[index]].get(column));
            columns[anchors.indexOf(column)] = Vectors.of(all, all.length);
        }
        var weights = new long[large.length];
        Arrays.setAll(weights, index -> searches[large[index]].size() > mostWithout / 2 ? 1 : -1);
        return new WeightedBatch(columns, weights, large.length);
    }
}
