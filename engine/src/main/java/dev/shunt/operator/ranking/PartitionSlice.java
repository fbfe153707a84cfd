package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Consecutive rows of some partitions, each with its weight before an update and after it. A row is shown while its weight is positive.
 *
 * @param rows their own weights mean nothing
 * @param starts the first row of each partition, and then the number of rows. A partition may have none
 */
record PartitionSlice(RowOrder order, WeightedBatch rows, long[] before, long[] after, int[] starts) {
    /** Whole partitions that had no rows before. */
    static PartitionSlice ofNew(BatchShape shape, WeightedBatch rows) {
        int[] starts = shape.order().keyStarts(shape.partitionWidth(), rows);
        return new PartitionSlice(shape.order(), rows, new long[rows.size()], rows.weights(), starts);
    }

    /** Rows of one partition. */
    static PartitionSlice merge(BatchShape shape, WeightedBatch stored, WeightedBatch added) {
        return merge(shape, stored, new int[] {0, stored.size()}, added, new int[] {0, added.size()});
    }

    /** Both have the same partitions. */
    static PartitionSlice merge(
            BatchShape shape, WeightedBatch stored, int[] storedStarts, WeightedBatch added, int[] addedStarts) {
        RowOrder order = shape.order();
        if (stored.size() == 0) {
            return new PartitionSlice(order, added, new long[added.size()], added.weights(), addedStarts);
        }
        if (added.size() == 0) {
            return new PartitionSlice(order, stored, stored.weights(), stored.weights(), storedStarts);
        }
        var picked = new int[stored.size() + added.size()];
        var before = new long[picked.length];
        var after = new long[picked.length];
        var starts = new int[addedStarts.length];
        int count = 0;
        int next = 0;
        for (int partition = 1; partition < starts.length; partition++) {
            int storedEnd = storedStarts[partition];
            int addedEnd = addedStarts[partition];
            for (int row = addedStarts[partition - 1]; row <= addedEnd; row++) {
                int found = row == addedEnd ? ~storedEnd : searchNear(order, stored, next, storedEnd, added, row);
                for (int until = found < 0 ? ~found : found + 1; next < until; next++, count++) {
                    picked[count] = next;
                    before[count] = stored.weights()[next];
                    after[count] = before[count];
                }
                if (row < addedEnd) {
                    if (found < 0) {
                        picked[count++] = stored.size() + row;
                    }
                    after[count - 1] = Math.addExact(after[count - 1], added.weights()[row]);
                }
            }
            starts[partition] = count;
        }
        return new PartitionSlice(
                order, shape.concatenate(List.of(stored, added)).select(picked, count), before, after, starts);
    }

    /** Where a patch retracts many neighbours, each is the first that is left. */
    private static int searchNear(
            RowOrder order, WeightedBatch rows, int from, int until, WeightedBatch other, int otherRow) {
        int side = from == until ? 1 : order.compare(order.parts().size(), rows, from, other, otherRow);
        return side < 0 ? search(order, rows, from + 1, until, other, otherRow) : side == 0 ? from : ~from;
    }

    /** Finds another batch's row among some rows, as {@link Arrays#binarySearch} does. */
    static int search(RowOrder order, WeightedBatch rows, int from, int until, WeightedBatch other, int otherRow) {
        int low = from;
        int high = until;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int side = order.compare(order.parts().size(), rows, middle, other, otherRow);
            if (side == 0) {
                return middle;
            }
            low = side < 0 ? middle + 1 : low;
            high = side < 0 ? high : middle;
        }
        return ~low;
    }

    /** Slices of one partition that follow one another. */
    static PartitionSlice concatenate(BatchShape shape, List<PartitionSlice> slices) {
        if (slices.size() <= 1) {
            return slices.isEmpty() ? merge(shape, WeightedBatch.EMPTY, WeightedBatch.EMPTY) : slices.getFirst();
        }
        WeightedBatch rows =
                shape.concatenate(slices.stream().map(PartitionSlice::rows).toList());
        var before = new long[rows.size()];
        var after = new long[rows.size()];
        int offset = 0;
        for (PartitionSlice slice : slices) {
            System.arraycopy(slice.before, 0, before, offset, slice.size());
            System.arraycopy(slice.after, 0, after, offset, slice.size());
            offset += slice.size();
        }
        return new PartitionSlice(shape.order(), rows, before, after, new int[] {0, rows.size()});
    }

    /** The first row from a position on. */
    static int find(RowOrder order, WeightedBatch rows, byte[] position) {
        var scratch = new ByteWriter();
        return Positions.first(0, rows.size(), row -> order.compare(rows, row, position, scratch) >= 0);
    }

    /** The same for the end of a range, which is empty if there is none. */
    static int findEnd(RowOrder order, WeightedBatch rows, byte[] end) {
        return end.length == 0 ? rows.size() : find(order, rows, end);
    }

    int find(byte[] position) {
        return find(order, rows, position);
    }

    int findEnd(byte[] end) {
        return findEnd(order, rows, end);
    }

    /** Of a slice of one partition. */
    PartitionSlice within(PositionRange range) {
        int from = find(range.start());
        int until = findEnd(range.end());
        return new PartitionSlice(
                order,
                rows.slice(from, until),
                Arrays.copyOfRange(before, from, until),
                Arrays.copyOfRange(after, from, until),
                new int[] {0, until - from});
    }

    static boolean showsAny(long[] weights, int from, int until) {
        for (int row = from; row < until; row++) {
            if (weights[row] > 0) {
                return true;
            }
        }
        return false;
    }

    int size() {
        return rows.size();
    }
}
