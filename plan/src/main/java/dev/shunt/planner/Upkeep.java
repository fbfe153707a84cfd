package dev.shunt.planner;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.planner.wiring.Lifting;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which stores of a dataflow have to be kept fresh for which. */
final class Upkeep {
    private final Map<StoreId, Store> stores;

    Upkeep(Dataflow dataflow) {
        stores = dataflow.storesById();
    }

    static List<StoreInput> inputsOf(Store store) {
        return store instanceof Store.Derived derived ? derived.inputs() : List.of();
    }

    /** These stores, and all that feed them, however indirectly. */
    Set<StoreId> upstreamOf(Collection<StoreId> roots) {
        var found = new HashSet<>(roots);
        var open = new ArrayDeque<>(roots);
        while (!open.isEmpty()) {
            for (StoreInput input : inputsOf(stores.get(open.remove()))) {
                Lifting.storesOf(input.flow()).stream().filter(found::add).forEach(open::add);
            }
        }
        return found;
    }
}
