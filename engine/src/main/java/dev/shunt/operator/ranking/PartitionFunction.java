package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.work.WorkContext;
import java.util.BitSet;

/** What a store adds to each row, given the rows of its partition. */
sealed interface PartitionFunction permits Calculation, StackedWindows {
    /** Adds the stored columns that it reads for some of the store's. */
    void addColumns(RowOrder order, BitSet given, BitSet columns);

    /** An update computes a partition whole if it has no more rows than so many pages. */
    int pagesComputedWhole();

    /** How many of a large partition's last pages an append is likely to need. */
    int pagesOfAnAppend();

    /**
     * For whole partitions.
     *
     * @param memory is resized to what the results hold
     */
    Results ofWhole(PartitionSlice slice, RankingPass pass, WorkContext.Reservation memory);

    /** @param range its prefix is one large partition. Only a read may want less than all of that */
    BatchCursor ofPaged(RankingPass pass, PageIndex index, PositionRange range);
}
