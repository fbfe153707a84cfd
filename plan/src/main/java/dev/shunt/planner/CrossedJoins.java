package dev.shunt.planner;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.layout.Design;
import dev.shunt.planner.layout.GroupDesign;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.reuse.Label;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Lifting;
import dev.shunt.planner.wiring.Part;
import dev.shunt.value.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds where the first planner may have joined groups as if their keys were in another order than their store has them in.
 * Neither a normal form nor a label shows that, so each join to groups of several keys is compared with those that the same text
 * is laid out with now.
 */
public final class CrossedJoins {
    private record JoinToGroups(Input.Join join, StoreId groups) {}

    private final GraphVersion version;
    private final Layout layout;
    private final Circuit circuit;
    private final Map<StoreId, Label> labels = new HashMap<>();
    private final Map<StoreId, Design> designs = new HashMap<>();

    private CrossedJoins(GraphVersion version, Layout layout) {
        this.version = version;
        this.layout = layout;
        circuit = Lifting.lift(version.dataflow());
        version.labels().forEach(label -> labels.put(label.store(), label));
        layout.blueprint()
                .designs()
                .forEach(design -> designs.put(design.shape().id(), design));
    }

    /** They must be built again with all that they feed. A store from which a patch has removed the join is not found. */
    public static Set<StoreId> storesToStop(GraphVersion version, Planner planner, int firstFreeNumber) {
        return foundByAll(version, planner, firstFreeNumber, CrossedJoins::storesToStop);
    }

    /** Whether a migration would add one. Groups that were live were always joined by their real order. */
    public static boolean areAddedBy(Plan plan, GraphVersion live, Planner planner, int firstFreeNumber) {
        var added = new HashSet<StoreId>();
        plan.next().labels().stream()
                .filter(label -> live.labels().stream()
                        .noneMatch(old ->
                                old.store().equals(label.store()) && old.id().equals(label.id())))
                .forEach(label -> added.add(label.store()));
        return !Collections.disjoint(
                added, foundByAll(plan.next(), planner, firstFreeNumber, CrossedJoins::groupsOfUnprovedJoins));
    }

    /** A layout with no guards against failures has the same rows, and so is as good a proof. */
    private static Set<StoreId> foundByAll(
            GraphVersion version, Planner planner, int firstFreeNumber, Function<CrossedJoins, Set<StoreId>> search) {
        if (version.dataflow().stores().stream().noneMatch(CrossedJoins::isGroupsOfSeveralKeys)) {
            return Set.of();
        }
        Set<StoreId> found = search.apply(new CrossedJoins(version, planner.layoutOf(version, firstFreeNumber)));
        if (found.isEmpty()) {
            return found;
        }
        try {
            Layout plain = Planner.unguarded().layoutOf(version, firstFreeNumber);
            return search.apply(new CrossedJoins(version, plain)).stream()
                    .filter(found::contains)
                    .collect(Collectors.toCollection(LinkedHashSet::new));
        } catch (Refusal | SqlException provesNothing) {
            return found;
        }
    }

    private Set<StoreId> groupsOfUnprovedJoins() {
        return Stream.concat(unprovedInViews(), version.labels().stream().flatMap(this::unprovedIn))
                .map(JoinToGroups::groups)
                .collect(Collectors.toSet());
    }

    private Set<StoreId> storesToStop() {
        var stores = new LinkedHashSet<StoreId>();
        version.labels().stream().filter(this::mayBeWrong).map(Label::store).forEach(stores::add);
        unprovedInViews().map(this::sideToStop).forEach(stores::add);
        return stores;
    }

    /** A later migration can have given it the right join and left it its rows, so only in a first version is the join a proof. */
    private boolean mayBeWrong(Label label) {
        return version.number() == 1
                ? unprovedIn(label).findAny().isPresent()
                : joinsIn(inputsOf(label.store()))
                        .flatMap(join -> join.stores().stream())
                        .flatMap(this::withWhatItIndexes)
                        .anyMatch(this::canBeCrossed);
    }

