package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.SourceOperator;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An epoch's changes of one side, in the order of their keys, without the updates that leave the side's columns as they were. */
final class SideChanges {
    /** Less is not worth taking the pool's lock for. */
    static final long UNCHARGED_BYTES = 64 << 10;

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
        BatchCursor stored = store.changes().read(List.of(PositionRange.ALL), side.storedColumns, work);
        var pieces = new ArrayList<WeightedBatch>();
        return () -> {
            WeightedBatch batch = stored.next();
            if (batch == null) {
                all = side.concatenate(pieces);
                pieces.clear();
                rows = withoutIdleUpdates(all);
                return null;
            }
            WeightedBatch piece = side.project(batch, work);
            if (piece.size() > 0) {
                pieces.add(piece);
                charge(piece.heapBytes());
            }
            return WeightedBatch.EMPTY;
        };
    }

    /** Counts memory that is held until {@link #release}. */
    void charge(long more) {
        bytes += more;
        if (bytes > UNCHARGED_BYTES) {
            memory = memory == null ? work.newReservation() : memory;
            memory.resize(bytes);
        }
    }

    void release() {
        if (memory != null) {
            memory.close();
        }
    }

    boolean isEmpty() {
        return rows.size() == 0;
    }

    Keys keys() {
        keys = keys == null ? side.keysOf(rows) : keys;
        return keys;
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
                int candidates = count;
                count = 0;
                for (int index = 0; index < candidates; index++) {
                    int row = idle[index];
                    idle[count] = row;
                    count += RowTable.areAlike(column, row, column, row + 1) ? 1 : 0;
                }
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
