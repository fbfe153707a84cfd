package dev.shunt.estimate;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.KeyHistogram;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.topology.ClusterShape;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the cluster is like at the moment.
 *
 * @param samples of the stores that {@link Scope#sampled} names
 * @param freeDiskBytes on the node that has least
 * @param keys the results of the scans that {@link CostModel#scansWanted} has named
 */
public record Observations(
        Map<StoreId, List<SampledRows>> samples,
        Traffic traffic,
        ClusterShape shape,
        long freeDiskBytes,
        Map<KeyScan, KeyHistogram> keys) {
    public Observations(
            Map<StoreId, List<SampledRows>> samples, Traffic traffic, ClusterShape shape, long freeDiskBytes) {
        this(samples, traffic, shape, freeDiskBytes, Map.of());
    }

    public Observations with(Map<KeyScan, KeyHistogram> more) {
        var all = new LinkedHashMap<>(keys);
        all.putAll(more);
        return new Observations(samples, traffic, shape, freeDiskBytes, all);
    }

    /**
     * @param load the part of the time that is spent on epochs
     * @param epochSeconds how long one takes
     * @param rowsPerSecond how many entries are written to each store
     * @param sentPerSecond how many rows clients and sources insert, update or delete
     */
    public record Traffic(double load, double epochSeconds, Map<StoreId, Double> rowsPerSecond, double sentPerSecond) {
        public static final Traffic NONE = new Traffic(0, 0, Map.of(), 0);

        /** With as many rows sent as the busiest store is written. */
        public Traffic(double load, double epochSeconds, Map<StoreId, Double> rowsPerSecond) {
            this(
                    load,
                    epochSeconds,
                    rowsPerSecond,
                    rowsPerSecond.values().stream().reduce(0.0, Math::max));
        }

        double allRowsPerSecond() {
            return rowsPerSecond.values().stream()
                    .mapToDouble(Double::doubleValue)
                    .sum();
        }

        /** Those of the stores that this dataflow does not keep fresh. */
        double rowsPerSecondOutside(Dataflow dataflow) {
            Set<StoreId> fed = dataflow.stores().stream()
                    .filter(store -> !(store instanceof Store.Derived derived
                            && derived.inputs().isEmpty()))
                    .map(Store::id)
                    .collect(Collectors.toSet());
            return rowsPerSecond.entrySet().stream()
                    .filter(store -> !fed.contains(store.getKey()))
                    .mapToDouble(Map.Entry::getValue)
                    .sum();
        }

        double of(StoreId store) {
            return rowsPerSecond.getOrDefault(store, 0.0);
        }
    }
}
