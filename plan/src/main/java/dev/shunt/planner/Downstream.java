package dev.shunt.planner;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the stores and views that cannot be kept fresh without some stores. */
public final class Downstream {
    private Downstream() {}

    /** The roots, and every store that is fed or forked from one in any of the dataflows, however indirectly. */
    public static Set<StoreId> of(Collection<StoreId> roots, List<Dataflow> dataflows) {
        var readers = new HashMap<StoreId, List<StoreId>>();
        for (Dataflow dataflow : dataflows) {
            for (Store store : dataflow.stores()) {
                originsOf(store)
                        .forEach(origin -> readers.computeIfAbsent(origin, _ -> new ArrayList<>())
                                .add(store.id()));
            }
        }
        var found = new LinkedHashSet<>(roots);
        var open = new ArrayDeque<>(found);
        while (!open.isEmpty()) {
            readers.getOrDefault(open.remove(), List.of()).stream()
                    .filter(found::add)
                    .forEach(open::add);
        }
        return found;
    }

    /** The views that read any of these stores, in the order of their names. */
    public static List<String> views(Collection<StoreId> stores, Catalog catalog) {
        Set<StoreId> wanted = Set.copyOf(stores);
        return catalog.relations().entrySet().stream()
                .filter(view -> view.getValue().stores().anyMatch(wanted::contains))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    /** The same, with the views whose outputs are among the stores. */
    public static List<String> viewsAndChangelogs(Collection<StoreId> stores, Catalog catalog, Dataflow dataflow) {
        Stream<String> logged = dataflow.outputs().stream()
                .filter(output -> stores.contains(output.id()))
                .map(Store.Output::view);
        return Stream.concat(views(stores, catalog).stream(), logged)
                .distinct()
                .sorted()
                .toList();
    }

    /** The derived stores of a version that only the named views need, or that it only retains for a revert. */
    public static List<StoreId> neededOnlyBy(Collection<String> views, GraphVersion version) {
        Set<StoreId> needed = new Upkeep(version.dataflow())
                .upstreamOf(version.catalog().relations().entrySet().stream()
                        .filter(other -> !views.contains(other.getKey()))
                        .flatMap(other -> other.getValue().stores())
                        .toList());
        return version.dataflow().stores().stream()
                .filter(store -> store instanceof Store.Derived && !needed.contains(store.id()))
                .filter(store -> !(store instanceof Store.Output output) || views.contains(output.view()))
                .map(Store::id)
                .toList();
    }

    /** These stores, and all that feed them, however indirectly. */
    public static Set<StoreId> withOrigins(Collection<StoreId> stores, Dataflow dataflow) {
        return new Upkeep(dataflow).upstreamOf(stores);
    }

    /** The stores that it is computed from, starts as a fork of, or is widened from. */
    public static Stream<StoreId> originsOf(Store store) {
        return store instanceof Store.Derived derived
                ? Stream.concat(
                        derived.forkOf().or(derived::widenedFrom).stream(),
                        derived.inputs().stream()
                                .flatMap(input -> input.flow().source().stores()))
                : Stream.empty();
    }
}
