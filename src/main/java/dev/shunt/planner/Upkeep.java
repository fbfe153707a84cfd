package dev.shunt.planner;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Feed;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.wiring.Lifting;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Which stores of a dataflow have to be kept fresh for which. */
final class Upkeep {
    private final Map<StoreId, Store> stores;

    Upkeep(Dataflow dataflow) {
        stores = dataflow.storesById();
    }

    /** The stores that a read of the table or view looks at. */
    static Stream<StoreId> readBy(Catalog.Readable readable) {
        return Stream.concat(
                readable.flows().stream().flatMap(flow -> Lifting.storesOf(flow).stream()), readable.checks().stream());
    }

    static List<Feed> feedsOf(Store store) {
        return store instanceof Store.Derived derived ? derived.feeds() : List.of();
    }

    /** These stores, and all that feed them, however indirectly. */
    Set<StoreId> upstreamOf(Collection<StoreId> roots) {
        var found = new HashSet<>(roots);
        var open = new ArrayDeque<>(roots);
        while (!open.isEmpty()) {
            for (Feed feed : feedsOf(stores.get(open.remove()))) {
                Lifting.storesOf(feed.flow()).stream().filter(found::add).forEach(open::add);
            }
        }
        return found;
    }
}
