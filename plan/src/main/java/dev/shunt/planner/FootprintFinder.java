package dev.shunt.planner;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.planner.reuse.Label;
import dev.shunt.sql.syntax.Definition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a plan's {@link PlanFootprint} by comparing its dataflows and versions with the live one, so no rule of the planner
 * has to declare what it touches.
 *
 * <p>Every plan also frees what the live version retained of the one before. That is not counted as a change, or any two
 * plans would overlap there. A swap beside other migrations frees such state by itself.
 */
final class FootprintFinder {
    private record Release(GraphVersion before, GraphVersion after) {}

    private static volatile Release lastRelease = new Release(GraphVersion.EMPTY, GraphVersion.EMPTY);

    private final GraphVersion live;
    private final GraphVersion released;
    private final Map<StoreId, Store> liveStores;
    /** The plan, and if it is a rebuild, the way back from it. */
    private final List<Plan> plans;

    private final List<Map<StoreId, Store>> dataflows;

    FootprintFinder(GraphVersion live, Plan plan) {
        this.live = live;
        released = withoutRetained(live);
        liveStores = live.dataflow().storesById();
        plans = Stream.concat(Stream.of(plan), plan.rebuild().map(Rebuild::restoration).stream())
                .toList();
        dataflows = plans.stream()
                .flatMap(each -> Stream.of(each.transition(), each.next().dataflow()))
                .map(Dataflow::storesById)
                .toList();
    }

    /** The last is remembered, so that it can be asked for ahead of a plan. */
    @SuppressWarnings("ReferenceEquality")
    static GraphVersion withoutRetained(GraphVersion live) {
        Release last = lastRelease;
        if (last.before != live) {
            last = new Release(live, live.retainsPrior() ? live.released() : live);
            lastRelease = last;
        }
        return last.after;
    }

    PlanFootprint find(Set<String> edited) {
        Set<String> changed = changedNames(edited);
        Set<StoreId> changedStores = changedStores();
        Set<StoreId> added = sorted(dataflows.stream()
                .flatMap(stores -> stores.keySet().stream())
                .filter(id -> !liveStores.containsKey(id)));
        Set<StoreId> own = sorted(Stream.concat(changedStores.stream(), added.stream()));
        Set<StoreId> readStores = sorted(Stream.concat(
                        readInLive(changed, own),
                        plans.stream()
                                .flatMap(plan -> Stream.concat(
                                        readIn(live, plan.transition(), Set.of(), own),
                                        readIn(plan.next(), plan.next().dataflow(), changed, own))))
                .filter(liveStores::containsKey));
        Set<String> altered = changed.stream()
                .filter(name -> !contentsOf(live, name)
                        .equals(contentsOf(plans.getFirst().next(), name)))
                .collect(Collectors.toCollection(TreeSet::new));
        return new PlanFootprint(
                new TreeSet<>(edited),
                changed,
                altered,
                withAncestors(edited),
                Stream.concat(
                                changed.stream().flatMap(this::inputsOf),
                                GrantPlanning.newlyNamed(
                                        live.catalog().grants(),
                                        plans.getFirst().next().catalog().grants()))
                        .collect(Collectors.toCollection(TreeSet::new)),
                readersOf(altered),
                changedStores,
                added,
                readStores);
    }

    private Set<String> changedNames(Set<String> edited) {
        var names = new TreeSet<>(edited);
        for (Plan plan : plans) {
            plan.tables().forEach(table -> names.add(table.name()));
            names.addAll(
                    differing(live.catalog().tables(), plan.next().catalog().tables()));
            names.addAll(
                    differing(live.catalog().relations(), plan.next().catalog().relations()));
            names.addAll(differing(live.views(), plan.next().views()));
        }
        return names;
    }

    private Set<String> withAncestors(Set<String> names) {
        var found = new TreeSet<>(names);
        // Any view may depend on the time zone without naming it.
        found.add(Definition.TimeZone.NAME);
        var open = new ArrayDeque<>(names);
        while (!open.isEmpty()) {
            inputsOf(open.remove()).filter(found::add).forEach(open::add);
        }
        return found;
    }

    /** In either version. */
    private Stream<String> inputsOf(String name) {
        if (plans.getFirst().next().catalog().tables().containsKey(name)
                && plans.getFirst().work().containsKey(name)) {
            // It may be filled from other tables.
            return plans.getFirst().tables().stream()
                    .filter(change -> change.name().equals(name))
                    .flatMap(change -> change.readsFrom().stream())
                    .filter(live.catalog().tables()::containsKey);
        }
        return Stream.of(live, plans.getFirst().next())
                .flatMap(version -> Stream.ofNullable(version.views().get(name)))
                .flatMap(view -> view.inputs().stream());
    }

