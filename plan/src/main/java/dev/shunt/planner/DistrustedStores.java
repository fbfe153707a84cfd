package dev.shunt.planner;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the stores that {@code shunt rebuild} replaces. Whatever is computed from them is replaced too. */
final class DistrustedStores {
    private DistrustedStores() {}

    /**
     * All between the base tables and the named views, as a wrong row may lie in an index that other views share. Also the
     * state of the views below them, and what is only retained for a revert.
     *
     * @throws SqlException if a name is no live view's
     */
    static Set<StoreId> of(List<String> views, GraphVersion live) {
        for (String view : views) {
            if (!live.views().containsKey(view)) {
                throw new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        (live.catalog().tables().containsKey(view)
                                        ? "\"%s\" is a base table, and only views can be built again"
                                        : "there is no view \"%s\"")
                                .formatted(view));
            }
        }
        Set<String> withBelow = withAllBelow(views, live);
        Map<StoreId, Store> stores = live.dataflow().storesById();
        return Stream.of(
                        new Upkeep(live.dataflow()).upstreamOf(readBy(views, live)),
                        readBy(withBelow, live),
                        Downstream.neededOnlyBy(withBelow, live))
                .flatMap(Collection::stream)
                .filter(id -> stores.get(id) instanceof Store.Derived)
                .collect(Collectors.toSet());
    }

    private static List<StoreId> readBy(Collection<String> views, GraphVersion live) {
        return views.stream()
                .flatMap(view -> live.catalog().relations().get(view).stores())
                .toList();
    }

    private static Set<String> withAllBelow(List<String> views, GraphVersion live) {
        var found = new HashSet<>(views);
        List<String> readers;
        do {
            readers = live.views().keySet().stream()
                    .filter(view -> live.views().get(view).inputs().stream().anyMatch(found::contains))
                    .toList();
        } while (found.addAll(readers));
        return found;
    }
}
