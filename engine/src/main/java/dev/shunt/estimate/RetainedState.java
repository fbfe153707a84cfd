package dev.shunt.estimate;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The stores that a version keeps fresh only for a revert, and what the present writes add to them in that time. */
public record RetainedState(GraphVersion version) {
    private static final double BYTES_OF_A_FIRST_ENTRY = 50;

    /** Those that are being written to, and the tables that are. */
    public List<StoreId> sampled(Observations.Traffic traffic) {
        Set<StoreId> retained = retainedAndWritten(traffic);
        return version.dataflow().stores().stream()
                .filter(store -> retained.contains(store.id())
                        || (!retained.isEmpty() && store instanceof Store.Table && traffic.of(store.id()) > 0))
                .map(Store::id)
                .toList();
    }

    /**
     * In one copy, of the stores that were sampled. Most writes replace an entry, so a store is taken to grow no faster than
     * the tables that feed it could.
     */
    double growthBytes(Observations observed) {
        Set<StoreId> retained = retainedAndWritten(observed.traffic());
        var growth = new HashMap<StoreId, Double>();
        double bytes = 0;
        for (Store store : version.dataflow().stores()) {
            List<SampledRows> runs = observed.samples().get(store.id());
            double written = runs == null ? 0 : observed.traffic().of(store.id()) * version.retainMillis() / 1000;
            double entries = runs == null
                    ? 0
                    : runs.stream().mapToDouble(SampledRows::rows).sum();
            double most = written / Math.max(1, entries);
            growth.put(store.id(), store instanceof Store.Table ? most : growthAbove(store, growth));
            if (retained.contains(store.id())) {
                double held = entries < 1
                        ? BYTES_OF_A_FIRST_ENTRY
                        : runs.stream().mapToDouble(SampledRows::bytes).sum();
                bytes += Math.min(most, growth.get(store.id())) * held;
            }
        }
        return bytes;
    }

    private static double growthAbove(Store store, Map<StoreId, Double> growth) {
        return Downstream.originsOf(store)
                .mapToDouble(origin -> growth.getOrDefault(origin, 0.0))
                .max()
                .orElse(0);
    }

    private Set<StoreId> retainedAndWritten(Observations.Traffic traffic) {
        if (!version.retainsPrior() || traffic.allRowsPerSecond() == 0) {
            return Set.of();
        }
        Set<StoreId> needed = version.released().dataflow().storesById().keySet();
        return version.dataflow().stores().stream()
                .map(Store::id)
                .filter(store -> !needed.contains(store) && traffic.of(store) > 0)
                .collect(Collectors.toSet());
    }
}
