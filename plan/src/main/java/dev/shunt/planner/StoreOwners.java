package dev.shunt.planner;

import dev.shunt.dataflow.StoreId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The stores that are kept for each table and view: all that it needs, less those that its inputs need anyway. Several views may share one.
 * A store that has no owner is only retained for a revert.
 */
public record StoreOwners(Map<String, Set<StoreId>> storesByRelation) {
    public static StoreOwners of(GraphVersion version) {
        var upkeep = new Upkeep(version.dataflow());
        var needed = new HashMap<String, Set<StoreId>>();
        version.catalog()
                .relations()
                .forEach((name, readable) ->
                        needed.put(name, upkeep.upstreamOf(readable.stores().toList())));

        var owned = new TreeMap<String, Set<StoreId>>();
        needed.forEach((name, stores) -> {
            var own = new HashSet<>(stores);
            version.ancestorsOf(name).forEach(above -> own.removeAll(needed.getOrDefault(above, Set.of())));
            owned.put(name, own);
        });
        version.dataflow().outputs().forEach(output -> owned.get(output.view()).add(output.id()));
        return new StoreOwners(owned);
    }

    public Set<StoreId> storesOf(String relation) {
        return storesByRelation.getOrDefault(relation, Set.of());
    }

    public List<String> ownersOf(StoreId store) {
        return storesByRelation.entrySet().stream()
                .filter(owner -> owner.getValue().contains(store))
                .map(Map.Entry::getKey)
                .toList();
    }
}