    private Stream<JoinToGroups> unprovedInViews() {
        return version.catalog().relations().entrySet().stream()
                .flatMap(view -> unproved(
                        inputsOf(Lifting.lift(view.getValue().flows(), circuit)),
                        inputsOf(layout.readings().getOrDefault(view.getKey(), List.of()))));
    }

    private Stream<JoinToGroups> unprovedIn(Label label) {
        return unproved(
                inputsOf(label.store()),
                layout.blueprint().designs().stream()
                        .filter(design -> isFor(design, label))
                        .flatMap(design -> design.inputs().stream())
                        .toList());
    }

    private static boolean isFor(Design design, Label label) {
        return design.id().equals(label.id())
                || (design instanceof RowDesign rows
                        && rows.indexed().isPresent()
                        && rows.indexed().equals(label.indexed()));
    }

    /** Of one store's or view's inputs. */
    private Stream<JoinToGroups> unproved(List<Input> live, List<Input> wanted) {
        return joinsIn(live)
                .flatMap(join -> join.stores().stream()
                        .filter(this::canBeCrossed)
                        .filter(groups -> !pairings(live, this::liveColumn, groups)
                                .equals(pairings(wanted, this::wantedColumn, groups)))
                        .map(groups -> new JoinToGroups(join, groups)));
    }

    private List<JoinPairing> pairings(
            List<Input> inputs, BiFunction<StoreId, Integer, Identity> columns, StoreId groups) {
        return joinsIn(inputs)
                .map(join -> JoinPairing.of(join, columns))
                .filter(pairing -> pairing.has(liveColumn(groups, 0)))
                .distinct()
                .toList();
    }

    /** A join that is read directly has no store. Its view is planned afresh if it loses a side, and an index has the fewest readers. */
    private StoreId sideToStop(JoinToGroups read) {
        return read.join.stores().stream()
                .filter(side -> circuit.store(side) instanceof Store.Index)
                .findFirst()
                .orElse(read.groups);
    }

    private boolean canBeCrossed(StoreId store) {
        return isGroupsOfSeveralKeys(circuit.store(store))
                && designs.values().stream()
                        .noneMatch(design -> design instanceof GroupDesign groups
                                && groups.id().equals(labels.get(store).id())
                                && groups.key().hasOnlyOneOrder());
    }

    private static boolean isGroupsOfSeveralKeys(Store store) {
        return store instanceof Store.Groups groups && groups.keyWidth() > 1;
    }

    private Stream<StoreId> withWhatItIndexes(StoreId side) {
        var stores = new ArrayList<>(List.of(side));
        if (circuit.store(side) instanceof Store.Index) {
            inputsOf(side).stream().filter(Input.Scan.class::isInstance).forEach(scan -> stores.addAll(scan.stores()));
        }
        return stores.stream();
    }

    private Identity liveColumn(StoreId store, int position) {
        Label label = labels.get(store);
        if (label == null) {
            return ofTable(store, position);
        }
        Identity column = label.columns().stream()
                .filter(each -> each.number() == position)
                .findFirst()
                .orElseThrow()
                .id();
        return circuit.store(store) instanceof Store.Groups ? label.id().and(column) : column;
    }

    private Identity wantedColumn(StoreId store, int position) {
        return switch (designs.get(store)) {
            case null -> ofTable(store, position);
            case GroupDesign groups ->
                groups.id().and(groups.key().terms().get(position).id());
            case RowDesign rows -> rows.columnIds().get(position);
        };
    }

    private static Identity ofTable(StoreId table, int position) {
        return Identity.of("key").and(table.number()).and(position);
    }

    private List<Input> inputsOf(StoreId store) {
        return Part.of(circuit.store(store)).stream()
                .flatMap(part -> inputsOf(circuit.edgesInto(part)).stream())
                .toList();
    }

    private static List<Input> inputsOf(List<Edge> edges) {
        return edges.stream().map(Edge::input).toList();
    }

    /** A key of one column has nothing to cross. */
    private static Stream<Input.Join> joinsIn(List<Input> inputs) {
        return inputs.stream()
                .filter(Input.Join.class::isInstance)
                .map(Input.Join.class::cast)
                .filter(join -> join.keyWidth() > 1);
    }
}
