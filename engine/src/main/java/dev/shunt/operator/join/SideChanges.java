package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An epoch's changes of one side, in the order of their keys, without the updates that leave the side's columns as they were. */
final class SideChanges {
    /** Less is not worth taking the pool's lock for. */
    static final long UNCHARGED_BYTES = 64 << 10;

    /** For its indexes and flags. Its columns are also copied twice, though not their long values. */
    private static final long BYTES_FOR_A_ROW = 32;

    private static final int BATCHES_IN_A_STEP = 4;

    final JoinSide side;
    final SourceOperator.Transition store;

    /** With the updates that change nothing. */
    WeightedBatch all = WeightedBatch.EMPTY;

    WeightedBatch rows = WeightedBatch.EMPTY;

    private final WorkContext work;
    private WorkContext.Reservation memory;
    private long bytes;
    private Keys keys;

    SideChanges(JoinSide side, SourceOperator.Transition store, WorkContext work) {
        this.side = side;
        this.store = store;
        this.work = work;
    }

    /** The rows are there once this cursor, which gives none, has ended. */
    BatchCursor load() {
        if (store.changes().equals(StoreRows.NONE)) {
            return BatchCursor.NONE;
        }
        SideCursor stored = SideCursor.of(side, store.changes(), List.of(PositionRange.ALL), work);
        var pieces = new ArrayList<WeightedBatch>();
        return () -> {
            for (int batches = 0; batches < BATCHES_IN_A_STEP; batches++) {
                KeyedRows batch = stored.next();
                if (batch == null) {
                    all = Coalescing.concatenate(pieces);
                    pieces.clear();
                    rows = withoutIdleUpdates(all);
                    return null;
                }
                if (batch.size() > 0) {
                    long ofRow = BYTES_FOR_A_ROW + 2L * Long.BYTES * (side.keyWidth + side.wanted.length);
                    charge(batch.rows().heapBytes() + batch.size() * ofRow);
                    pieces.add(batch.rows());
                }
            }
            return WeightedBatch.EMPTY;
        };
    }

    /** Counts memory that is held until the context is closed. */
    void charge(long more) {
        bytes += more;
        if (bytes > UNCHARGED_BYTES) {
            memory = memory == null ? work.newReservation() : memory;
            memory.resize(bytes);
        }
    }

    /** For the side of a lookup: whether no key has several rows, before the changes or after. */
    boolean hasOneRowForAKey() {
        return side.unique || store.settled();
    }

    boolean isEmpty() {
        return rows.size() == 0;
    }

    Keys keys() {
        keys = keys == null ? side.keysOf(rows) : keys;
        return keys;
    }

    /** The distinct values of the key's first so many columns. */
    Keys keys(int width) {
        return width == side.keyWidth ? keys() : Keys.ofSorted(side.keyOrder, width, rows);
    }

    /** An update is two neighbours of opposite weights. */
    static WeightedBatch withoutIdleUpdates(WeightedBatch rows) {
        long[] weights = rows.weights();
        var idle = new int[rows.size()];
        int count = 0;
        for (int row = 0; row + 1 < rows.size(); row++) {
            idle[count] = row;
            count += weights[row] == -weights[row + 1] ? 1 : 0;
        }
        for (Vector column : rows.columns()) {
            if (column != null) {
                count = Vectors.keepAlikeToNext(column, idle, count);
            }
        }
        if (count == 0) {
            return rows;
        }
        long[] left = Arrays.copyOf(weights, rows.size());
        for (int index = 0; index < count; index++) {
            if (left[idle[index]] != 0) {
                left[idle[index]] = 0;
                left[idle[index] + 1] = 0;
            }
        }
        return new WeightedBatch(rows.columns(), left, rows.size()).whereWeight(weight -> weight != 0);
    }
}