    private Set<String> readersOf(Set<String> altered) {
        return plans.getFirst().next().views().entrySet().stream()
                .filter(view -> view.getValue().inputs().stream().anyMatch(altered::contains))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** All that a reader's definition can tell of a table or view. */
    private static List<Optional<?>> contentsOf(GraphVersion version, String name) {
        Optional<ViewDigest> view = Optional.ofNullable(version.views().get(name));
        return List.of(
                version.catalog().fields(name),
                Optional.ofNullable(version.catalog().tables().get(name)),
                Optional.ofNullable(version.catalog().relations().get(name)).map(Catalog.Readable::checks),
                view.map(ViewDigest::rows),
                view.map(ViewDigest::columns));
    }

    private Set<StoreId> changedStores() {
        Map<StoreId, Store> inUse = released.dataflow().storesById();
        Set<StoreId> changed = sorted(relabelled());
        for (Plan plan : plans) {
            // The forward transition frees nothing, unless it is a rebuild's, which stops what it leaves out.
            Map<StoreId, Store> harmless = plan.equals(plans.getFirst()) ? liveStores : inUse;
            changed.addAll(differingFromBoth(plan.transition().storesById(), harmless));
            changed.addAll(differingFromBoth(plan.next().dataflow().storesById(), inUse));
        }
        // A retained store cannot be left behind if what it reads is changed. Inputs come first, so one pass finds all.
        for (Store store : live.dataflow().stores()) {
            if (Downstream.originsOf(store).anyMatch(changed::contains)
                    && dataflows.stream().anyMatch(stores -> !store.equals(stores.get(store.id())))) {
                changed.add(store.id());
            }
        }
        return changed;
    }

    private List<StoreId> differingFromBoth(Map<StoreId, Store> stores, Map<StoreId, Store> harmless) {
        return liveStores.keySet().stream()
                .filter(id -> !liveStores.get(id).equals(stores.get(id)))
                .filter(id -> !Objects.equals(harmless.get(id), stores.get(id)))
                .toList();
    }

    /** Stores that later plans are to know by other contents. */
    private Stream<StoreId> relabelled() {
        Map<StoreId, Label> before = labelsOf(live);
        Map<StoreId, Label> inUse = labelsOf(released);
        return plans.getFirst().next().labels().stream()
                .filter(label -> before.containsKey(label.store()))
                .filter(label -> Stream.of(before, inUse)
                        .map(labels -> labels.get(label.store()))
                        .filter(Objects::nonNull)
                        .noneMatch(label::hasContentsOf))
                .map(Label::store);
    }

    /** A rebuild frees retained stores at its start. It does not read what feeds them, so it need not wait for a load of that. */
    private Stream<StoreId> readInLive(Set<String> changed, Set<StoreId> own) {
        Set<StoreId> inUse = released.dataflow().storesById().keySet();
        Set<StoreId> notJustFreed = sorted(own.stream()
                .filter(id -> inUse.contains(id) || dataflows.stream().anyMatch(stores -> stores.containsKey(id))));
        return Stream.concat(own.stream(), readIn(live, live.dataflow(), changed, notJustFreed));
    }

    private static Stream<StoreId> readIn(
            GraphVersion version, Dataflow dataflow, Set<String> relations, Set<StoreId> stores) {
        var roots = new ArrayList<StoreId>();
        relations.stream()
                .flatMap(name -> Stream.ofNullable(version.catalog().relations().get(name)))
                .flatMap(Catalog.Readable::stores)
                .forEach(roots::add);
        for (Store store : dataflow.stores()) {
            if (stores.contains(store.id())) {
                roots.add(store.id());
                Downstream.originsOf(store).forEach(roots::add);
            }
        }
        return new Upkeep(dataflow).upstreamOf(roots).stream();
    }

    private static Map<StoreId, Label> labelsOf(GraphVersion version) {
        return version.labels().stream().collect(Collectors.toMap(Label::store, Function.identity()));
    }

    private static Collection<String> differing(Map<String, ?> one, Map<String, ?> other) {
        return Stream.concat(one.keySet().stream(), other.keySet().stream())
                .filter(name -> !Objects.equals(one.get(name), other.get(name)))
                .toList();
    }

    private static Set<StoreId> sorted(Stream<StoreId> stores) {
        return stores.collect(Collectors.toCollection(() -> new TreeSet<>(Comparator.comparingInt(StoreId::number))));
    }
}
