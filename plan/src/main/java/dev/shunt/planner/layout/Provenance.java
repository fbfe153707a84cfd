package dev.shunt.planner.layout;

import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Function;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The base columns and constants whose values flow into a column. An edit above changes
 * every identity below it, but little of this. So it tells which live thing a new one takes the place of.
 */
public record Provenance(Set<Origin> origins) {
    public static final Provenance NONE = new Provenance(Set.of());

    public sealed interface Origin {
        record Column(StoreId table, int slot) implements Origin {}

        record Constant(Object value) implements Origin {}

        /** An aggregate, a window function or a rank, which tells {@code min(day)} from {@code max(day)}. */
        record Computed(Enum<?> kind) implements Origin {}
    }

    public static Provenance of(Origin origin) {
        return new Provenance(Set.of(origin));
    }

    public static Provenance ofConstant(Object value) {
        return value == null ? NONE : of(new Origin.Constant(value));
    }

    public static Provenance union(Collection<Provenance> parts) {
        Provenance largest = NONE;
        for (Provenance part : parts) {
            largest = part.origins.size() > largest.origins.size() ? part : largest;
        }
        Set<Origin> all = null;
        for (Provenance part : parts) {
            if (!part.equals(largest) && !largest.origins.containsAll(part.origins)) {
                all = all == null ? new HashSet<>(largest.origins) : all;
                all.addAll(part.origins);
            }
        }
        return all == null ? largest : new Provenance(all);
    }

    public Provenance and(Origin origin) {
        return union(List.of(this, of(origin)));
    }

    /** The arguments whose values a call can give or compute from. The tests of a CASE only choose among those. */
    public static <T> List<T> valuesAmong(Function function, List<T> arguments) {
        return function != Function.CASE
                ? arguments
                : IntStream.range(0, arguments.size())
                        .filter(i -> i % 2 == 1 || i == arguments.size() - 1)
                        .mapToObj(arguments::get)
                        .toList();
    }

    /** The share of all their origins that both have, from 0 to 1. */
    public double similarity(Provenance other) {
        long common = 0;
        for (Origin origin : origins) {
            common += other.origins.contains(origin) ? 1 : 0;
        }
        long all = origins.size() + other.origins.size() - common;
        return all == 0 ? 1 : (double) common / all;
    }
}
