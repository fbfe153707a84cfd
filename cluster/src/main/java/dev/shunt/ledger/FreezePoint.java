package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Downstream;
import dev.shunt.protocol.Interim;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where views that are set aside now can stand still: at the last point that reads have seen.
 *
 * @param ofRebuild the stores that a rebuild has stopped or is building, and all below them
 * @param ofLoad those that have a part of a large load
 * @param twins of such stores, by their origins. Empty unless the shards stand at the point, as no replay will have the twins of stores that are set aside
 */
record FreezePoint(CommitPoint point, Set<StoreId> ofRebuild, Set<StoreId> ofLoad, Map<StoreId, StoreId> twins) {
    /** Below it, no view stands still beside any large load or rebuild. */
    private static final int LEVEL = 7;

    /** Empty if the shards cannot go back there, as a checkpoint has passed it in the middle of a long transaction. */
    static Optional<FreezePoint> of(
            ClusterState state,
            Optional<Interim> interim,
            TwinnedLoads twinned,
            Optional<Step.Abort> abort,
            int featureLevel) {
        Journal journal = state.journal();
        CommitPoint point =
                interim.map(Interim::publication).orElse(state.published()).point();
        if (!point.covers(state.checkpoint().point())
                || (featureLevel < LEVEL
                        && (interim.isPresent() || journal.freeze().isPresent()))) {
            return Optional.empty();
        }
        var roots = new HashSet<StoreId>();
        for (RunningMigration running : journal.inTransition()) {
            running.freeze().ifPresent(_ -> {
                roots.addAll(running.stoppedIn(journal.live().dataflow()));
                roots.addAll(running.migration().footprint().changedStores());
                roots.addAll(running.migration().footprint().addedStores());
            });
        }
        boolean standThere =
                abort.equals(Optional.of(new Step.Abort(state.generation().number(), point)));
        var twins = new HashMap<StoreId, StoreId>();
        interim.filter(_ -> standThere).ifPresent(epoch -> twins.putAll(epoch.twins()));
        twins.values().removeIf(twin -> twinned.originOf(twin).isEmpty());
        List<Dataflow> dataflows = journal.possibleDataflows();
        return Optional.of(new FreezePoint(
                point,
                Downstream.of(roots, dataflows),
                Downstream.of(interim.map(Interim::unfinished).orElse(List.of()), dataflows),
                twins));
    }

    /** Whether these stores, and all else that their views read, are as of the point. */
    boolean holdsFor(Collection<StoreId> stores, Catalog catalog) {
        Stream<StoreId> read = Downstream.views(stores, catalog).stream().flatMap(view -> readBy(view, catalog));
        return Stream.concat(stores.stream(), read)
                .noneMatch(store -> ofRebuild.contains(store) || ofLoad.contains(store));
    }

    /** Whether all that the view reads is as of the point, or has a twin that is. */
    boolean holdsByTwinsFor(String view, Catalog catalog) {
        return readBy(view, catalog)
                .allMatch(store -> !ofRebuild.contains(store) && (!ofLoad.contains(store) || twins.containsKey(store)));
    }

    private static Stream<StoreId> readBy(String name, Catalog catalog) {
        Catalog.Readable view = catalog.relations().get(name);
        return Stream.concat(view.stores(), catalog.clockStoresOf(view));
    }
}
