package dev.shunt.operator.group;

import dev.shunt.algebra.Percentile;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.Positions;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.Trace;
import dev.shunt.value.LongValues;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads one PERCENTILE of some groups: from its {@link Anchors}, or else from a small group's values. */
final class Percentiles {
    private final Percentile percentile;
    private final Trace values;
    private final Anchors anchors;
    private final int keyWidth;
    private final WorkContext work;

    // The values of the small group that is being read, which may span batches, and the running sum of their weights.
    private final Vector[] vectors = new Vector[Anchors.MOST_WITHOUT];
    private final int[] rows = new int[Anchors.MOST_WITHOUT];
    private final long[] ends = new long[Anchors.MOST_WITHOUT];
    private int held;

    private Object[] results;
    private long bytes;

    Percentiles(GroupParts.Part part, Map<String, Trace> state, WorkContext work) {
        percentile = part.percentile().orElseThrow();
        values = state.get(part.name());
        anchors = new Anchors(part, state);
        keyWidth = values.shape().keyWidth();
        this.work = work;
    }

    /** Null if the results are too long for so many keys. */
    Vector of(Keys keys) {
        results = new Object[keys.size()];
        readAnchored(keys);
        int[] rest = IntStream.range(0, keys.size())
                .filter(key -> results[key] == null)
                .toArray();
        if (rest.length > 0) {
            readSmall(keys.select(rest, rest.length), rest);
        }
        return isTooLong() ? null : Vectors.of(results, results.length);
    }

    private boolean isTooLong() {
        return bytes > GroupColumns.MOST_BYTES && results.length > 1;
    }

    private void readAnchored(Keys keys) {
        int column = anchors.indexOf(Anchors.Column.RESULT);
        KeyedCursor found = anchors.lookup(keys, only(column), work);
        for (WeightedBatch batch = found.next(); batch != null && !isTooLong(); batch = found.next()) {
            for (int row = 0; row < batch.size(); row++) {
                give(found.keyIndexes()[row], batch.get(column, row));
            }
        }
    }

    /** Only in the middle of a patch can there be more values than are read, or any of negative weight. No view shows that state. */
    private void readSmall(Keys keys, int[] places) {
        KeyedCursor found = values.lookupFirst(keys, Anchors.MOST_WITHOUT, only(keyWidth), work);
        int key = 0;
        for (WeightedBatch batch = found.next(); batch != null && !isTooLong(); batch = found.next()) {
            for (int row = 0; row < batch.size(); row++) {
                if (found.keyIndexes()[row] != key) {
                    finishGroup(places[key]);
                    key = found.keyIndexes()[row];
                }
                if (batch.weights()[row] > 0) {
                    vectors[held] = batch.columns()[keyWidth];
                    rows[held] = row;
                    ends[held] = Math.addExact(held == 0 ? 0 : ends[held - 1], batch.weights()[row]);
                    held++;
                }
            }
        }
        finishGroup(places[key]);
    }

    private void finishGroup(int key) {
        if (held > 0) {
            long count = ends[held - 1];
            give(key, percentile.between(valueAt(percentile.first(count)), valueAt(percentile.last(count)), count));
            held = 0;
        }
    }

    private Object valueAt(long place) {
        int index = Positions.first(0, held - 1, each -> ends[each] > place);
        return vectors[index].get(rows[index]);
    }

    private void give(int key, Object result) {
        results[key] = result;
        bytes += LongValues.bytesOf(result);
    }

    static BitSet only(int column) {
        var columns = new BitSet();
        columns.set(column);
        return columns;
    }
}
