package dev.shunt.estimate;

import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.EntryRun;
import dev.shunt.topology.ClusterShape;
import java.util.List;
import java.util.Map;

/**
 * What the cluster is like at the moment.
 *
 * @param samples of the stores that {@link Scope#sampled} names
 * @param freeDiskBytes on the node that has least
 */
public record Observations(
        Map<StoreId, List<EntryRun>> samples, Traffic traffic, ClusterShape shape, long freeDiskBytes) {
    /**
     * @param load the part of the time that is spent on epochs
     * @param epochSeconds how long one takes
     * @param rowsPerSecond how many entries are written to each store
     */
    public record Traffic(double load, double epochSeconds, Map<StoreId, Double> rowsPerSecond) {
        public static final Traffic NONE = new Traffic(0, 0, Map.of());

        double allRowsPerSecond() {
            return rowsPerSecond.values().stream()
                    .mapToDouble(Double::doubleValue)
                    .sum();
        }

        double of(StoreId store) {
            return rowsPerSecond.getOrDefault(store, 0.0);
        }
    }
}
