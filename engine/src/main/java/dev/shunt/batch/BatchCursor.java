package dev.shunt.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A stream of batches, for one thread at a time. Each call does a bounded piece of work, so its driver pauses an operator by not
 * calling, and abandons it by letting go. A cursor owns nothing that must be closed: its memory belongs to its context, and its
 * files to the snapshot that it reads.
 */
public interface BatchCursor {
    BatchCursor NONE = () -> null;

    /** Null at the end. A batch may be empty, as when a filter has passed no row of this piece. */
    WeightedBatch next();

    static BatchCursor of(WeightedBatch rows, int batchRows) {
        return new BatchCursor() {
            private int given;

            @Override
            public WeightedBatch next() {
                int from = given;
                given += Math.min(batchRows, rows.size() - from);
                return given == from ? null : rows.slice(from, given);
            }
        };
    }

    /** Each batch that has rows is replaced by those of a cursor. */
    default BatchCursor flatMap(Function<WeightedBatch, BatchCursor> expansion) {
        BatchCursor outer = this;
        return new BatchCursor() {
            private BatchCursor inner = () -> null;

            @Override
            public WeightedBatch next() {
                WeightedBatch rows = inner.next();
                if (rows != null) {
                    return rows;
                }
                rows = outer.next();
                if (rows == null || rows.size() == 0) {
                    return rows;
                }
                inner = expansion.apply(rows);
                return WeightedBatch.EMPTY;
            }
        };
    }

    /** All that is left, without the empty batches. */
    default List<WeightedBatch> toList() {
        var batches = new ArrayList<WeightedBatch>();
        for (WeightedBatch rows = next(); rows != null; rows = next()) {
            if (rows.size() > 0) {
                batches.add(rows);
            }
        }
        return batches;
    }
}
