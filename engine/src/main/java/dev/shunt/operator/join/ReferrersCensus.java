package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.Sequence;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;

/** Counts the rows that a backfill has for some referrers. It reads each run by itself, and of a row only its key and whether it is a mark. */
final class ReferrersCensus {
    private final Trace added;
    private final int keyWidth;

    /** No key has more rows. */
    long mostRowsOfAKey;

    /** Whether {@link CrowdedKeys} has fed any, and how many rows fewer there are for that. */
    boolean hasMarks;

    long rowsLeftOut;

    private WeightedBatch last;
    private long rowsOfLastKey;
    private long mostInRun;

    ReferrersCensus(Trace added, int keyWidth) {
        this.added = added;
        this.keyWidth = keyWidth;
    }

    /** Its cursor gives no rows. */
    BatchCursor take(WorkContext work) {
        var columns = new BitSet();
        columns.set(0, keyWidth);
        columns.set(added.shape().width() - 1);
        return Sequence.of(added.runs(), run -> {
            BatchCursor rows = new Trace(added.shape(), List.of(run)).scan(PositionRange.ALL, columns, work);
            return new Stages().then(() -> rows.flatMap(this::count)).thenRun(this::endRun);
        });
    }

    private BatchCursor count(WeightedBatch rows) {
        RowOrder order = added.shape().order();
        Vector isMark = rows.columns()[added.shape().width() - 1];
        boolean goesOn = last != null && order.compare(keyWidth, last, last.size() - 1, rows, 0) == 0;
        int[] starts = order.keyStarts(keyWidth, rows);
        for (int key = 0; key + 1 < starts.length; key++) {
            rowsOfLastKey = starts[key + 1] - starts[key] + (key == 0 && goesOn ? rowsOfLastKey : 0);
            mostInRun = Math.max(mostInRun, rowsOfLastKey);
            // A mark is the last row of its key.
            if (isMark.isTrue(starts[key + 1] - 1)) {
                hasMarks = true;
                rowsLeftOut += rows.weights()[starts[key + 1] - 1] - 1;
            }
        }
        last = rows;
        return BatchCursor.NONE;
    }

    private void endRun() {
        mostRowsOfAKey += mostInRun;
        mostInRun = 0;
        last = null;
    }
}
