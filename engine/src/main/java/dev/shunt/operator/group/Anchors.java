package dev.shunt.operator.group;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.RowOrder;
import dev.shunt.trace.Run;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.Map;

/**
 * A second trace of a PERCENTILE, with a row for each large group. That has the group's result, and its <em>anchor</em>: a value
 * shortly before the result, and how many lie before that. A write adjusts those counts by its own rows, and finds the new result by
 * reading from the anchor. So it reads about as many values as the result moves by. See journal/percentiles.md.
 */
final class Anchors {
    /** A group with more distinct values than this has an anchor. A smaller one is read whole. */
    static final int MOST_WITHOUT = 32;

    /** The columns after the key. The first lies where the trace of values has its own, so that one order serves both. */
    enum Column {
        VALUE,
        BEFORE,
        COUNT,
        RESULT
    }

    private final String name;
    private final int keyWidth;
    private final Trace trace;

    Anchors(GroupParts.Part part, Map<String, Trace> state) {
        name = "anchors for " + part.shape().accumulators();
        BatchShape values = part.shape().rows();
        keyWidth = values.keyWidth();
        trace = state.getOrDefault(
                name,
                Trace.empty(new BatchShape(
                        RowOrder.byKey(keyWidth),
                        keyWidth + Column.values().length,
                        values.partitionWidth(),
                        new Combine.KeepLatest(),
                        keyWidth)));
    }

    BatchShape shape() {
        return trace.shape();
    }

    int indexOf(Column column) {
        return keyWidth + column.ordinal();
    }

    KeyedCursor lookup(Keys keys, BitSet columns, WorkContext work) {
        return trace.lookup(keys, columns, work);
    }

    void addTo(Map<String, Trace> state, Run newer) {
        if (newer.rows() > 0) {
            state.put(name, trace.attach(newer));
        }
    }
}
