package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.Trace;
import dev.shunt.value.ByteWriter;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;

/**
 * What one update or read works on. A read has no stored rows, and adds all that there are.
 *
 * @param addedToPartition all added rows of the one partition that it works on, if they are at hand. Otherwise null
 * @param read the columns of the traces that it needs
 * @param given the columns of the store's rows that it gives
 * @param resultColumn the first of a store's row that was not fed
 * @param width that of a store's row
 */
record RankingPass(
        Goal goal,
        Trace stored,
        Trace added,
        WeightedBatch addedToPartition,
        BitSet read,
        BitSet given,
        int resultColumn,
        int width,
        WorkContext work) {
    enum Goal {
        /** The new state, and how the rows change. */
        CHANGES,
        /** How the rows change, and no state. */
        DIFFERENCE,
        /** The new state alone. */
        ATTACH,
        READ
    }

    static final String ONE_PARTITION = "a change to one of its partitions";

    /** Reading so many neighbouring rows costs about as much as finding them. */
    private static final int PAGE_ROWS = 32;

    BatchShape shape() {
        return added.shape();
    }

    boolean givesResults() {
        return given.get(resultColumn);
    }

    int pageRows() {
        return Math.min(PAGE_ROWS, work.sizes().blockRows());
    }

    /** A position is made of all. */
    RankingPass readingAllColumns() {
        var all = new BitSet();
        all.set(0, shape().width());
        return reading(all);
    }

    RankingPass reading(BitSet columns) {
        return new RankingPass(goal, stored, added, addedToPartition, columns, given, resultColumn, width, work);
    }

    /** For one partition. These are all its added rows, with all their columns. */
    RankingPass ofPartition(WeightedBatch rows) {
        return new RankingPass(goal, stored, added, rows, read, given, resultColumn, width, work);
    }

    BatchCursor scanAdded(List<PositionRange> ranges) {
        return ranges.size() == 1 ? added.scan(ranges.getFirst(), read, work) : added.read(ranges, read, work);
    }

    SliceScan scan(PositionRange range) {
        return new SliceScan(shape(), stored.scan(range, read, work), addedIn(range), work);
    }

    /** The range lies within one partition. */
    BatchCursor addedIn(PositionRange range) {
        if (addedToPartition == null) {
            return added.scan(range, read, work);
        }
        RowOrder order = shape().order();
        int from = PartitionSlice.find(order, addedToPartition, range.start());
        int until = PartitionSlice.findEnd(order, addedToPartition, range.end());
        return from == until
                ? BatchCursor.NONE
                : BatchCursor.of(
                        addedToPartition.slice(from, until), work.sizes().batchRows());
    }

    byte[] partitionOf(WeightedBatch rows, int row) {
        return leadingParts(shape().partitionWidth(), rows, row);
    }

    /**
     * Where a page is to start: the values that order a row, if the row before has others. A whole position may be very long.
     *
     * @param earlier ends with the row before the first of {@code rows}
     */
    byte[] boundBefore(WeightedBatch rows, int row, WeightedBatch earlier) {
        RowOrder order = shape().order();
        int ordering = orderingParts();
        boolean tied = row > 0
                ? order.compare(ordering, rows, row - 1, rows, row) == 0
                : order.compare(ordering, earlier, earlier.size() - 1, rows, row) == 0;
        return leadingParts(tied ? order.parts().size() : ordering, rows, row);
    }

    /** How many parts of a position come before the row's own bytes. */
    int orderingParts() {
        return shape().order().parts().size() - 1 - resultColumn;
    }

    private byte[] leadingParts(int count, WeightedBatch rows, int row) {
        var out = new ByteWriter();
        shape().order().writeLeading(count, rows, row, out);
        return out.toByteArray();
    }
}
