package dev.shunt.dataflow;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The state that a transition builds.
 *
 * @param accumulators the ids of those that it adds to live groups
 */
public record AddedState(Set<StoreId> stores, Map<StoreId, List<Integer>> accumulators) {
    public static AddedState between(Dataflow live, Dataflow transition) {
        Map<StoreId, Store> before = live.storesById();
        var stores = new HashSet<StoreId>();
        var accumulators = new HashMap<StoreId, List<Integer>>();
        for (Store store : transition.stores()) {
            if (store instanceof Store.Groups groups
                    && before.get(store.id()) instanceof Store.Groups old
                    && !old.accumulators().containsAll(groups.accumulators())) {
                accumulators.put(
                        store.id(),
                        groups.accumulators().stream()
                                .filter(each -> !old.accumulators().contains(each))
                                .map(Accumulator::id)
                                .toList());
            } else if (store instanceof Store.Derived derived
                    && (!before.containsKey(store.id())
                            || derived.inputs().stream()
                                    .anyMatch(input -> input.fill().isPresent()))) {
                stores.add(store.id());
            }
        }
        return new AddedState(stores, accumulators);
    }
}
