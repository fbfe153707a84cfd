package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.work.WorkContext;

/** Merges the stored and the added rows within one partition, a batch or two at a time. */
final class SliceScan {
    private final BatchShape shape;
    private final Input stored;
    private final Input added;
    private final WorkContext work;

    /** If both have rows, they must have all their columns. */
    SliceScan(BatchShape shape, BatchCursor stored, BatchCursor added, WorkContext work) {
        this.shape = shape;
        this.stored = new Input(stored);
        this.added = new Input(added);
        this.work = work;
    }

    /** Null at the end, and never empty. */
    PartitionSlice next() {
        WeightedBatch old = stored.peek();
        WeightedBatch more = added.peek();
        int oldCount = old.size();
        int moreCount = more.size();
        if (oldCount > 0 && moreCount > 0) {
            oldCount = countThroughLastOf(old, more);
            moreCount = countThroughLastOf(more, old);
        }
        work.countSteps(oldCount + moreCount);
        return oldCount + moreCount == 0
                ? null
                : PartitionSlice.merge(shape, stored.take(oldCount), added.take(moreCount));
    }

    private int countThroughLastOf(WeightedBatch rows, WeightedBatch other) {
        int found = PartitionSlice.search(shape.order(), rows, 0, rows.size(), other, other.size() - 1);
        return found < 0 ? ~found : found + 1;
    }

    /** A cursor's next batch that has rows, or an empty one at its end. */
    static WeightedBatch nextRows(BatchCursor cursor) {
        for (WeightedBatch rows = cursor.next(); rows != null; rows = cursor.next()) {
            if (rows.size() > 0) {
                return rows;
            }
        }
        return WeightedBatch.EMPTY;
    }

    private static final class Input {
        private final BatchCursor cursor;
        private WeightedBatch rows;

        Input(BatchCursor cursor) {
            this.cursor = cursor;
        }

        WeightedBatch peek() {
            rows = rows == null ? nextRows(cursor) : rows;
            return rows;
        }

        WeightedBatch take(int count) {
            if (count == 0) {
                return WeightedBatch.EMPTY;
            }
            WeightedBatch all = rows;
            rows = count == all.size() ? null : all.slice(count, all.size());
            return rows == null ? all : all.slice(0, count);
        }
    }
}
