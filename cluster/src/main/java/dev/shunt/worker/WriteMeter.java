package dev.shunt.worker;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.Engine;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Tells how many entries each epoch wrote to each store, over all the shards that a node leads. */
final class WriteMeter {
    private final Map<StoreId, Long> totals = new HashMap<>();

    /** Call it after each epoch, while nothing else uses the states. */
    Map<StoreId, Long> sinceLastEpoch(Dataflow dataflow, Engine engine) {
        var written = new LinkedHashMap<StoreId, Long>();
        for (Store store : dataflow.stores()) {
            long total = engine.written(store);
            long before = Objects.requireNonNullElse(totals.put(store.id(), total), 0L);
            if (total > before) {
                written.put(store.id(), total - before);
            }
        }
        if (totals.size() > dataflow.stores().size()) {
            totals.keySet().retainAll(dataflow.storesById().keySet());
        }
        return written;
    }
}
