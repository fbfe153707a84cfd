package dev.shunt.dataflow;

import java.util.Map;

/**
 * How much each shard may scan for fills in one epoch, the upstream ones first. An entry counts once for each input that
 * takes it.
 *
 * @param surcharges for the fills whose rows fan out, how many times more their entries count
 * @param bulk so many rows count as one where they need no object each: in a table's blocks, and in a spool. What the
 *     inputs make of them then counts on top
 */
public record FillBudget(long rows, Map<Integer, Integer> surcharges, int bulk) {
    /** Makes a budget take about as long whatever is scanned. */
    public static final int BULK_BY_COST = 16;

    /** Makes every row count in full. */
    public static final int NO_BULK = 1;

    public static FillBudget of(long rows) {
        return new FillBudget(rows, Map.of(), NO_BULK);
    }

    public long surchargeOf(int fill) {
        return surcharges.getOrDefault(fill, 1);
    }
}
