package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import java.util.Arrays;

/**
 * The ranks or results of a slice's rows, before and after. Each row gives some <em>updates</em>: an old row, a new one, or both. It has
 * several if it has copies that each get a result of their own.
 */
abstract class Results {
    /** Some of the slice's rows. */
    record Span(int from, int until) {}

    final PartitionSlice slice;
    final RankingPass pass;

    Results(PartitionSlice slice, RankingPass pass) {
        this.slice = slice;
        this.pass = pass;
    }

    /** The rows of the slice whose results may differ, given the rows of some dirty pages of one partition. */
    Span around(Span rows) {
        return rows;
    }

    /** Whether the slice has all that these rows' frames need, before the update or after it, if the partition goes on beyond it. */
    boolean hasFramesOf(Span rows, boolean isNew, boolean moreBefore, boolean moreAfter) {
        return true;
    }

    abstract long updates(int row);

    /** How many times the old or the new row of an update counts, which may be 0. */
    abstract long count(int row, long update, boolean isNew);

    /** The results for some updates: the new one where the weight is positive, and otherwise the old. */
    abstract Vector values(int column, int[] rows, long[] updates, long[] weights, int count);

    final BatchCursor changes(int from, int until) {
        return new Changes(from, until);
    }

    private final class Changes implements BatchCursor {
        private final int until;
        private int row;

        /** Two for each of the row's updates. */
        private long step;

        Changes(int from, int until) {
            this.row = from;
            this.until = until;
        }

        @Override
        public WeightedBatch next() {
            int end = Math.min(until, row + pass.work().sizes().batchRows());
            if (step == 0 && row < end && areAllNew(end)) {
                return newRows(end);
            }
            int room = room();
            if (room == 0) {
                return null;
            }
            var rows = new int[room];
            var updates = new long[room];
            var weights = new long[room];
            int count = 0;
            for (; row < until; row++, step = 0) {
                for (long all = updates(row); step / 2 < all; step++) {
                    boolean isNew = step % 2 == 1;
                    // An update's two rows stay in one batch, if a batch can have two.
                    if (count > 0 && count + (isNew ? 1 : 2) > room) {
                        return batch(rows, updates, weights, count, false);
                    }
                    long times = count(row, step / 2, isNew);
                    rows[count] = row;
                    updates[count] = step / 2;
                    weights[count] = isNew ? times : -times;
                    count += times == 0 ? 0 : 1;
                }
            }
            return count == 0 ? null : batch(rows, updates, weights, count, false);
        }

        /** Whether each row up to this one was not there, and now is once, as in most reads. */
        private boolean areAllNew(int end) {
            long[] before = slice.before();
            long[] after = slice.after();
            for (int each = row; each < end; each++) {
                if (before[each] != 0 || after[each] != 1) {
                    return false;
                }
            }
            return true;
        }

        private WeightedBatch newRows(int end) {
            var rows = new int[end - row];
            int count = 0;
            for (; row < end; row++) {
                rows[count] = row;
                count += (int) updates(row);
            }
            var weights = new long[count];
            Arrays.fill(weights, 1);
            return count == 0
                    ? WeightedBatch.EMPTY
                    : batch(rows, new long[count], weights, count, rows[count - 1] == count - 1);
        }

        private int room() {
            int most = pass.work().sizes().batchRows();
            long room = 0;
            for (int each = row; each < until && room < most; each++) {
                room += 2 * Math.min(most, updates(each));
            }
            return (int) Math.min(most, room);
        }

        /** @param areLeading whether they are the slice's first rows, each once, so that its vectors can be given as they are */
        private WeightedBatch batch(int[] rows, long[] updates, long[] weights, int count, boolean areLeading) {
            var columns = new Vector[pass.width()];
            for (int column = 0; column < pass.resultColumn(); column++) {
                Vector all = pass.given().get(column) ? slice.rows().columns()[column] : null;
                columns[column] = all == null || areLeading ? all : all.select(rows, count);
            }
            for (int column = pass.resultColumn(); column < columns.length; column++) {
                columns[column] = pass.given().get(column) ? values(column, rows, updates, weights, count) : null;
            }
            return new WeightedBatch(columns, weights, count);
        }
    }
}
