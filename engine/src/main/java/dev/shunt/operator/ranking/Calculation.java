package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.work.WorkContext;

/**
 * What a store adds to each row: a rank, or a window's results.
 *
 * <p>A <em>summary</em> says all that distant rows need to know of some consecutive rows, such as their number or their sum. It is a row
 * of values, so that it can be stored.
 */
sealed interface Calculation extends PartitionFunction permits RankFunction, WindowFunctions {
    /**
     * What lies around a slice that is only a part of its partition.
     *
     * @param prefix the summary of all rows before it
     * @param suffix that of all rows after it
     */
    record Surroundings(Object[] prefix, Object[] suffix) {}

    /** Those of whole partitions. */
    Surroundings nothingAround();

    @Override
    default int pagesComputedWhole() {
        return 2;
    }

    @Override
    default int pagesOfAnAppend() {
        return 1;
    }

    @Override
    default Results ofWhole(PartitionSlice slice, RankingPass pass, WorkContext.Reservation memory) {
        return evaluate(slice, nothingAround(), nothingAround(), pass, memory);
    }

    @Override
    default BatchCursor ofPaged(RankingPass pass, PageIndex index, PositionRange range) {
        return new PagedPartition(this, pass, index, range);
    }

    /** There is a row of positive weight among them. */
    Object[] summarize(PartitionSlice slice, long[] weights, int from, int until);

    Object[] combine(Object[] earlier, Object[] later);

    /** Like {@link #combine}, with only what later rows depend on. So a change that does not matter to them leaves it as it is. */
    Object[] extendPrefix(Object[] prefix, Object[] later);

    /** The same for what earlier rows depend on. */
    Object[] extendSuffix(Object[] earlier, Object[] suffix);

    /** @param memory is resized to what the results hold */
    Results evaluate(
            PartitionSlice slice,
            Surroundings before,
            Surroundings after,
            RankingPass pass,
            WorkContext.Reservation memory);
}
