package dev.shunt.planner;

import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Turns the green views of a finished plan into rebuilds, where that lets some store stop.
 *
 * <p>Such a view freezes with all its descendants. A store that only they need loses its inputs, or is freed if they do
 * not read it themselves. One that they read and that must stay fresh is forked for them, and the fork is never fed.
 */
final class RebuildPlanning {
    private static final String STOPS_TOO = "it stops meanwhile, with the view above it that is rebuilt";

    private final GraphVersion live;
    private final Plan green;
    private final Predicate<String> mayGoStale;
    private final Map<StoreId, Store> liveStores;
    private final Upkeep upkeep;
    private final Map<String, List<String>> readers = new HashMap<>();

    private RebuildPlanning(GraphVersion live, Plan green, Predicate<String> mayGoStale) {
        this.mayGoStale = mayGoStale;
        this.live = live;
        this.green = green;
        liveStores = live.dataflow().storesById();
        upkeep = new Upkeep(green.transition());
        live.views()
                .forEach((view, digest) -> digest.inputs()
                        .forEach(input -> readers.computeIfAbsent(input, _ -> new ArrayList<>())
                                .add(view)));
    }

    /**
     * Empty if no view is worth stopping. A patch below a green view retracts the old copy's rows, which would have to
     * stay fresh for that, so the change is first planned again without any there.
     *
     * @param planning gives a plan that compares no new formula with the old, and patches none of the given views
     */
    static Optional<Plan> instead(
            GraphVersion live, Predicate<String> mayGoStale, Function<Set<String>, Plan> planning) {
        if (live.views().keySet().stream().noneMatch(mayGoStale)) {
            return Optional.empty();
        }
        var first = new RebuildPlanning(live, planning.apply(Set.of()), mayGoStale);
        Set<String> unpatched = first.withDescendants(first.candidates());
        return unpatched.isEmpty()
                ? Optional.empty()
                : new RebuildPlanning(live, planning.apply(unpatched), mayGoStale).plan();
    }

    private Optional<Plan> plan() {
        var rebuilt = new ArrayList<>(candidates());
        // A view that stays fresh keeps stores going, after which another may have nothing left to save.
        while (!rebuilt.isEmpty()) {
            SortedSet<String> frozen = withDescendants(rebuilt);
            Set<StoreId> stopped = stoppedBy(frozen);
            if (!rebuilt.removeIf(view -> !savesAnyOf(stopped, view))) {
                return Optional.of(freeze(frozen, stopped));
            }
        }
        return Optional.empty();
    }

    /** A plan with no fill is swapped in at once, so there is no meanwhile in which to save anything. */
    private List<String> candidates() {
        if (green.transition().stores().stream().noneMatch(RebuildPlanning::hasFill)) {
            return List.of();
        }
        return green.tables().stream()
                .filter(table -> table.changeClass() == ChangeClass.GREEN)
                .map(TableChange::name)
                .filter(view -> live.views().containsKey(view) && canFreeze(view))
                .toList();
    }

    private boolean canFreeze(String view) {
        return withDescendants(List.of(view)).stream().allMatch(mayGoStale);
    }

    private boolean savesAnyOf(Set<StoreId> stopped, String view) {
        return upkeep.upstreamOf(readBy(withDescendants(List.of(view)))).stream()
                .anyMatch(stopped::contains);
    }

    private SortedSet<String> withDescendants(List<String> views) {
        var found = new TreeSet<>(views);
        var open = new ArrayDeque<>(views);
        while (!open.isEmpty()) {
            readers.getOrDefault(open.remove(), List.of()).stream()
                    .filter(found::add)
                    .forEach(open::add);
        }
        return found;
    }

    private Set<StoreId> readBy(Collection<String> relations) {
        return relations.stream()
                .map(live.catalog().relations()::get)
                .flatMap(view -> Stream.concat(view.stores(), live.catalog().clockStoresOf(view)))
                .collect(Collectors.toSet());
    }

    /** The live stores that no fresh view, no hidden state and nothing in the next version depends on. */
    private Set<StoreId> stoppedBy(Set<String> frozen) {
        var needed = new HashSet<>(readBy(live.catalog().relations().keySet().stream()
                .filter(name -> !frozen.contains(name))
                .toList()));
        Set<StoreId> kept = green.next().dataflow().storesById().keySet();
        for (Store store : green.transition().stores()) {
            if (store instanceof Store.Table
                    || kept.contains(store.id())
                    || !liveStores.containsKey(store.id())
                    || hasFill(store)) {
                needed.add(store.id());
            }
        }
        var stopped = new HashSet<>(liveStores.keySet());
        stopped.removeAll(upkeep.upstreamOf(needed));
        return stopped;
    }

    private Plan freeze(SortedSet<String> frozen, Set<StoreId> stopped) {
        Set<StoreId> read = readBy(frozen);
        Set<StoreId> forked = green.transition().stores().stream()
                .flatMap(store -> store instanceof Store.Derived derived
                        ? derived.forkOf().or(derived::widenedFrom).stream()
                        : Stream.empty())
                .collect(Collectors.toSet());
        int nextNumber = green.nextFreeNumber();
        var images = new LinkedHashMap<StoreId, StoreId>();
        var still = new ArrayList<Store>();
        for (Store store : live.dataflow().stores()) {
            if (stopped.contains(store.id()) && (read.contains(store.id()) || forked.contains(store.id()))) {
                still.add(Stores.like((Store.Derived) store, store.id(), List.of(), Optional.empty()));
            } else if (read.contains(store.id())) {
                var image = new StoreId(nextNumber++);
                images.put(store.id(), image);
                still.add(Stores.imageOf(store, image));
            }
        }
        var transition = new ArrayList<>(green.transition().stores());
        transition.removeIf(store -> stopped.contains(store.id()));
        transition.addAll(still);
        Plan restoration = new Restoration(live, stopped, nextNumber).plan(still);
        return new Plan(
                describe(frozen),
                new Dataflow(List.copyOf(transition)),
                green.next(),
                restoration.nextFreeNumber(),
                green.work(),
                Optional.of(new Rebuild(List.copyOf(frozen), images, restoration)));
    }

    /** Every view that stops is listed, even if nothing else happens to it. */
    private List<TableChange> describe(SortedSet<String> frozen) {
        var unlisted = new TreeSet<>(frozen);
        var tables = new ArrayList<TableChange>();
        for (TableChange table : green.tables()) {
            tables.add(unlisted.remove(table.name()) ? stopping(table) : table);
        }
        unlisted.forEach(view -> tables.add(
                new TableChange(view, TableChange.Action.DOWNSTREAM, ChangeClass.METADATA, STOPS_TOO, "", List.of())));
        return List.copyOf(tables);
    }

    private static TableChange stopping(TableChange table) {
        boolean rebuilt = table.changeClass() == ChangeClass.GREEN;
        return new TableChange(
                table.name(),
                table.action(),
                rebuilt ? ChangeClass.REBUILD : table.changeClass(),
                rebuilt ? Rebuild.REASON : table.reason() + "; " + STOPS_TOO,
                table.obstacle(),
                table.readsFrom());
    }

    private static boolean hasFill(Store store) {
        return Upkeep.inputsOf(store).stream()
                .anyMatch(storeInput -> storeInput.fill().isPresent());
    }
}
