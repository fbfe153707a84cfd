package dev.shunt.protocol;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Downstream;
import java.util.List;
import java.util.Map;

/**
 * An epoch that ended in the middle of a large load. Reads see every write up to its point but the load: what depends on
 * that is read from its twins, and cannot be read if it has none.
 *
 * @param from the point just before the load
 * @param unfinished the load's tables, and the stores that depend on them
 * @param changed the stores that would no longer be as they were before the load, even without it
 * @param twins by their origins
 */
public record Interim(
        Publication publication,
        CommitPoint from,
        List<StoreId> unfinished,
        List<StoreId> changed,
        Map<StoreId, StoreId> twins) {
    /** {@code dataflows} are those of all the versions that can be read. */
    public static Interim of(
            Publication publication, LoadInProgress load, List<Dataflow> dataflows, Map<StoreId, StoreId> twins) {
        return new Interim(
                publication,
                load.from(),
                List.copyOf(Downstream.of(load.tables(), dataflows)),
                List.copyOf(Downstream.of(load.writtenSince(), dataflows)),
                twins);
    }

    /** The store from which reads take this one's rows. */
    public StoreId readFrom(StoreId store) {
        return twins.getOrDefault(store, store);
    }

    /** The tables and views that the load will change. */
    public List<String> affectedIn(Catalog catalog) {
        return movingViews(unfinished, catalog);
    }

    /** The tables and views that must not be read from it. Those that stand still for another reason may be. */
    public List<String> unreadableIn(Catalog catalog) {
        return movingViews(
                unfinished.stream()
                        .filter(store -> readFrom(store).equals(store))
                        .toList(),
                catalog);
    }

    private List<String> movingViews(List<StoreId> stores, Catalog catalog) {
        return Downstream.views(stores, catalog).stream()
                .filter(name -> publication
                        .freeze()
                        .filter(freeze -> freeze.views().contains(name))
                        .isEmpty())
                .filter(name -> publication.setAside().stream()
                        .noneMatch(group -> group.affects(catalog.relations().get(name))))
                .toList();
    }

    public List<String> changedIn(Catalog catalog) {
        return Downstream.views(changed, catalog);
    }
}
