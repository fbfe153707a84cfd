package dev.shunt.planner.layout;

import dev.shunt.dataflow.StoreId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * How often some rows join each table, groups or ranking. A union counts each as often as the branch that has it most. So the count is the
 * same whether a lookup is made once above the union, as in a normal form, or in each branch, as in a store's edges.
 */
public record Sources(Map<Source, Double> counts) {
    public static final Sources NONE = new Sources(Map.of());

    public sealed interface Source {
        record Known(StoreId store) implements Source {}

        /** Groups or a ranking, which both versions know by their view. */
        record State(String view, boolean isRanking, int keyWidth) implements Source {}
    }

    public static Sources of(Source source) {
        return new Sources(Map.of(source, 1.0));
    }

    public Sources joinedWith(Sources other) {
        return joined(List.of(this, other));
    }

    static Sources joined(List<Sources> parts) {
        return merged(parts, Double::sum);
    }

    public Sources unitedWith(Sources other) {
        return merged(List.of(this, other), Math::max);
    }

    /** From 0 to 1, which only equal ones have. Each source weighs the same, however often it is joined. */
    public double similarity(Sources other) {
        double common = 0;
        int all = other.counts.size();
        for (Map.Entry<Source, Double> own : counts.entrySet()) {
            Double count = other.counts.get(own.getKey());
            if (count == null) {
                all++;
            } else {
                common += Math.min(count, own.getValue()) / Math.max(count, own.getValue());
            }
        }
        return all == 0 ? 1 : common / all;
    }

    /** What {@link #similarity} is at most, by their sizes alone. */
    double mostSimilarity(Sources other) {
        int larger = Math.max(counts.size(), other.counts.size());
        return larger == 0 ? 1 : (double) Math.min(counts.size(), other.counts.size()) / larger;
    }

    private static Sources merged(List<Sources> parts, BinaryOperator<Double> both) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        // In the order of first use, so that sums of doubles come out the same on every node.
        var all = new LinkedHashMap<Source, Double>();
        parts.forEach(part -> part.counts.forEach((source, count) -> all.merge(source, count, both)));
        return new Sources(all);
    }
}
