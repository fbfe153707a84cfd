package dev.shunt.dataflow;

import java.util.Map;

/**
 * How much each shard may scan for fills in one epoch, the upstream ones first. An entry counts once for each feed that
 * takes it.
 *
 * @param surcharges for the fills whose rows fan out, how many times more their entries count
 */
public record FillBudget(long rows, Map<Integer, Integer> surcharges) {
    public static FillBudget of(long rows) {
        return new FillBudget(rows, Map.of());
    }

    public long surchargeOf(int fill) {
        return surcharges.getOrDefault(fill, 1);
    }
}
