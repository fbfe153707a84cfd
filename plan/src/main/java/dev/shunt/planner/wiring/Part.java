package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.util.List;

/** The least state that can be built or freed alone: one accumulator, or the whole of a store that has none. */
public record Part(StoreId store, int accumulator) {
    private static final int WHOLE = -1;

    public static Part whole(StoreId store) {
        return new Part(store, WHOLE);
    }

    /** The first is the one that says which rows there are. */
    public static List<Part> of(Store store) {
        if (!(store instanceof Store.Groups groups)) {
            return List.of(whole(store.id()));
        }
        var parts = new Part[groups.accumulators().size()];
        for (int i = 0; i < parts.length; i++) {
            parts[i] = new Part(store.id(), groups.accumulators().get(i).id());
        }
        return List.of(parts);
    }

    public static Part first(Store store) {
        return store instanceof Store.Groups groups
                ? new Part(store.id(), groups.accumulators().getFirst().id())
                : whole(store.id());
    }

    public static Part holding(Store store, int column) {
        return store instanceof Store.Groups groups && column >= groups.keyWidth()
                ? new Part(store.id(), column - groups.keyWidth())
                : first(store);
    }

    // Written out for the same reason as an identity's.
    @Override
    public boolean equals(Object other) {
        return other instanceof Part part && store.number() == part.store.number() && accumulator == part.accumulator;
    }

    @Override
    public int hashCode() {
        return 31 * store.number() + accumulator;
    }
}
