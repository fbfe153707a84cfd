package dev.shunt.protocol;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Downstream;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * A large load of which some slices, but not all, lie before a commit point. Whatever depends on its tables is then in
 * no state that a read may see. Everything else is as all the transactions up to that point have left it.
 *
 * @param from the point just before the load
 * @param writtenSince the tables that other transactions have written after that
 */
public record LoadInProgress(CommitPoint from, List<StoreId> tables, List<StoreId> writtenSince) {
    /** The tables and views that cannot be read until it has ended. Those that stand still for another reason can. */
    public List<String> unreadableIn(Publication publication, Catalog catalog, Dataflow dataflow) {
        return dependents(tables, catalog, dataflow).stream()
                .filter(name -> publication
                        .freeze()
                        .filter(freeze -> freeze.views().contains(name))
                        .isEmpty())
                .filter(name -> publication.setAside().stream()
                        .noneMatch(group -> group.affects(catalog.relations().get(name))))
                .toList();
    }

    /** The tables and views that would no longer be as they were at {@link #from}, even without the load. */
    public List<String> changedIn(Catalog catalog, Dataflow dataflow) {
        return dependents(writtenSince, catalog, dataflow);
    }

    public LoadInProgress withWritesTo(Collection<StoreId> more) {
        return writtenSince.containsAll(more)
                ? this
                : new LoadInProgress(
                        from,
                        tables,
                        Stream.concat(writtenSince.stream(), more.stream())
                                .distinct()
                                .toList());
    }

    /** The dataflow that gateways have does not say where a held version's stores come from, so all of that counts. */
    private static List<String> dependents(List<StoreId> tables, Catalog catalog, Dataflow dataflow) {
        Stream<String> held = catalog.relations().keySet().stream()
                .filter(name -> !tables.isEmpty() && name.startsWith(Catalog.held("")));
        return Stream.concat(Downstream.views(Downstream.of(tables, List.of(dataflow)), catalog).stream(), held)
                .distinct()
                .toList();
    }
}
