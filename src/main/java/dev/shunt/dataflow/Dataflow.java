package dev.shunt.dataflow;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Every store that the shards must keep, each after those that feed it. It is declarative: a shard that is handed a
 * dataflow creates the stores that it lacks, and frees the stores, accumulators and cursors that are no longer named.
 * Feeds have no state but a fill's cursor, so they may be exchanged at any epoch for others that give the same rows.
 */
public record Dataflow(List<Store> stores) {
    public static final Dataflow EMPTY = new Dataflow(List.of());

    public Map<StoreId, Store> storesById() {
        return stores.stream().collect(Collectors.toMap(Store::id, store -> store));
    }
}
