package dev.shunt.ledger;

import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.MissedChanges;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.wiring.Stores;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A group that has kept its rows, and catches up in rounds. See journal/behind.md.
 *
 * <p>Safety: a store is the sum of its inputs. So if it was right at one point, it is owed what they give at a later one, less what they gave then.
 * That needs the same inputs over the same stores at both points, and a group that loses this is built again instead.
 */
record Behind(SetAside group, SetAside.Round round) {
    static Stream<Behind> among(List<SetAside> groups) {
        return groups.stream().flatMap(group -> group.round().map(round -> new Behind(group, round)).stream());
    }

    /** Whether these stores hold just what the live version has them hold, with nothing that a migration adds or has yet to build. */
    static boolean areAsLive(List<StoreId> stores, Journal journal) {
        Map<StoreId, Store> live = journal.live().dataflow().storesById();
        Map<StoreId, Store> inForce = journal.dataflow().storesById();
        return stores.stream()
                .allMatch(id -> live.get(id) instanceof Store.Derived store && store.equals(inForce.get(id)));
    }

    /** What some stores read besides each other. */
    static Stream<StoreId> sourcesOf(List<StoreId> stores, Dataflow dataflow) {
        Set<StoreId> own = Set.copyOf(stores);
        return dataflow.stores().stream()
                .filter(store -> own.contains(store.id()))
                .flatMap(Behind::sourcesOf)
                .filter(source -> !own.contains(source))
                .distinct();
    }

    private static Stream<StoreId> sourcesOf(Store store) {
        return ((Store.Derived) store)
                .inputs().stream().flatMap(input -> input.flow().source().stores());
    }

    /** The images at the round's end. Its own stores are not there yet, and get theirs when it has ended. */
    Map<StoreId, StoreId> imagesAtItsEnd() {
        var images = new LinkedHashMap<>(round.until().map(Freeze::images).orElse(Map.of()));
        round.stores().forEach(images::remove);
        return images;
    }

    /** One of its stores, as the shards are to keep it. */
    Store catchingUp(Store.Derived store) {
        Set<StoreId> outside = sourcesOf(store)
                .filter(source -> !round.stores().contains(source))
                .collect(Collectors.toSet());
        var missed = new MissedChanges(
                round.number(),
                only(outside, group.freeze().orElseThrow()),
                round.until().map(end -> only(outside, end)));
        return Stores.owed(store, missed);
    }

    private static Map<StoreId, StoreId> only(Set<StoreId> sources, Freeze freeze) {
        var images = new LinkedHashMap<>(freeze.images());
        images.keySet().retainAll(sources);
        return images;
    }

    /** Whether a group that has lost its rows has any of its stores, or one of which it has yet to take an image. */
    boolean needsAnyOf(SetAside other) {
        return !Collections.disjoint(round.stores(), other.stores())
                || !Collections.disjoint(imagesAtItsEnd().keySet(), other.stores());
    }

    /** Whether it can go on in another dataflow. That may have dropped some of its stores. */
    boolean outlasts(Dataflow before, Dataflow after) {
        Map<StoreId, Store> old = before.storesById();
        Map<StoreId, Store> now = after.storesById();
        return group.stores().stream()
                        .filter(now::containsKey)
                        .allMatch(id -> now.get(id).equals(old.get(id)))
                && sourcesOf(round.stores(), after)
                        .allMatch(id -> Objects.equals(
                                old.get(id).shapeFor(id), now.get(id).shapeFor(id)));
    }

    /** Empty if it has drawn level. Nothing estimates a round, so its end is due when it is logged, and the views are stale from then on. */
    Optional<SetAside> afterItsRound(int nextNumber) {
        var next = new SetAside.Round(nextNumber, round.stores(), Optional.empty());
        return round.until()
                .map(end -> new SetAside(
                        group.stores(),
                        group.cause(),
                        group.reason(),
                        end.dueAtMillis(),
                        Optional.of(end),
                        Optional.of(next)));
    }
}
