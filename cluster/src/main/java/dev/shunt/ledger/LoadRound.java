package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.MissedChanges;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.planner.wiring.Stores;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Stores below a large load that miss the rest of its parts, and then catch up with all of those in one round of backfills. Reads use their
 * {@link Twins}, so nobody sees that they are behind. See journal/large-loads-as-backfills.md.
 *
 * <p>Safety: after any epoch a store is the sum of its inputs. So it needs no images, and no fixed point: each shard keeps the sources as they are
 * in the first epoch that has the round. The load's last row stays out of the backlog until a recorded checkpoint has the round attached, so no replay
 * comes to the load's end without it. Attaching tells no reader, so the round has all that read its stores, and they gain no other meanwhile.
 *
 * @param number names its backfills
 * @param patienceMillis how long they may run
 * @param startsAt the end of the load's last part but that row. Empty while that has yet to enter the backlog
 */
public record LoadRound(int number, List<StoreId> stores, long patienceMillis, Optional<CommitPoint> startsAt) {
    /** Those of the stores with twins that can fall behind. What a migration uses, or what feeds a store that cannot, goes on taking the parts. */
    static List<StoreId> candidates(Twins twins, Journal journal) {
        Dataflow live = journal.live().dataflow();
        List<Dataflow> possible = journal.possibleDataflows();
        var able = new HashSet<>(Downstream.of(twins.tables(), List.of(live)));
        able.retainAll(twins.byOrigin().keySet());
        for (RunningMigration running : journal.running()) {
            PlanFootprint footprint = running.migration().footprint();
            able.removeAll(footprint.readStores());
            able.removeAll(Downstream.of(footprint.changedStores(), possible));
        }
        live.stores().stream()
                .filter(store -> !(store instanceof Store.Derived derived)
                        || derived.inputs().isEmpty())
                .forEach(store -> able.remove(store.id()));
        for (boolean shrank = true; shrank; ) {
            shrank = false;
            for (Dataflow dataflow : possible) {
                for (Store store : dataflow.stores().reversed()) {
                    shrank |= !able.contains(store.id())
                            && able.removeAll(
                                    Set.copyOf(Downstream.originsOf(store).toList()));
                }
            }
        }
        return live.stores().stream().map(Store::id).filter(able::contains).toList();
    }

    /** Whether an epoch from this point on must not start its backfills, as they would meet more parts. Once false, it stays so for all later points. */
    public boolean waitsAt(CommitPoint point) {
        return startsAt.filter(point::covers).isEmpty();
    }

    LoadRound startingAt(CommitPoint point) {
        return new LoadRound(number, stores, patienceMillis, Optional.of(point));
    }

    /** Without the stores that have been dropped or set aside. */
    Optional<LoadRound> among(Set<StoreId> fresh) {
        return Optional.of(stores.stream().filter(fresh::contains).toList())
                .filter(left -> !left.isEmpty())
                .map(left -> new LoadRound(number, left, patienceMillis, startsAt));
    }

    /** What the shards must keep, in place of this. */
    Dataflow over(Dataflow inForce) {
        Set<StoreId> own = Set.copyOf(stores);
        var missed = new MissedChanges(number, Map.of(), Optional.empty());
        return new Dataflow(inForce.stores().stream()
                .map(store -> own.contains(store.id()) ? Stores.owed((Store.Derived) store, missed) : store)
                .toList());
    }

    /** Whether it can go on in another dataflow. That may drop its stores, but must not change them or what feeds them, nor give them a reader. */
    boolean outlasts(Dataflow before, Dataflow after) {
        Map<StoreId, Store> old = before.storesById();
        Set<StoreId> own = Set.copyOf(stores);
        Set<StoreId> needed = Downstream.withOrigins(
                stores.stream().filter(after.storesById()::containsKey).toList(), after);
        return after.stores().stream()
                .filter(store -> !store.equals(old.get(store.id())))
                .noneMatch(store -> needed.contains(store.id())
                        || Downstream.originsOf(store).anyMatch(own::contains));
    }

    /** Has some of its stores built again, so that the load need not wait for them. {@code why} completes the word "because". */
    public static Step givingUp(Collection<StoreId> stores, String why, long atMillis) {
        return new Step.SetAsideStores(List.copyOf(stores), SetAside.Cause.HEAVY_WRITE, why, atMillis);
    }
}
