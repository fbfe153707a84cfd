package dev.shunt.protocol;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Downstream;
import java.util.List;

/**
 * An epoch that ended in the middle of a large load. Reads may use it for all that does not depend on that.
 *
 * @param from the point just before the load
 * @param unfinished the load's tables, and the stores that depend on them
 * @param changed the stores that would no longer be as they were before the load, even without it
 */
public record Interim(Publication publication, CommitPoint from, List<StoreId> unfinished, List<StoreId> changed) {
    /** {@code dataflows} are those of all the versions that can be read. */
    public static Interim of(Publication publication, LoadInProgress load, List<Dataflow> dataflows) {
        return new Interim(
                publication,
                load.from(),
                List.copyOf(Downstream.of(load.tables(), dataflows)),
                List.copyOf(Downstream.of(load.writtenSince(), dataflows)));
    }

    /** The tables and views that must not be read from it. Those that stand still for another reason may be. */
    public List<String> unreadableIn(Catalog catalog) {
        return Downstream.views(unfinished, catalog).stream()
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
