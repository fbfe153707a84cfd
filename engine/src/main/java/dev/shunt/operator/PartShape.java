package dev.shunt.operator;

import dev.shunt.batch.BatchShape;
import java.util.List;
import java.util.stream.Stream;

/**
 * One part of a store's state. A part is a sum of what the store's inputs have been fed, so its rows can be added up on any shard
 * and in any order, by an epoch or by a backfill.
 *
 * <pre>
 * index, check          the rows                                      weights add up
 * ranking               the rows, then the values that order them     weights add up
 * totals of groups      the key, then one column for each total       totals add up
 * a MINIMUM or MAXIMUM  the key, then a value, most extreme first     weights add up
 * a PERCENTILE          the key, then a value, in its order           weights add up
 * </pre>
 *
 * @param accumulators for groups, the ids of those that the columns after the key belong to
 */
public record PartShape(BatchShape rows, List<Integer> accumulators) {
    /** That of its trace. It is stored, and tells a store's parts apart, as the inputs of a check may differ in width. */
    public String name() {
        return rows.width() + " columns for " + accumulators;
    }

    /** Those of the part that has this name. */
    public static List<Integer> accumulatorsIn(String name) {
        String ids = name.substring(name.indexOf('[') + 1, name.length() - 1);
        return ids.isEmpty()
                ? List.of()
                : Stream.of(ids.split(", ")).map(Integer::valueOf).toList();
    }
}
