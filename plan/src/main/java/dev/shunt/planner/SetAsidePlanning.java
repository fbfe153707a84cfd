package dev.shunt.planner;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Plans a change while some live stores are set aside, and so have missed writes, or are not to be trusted, as
 * {@code shunt rebuild} says of some.
 *
 * <p>Safety: nothing is ever computed from such a store. A plan that leaves a group of them alone is used as it is, so
 * that one failed view does not hold up changes to others. Otherwise the change is planned again from a version that
 * has neither those stores nor their views, and the planner builds the views as if they were new.
 */
public final class SetAsidePlanning {
    private static final String OBSTACLE = "it was set aside, so its state has missed writes";
    private static final String DISTRUSTED = "shunt rebuild trusts none of its stored rows";

    private final Planner planner;
    private final GraphVersion whole;

    /** The same without its outputs. */
    private final GraphVersion live;

    private final List<List<StoreId>> groups;

    /** Each of the {@code groups} holds stores that were set aside together, with all that depend on them. */
    public SetAsidePlanning(Planner planner, GraphVersion live, List<List<StoreId>> groups) {
        this.planner = planner;
        this.whole = live;
        this.live = live.withoutOutputs();
        this.groups = groups;
    }

    /** {@code rebuilt} names the stores to build again if the graph itself has not changed. */
    public Plan plan(List<SourceFile> desired, PlanOptions options, int firstFreeNumber, List<StoreId> rebuilt) {
        if (groups.isEmpty() && options.rebuilt().isEmpty()) {
            return planner.plan(whole, desired, options, firstFreeNumber);
        }
        // The way back from a rebuild could lead to a version that lacks the views which were set aside.
        PlanOptions fresh = options.keepingViewsFresh();
        Plan plan = withOutputs(planner.plan(live, live.sources(), desired, fresh, firstFreeNumber), Set.of(), options);
        var discarded =
                new HashSet<>(plan.tables().isEmpty() && options.rebuilt().isEmpty() ? rebuilt : usedBy(plan));
        options.rebuilt().ifPresent(views -> discarded.addAll(DistrustedStores.of(views, live)));
        while (!discarded.isEmpty()) {
            Set<StoreId> lost = Downstream.of(discarded, List.of(whole.dataflow()));
            plan = withOutputs(planWithout(lost, desired, fresh, firstFreeNumber), lost, options);
            if (!discarded.addAll(usedBy(plan))) {
                break;
            }
        }
        return plan;
    }

    /** It mends those that are lost or distrusted, and those set aside whose views the plan changes anyway. */
    private Plan withOutputs(Plan plan, Set<StoreId> lost, PlanOptions options) {
        Set<StoreId> distrusted = OutputPlanning.distrusted(whole, plan, options);
        List<String> changed = plan.tables().stream().map(TableChange::name).toList();
        Set<StoreId> stale = whole.dataflow().outputs().stream()
                .filter(output -> lost.contains(output.id())
                        || distrusted.contains(output.id())
                        || (changed.contains(output.view())
                                && groups.stream().anyMatch(group -> group.contains(output.id()))))
                .map(Store::id)
                .collect(Collectors.toSet());
        return planner.withOutputs(whole, plan, stale);
    }

    /** The stores of every group that the plan reads, alters, or gives a changed view to read. */
    private List<StoreId> usedBy(Plan plan) {
        Set<StoreId> setAside = groups.stream().flatMap(List::stream).collect(Collectors.toSet());
        Map<StoreId, Store> before = whole.dataflow().storesById();
        Map<StoreId, Store> during = plan.transition().storesById();
        List<String> changed = plan.tables().stream().map(TableChange::name).toList();
        List<Dataflow> dataflows = List.of(plan.transition(), plan.next().dataflow());
        return groups.stream()
                .filter(group -> !setAside.containsAll(Downstream.of(group, dataflows))
                        || group.stream().anyMatch(store -> !Objects.equals(before.get(store), during.get(store)))
                        || !Collections.disjoint(
                                changed, Downstream.views(group, plan.next().catalog())))
                .flatMap(List::stream)
                .toList();
    }

    private Plan planWithout(
            Set<StoreId> discarded, List<SourceFile> desired, PlanOptions options, int firstFreeNumber) {
        List<String> lost = Downstream.views(discarded, live.catalog());
        Plan plan = planner.plan(without(discarded, lost), live.sources(), desired, options, firstFreeNumber);
        // Every transition has all the live stores: the old views are read from them until the swap.
        var transition = new ArrayList<>(plan.transition().stores());
        live.dataflow().stores().stream()
                .filter(store -> discarded.contains(store.id()))
                .forEach(transition::add);
        var tables = new ArrayList<TableChange>();
        plan.tables()
                .forEach(table ->
                        tables.add(lost.contains(table.name()) ? rebuilt(table, plan.next(), options) : table));
        lost.stream()
                .filter(view -> !plan.next().catalog().relations().containsKey(view))
                .forEach(view -> tables.add(new TableChange(
                        view, TableChange.Action.DROP, ChangeClass.METADATA, "its state is freed", "", List.of())));
        return new Plan(
                List.copyOf(tables),
                new Dataflow(List.copyOf(transition)),
                plan.next(),
                plan.nextFreeNumber(),
                plan.work());
    }

    private GraphVersion without(Set<StoreId> stores, List<String> views) {
        var relations = new LinkedHashMap<>(live.catalog().relations());
        var digests = new LinkedHashMap<>(live.views());
        views.forEach(relations::remove);
        views.forEach(digests::remove);
        return new GraphVersion(
                live.number(),
                List.of(),
                live.catalog().withRelations(relations),
                new Dataflow(live.dataflow().stores().stream()
                        .filter(store -> !stores.contains(store.id()))
                        .toList()),
                live.labels().stream()
                        .filter(label -> !stores.contains(label.store()))
                        .toList(),
                digests,
                live.retainMillis());
    }

    private TableChange rebuilt(TableChange created, GraphVersion next, PlanOptions options) {
        boolean edited = !live.views()
                .get(created.name())
                .text()
                .equals(next.views().get(created.name()).text());
        boolean built = created.changeClass() != ChangeClass.METADATA;
        boolean named = options.rebuilt().orElse(List.of()).contains(created.name());
        TableChange.Action action = edited || named ? TableChange.Action.ALTER : TableChange.Action.DOWNSTREAM;
        if (!built) {
            return new TableChange(
                    created.name(), action, ChangeClass.METADATA, created.reason(), "", created.readsFrom());
        }
        // One that is only distrusted is kept fresh until the swap.
        boolean stopped = options.rebuilt().isEmpty()
                || live.catalog()
                        .relations()
                        .get(created.name())
                        .stores()
                        .anyMatch(store -> groups.stream().anyMatch(group -> group.contains(store)));
        return new TableChange(
                created.name(),
                action,
                stopped ? ChangeClass.REBUILD : ChangeClass.GREEN,
                "it is computed again from its inputs",
                stopped ? OBSTACLE : DISTRUSTED,
                created.readsFrom());
    }
}
