package dev.shunt.rehearsal;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expression;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Lifting;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.value.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The part of a plan that is rehearsed: the views whose answers it could alter, and the stores that those need.
 *
 * @param views the edited ones first
 * @param before the live dataflow, to be started on empty tables. Only its constant rows are owed, and so have a fill
 */
record Excerpt(List<ViewDefinition> views, Dataflow before, Dataflow transition, Dataflow after) {
    static Excerpt of(GraphVersion live, Plan plan, List<ViewDefinition> views) {
        GraphVersion next = plan.next();
        Set<StoreId> needed = upstreamOf(
                views.stream()
                        .flatMap(view ->
                                Stream.concat(Stream.of(view.name()), next.views().get(view.name()).inputs().stream()))
                        .flatMap(name -> storesToRead(name, next.catalog()))
                        .toList(),
                List.of(live.dataflow(), plan.transition(), next.dataflow()));
        return new Excerpt(
                views,
                withFills(only(needed, live.dataflow()), plan.nextFreeNumber()),
                only(needed, plan.transition()),
                only(needed, next.dataflow()));
    }

    /** For drawing rows. A row that passes a check's filter makes its view fail, and so hides that view and all below it. */
    Excerpt withoutChecks() {
        UnaryOperator<Dataflow> unchecked = dataflow -> new Dataflow(dataflow.stores().stream()
                .filter(store -> !(store instanceof Store.Check))
                .toList());
        return new Excerpt(views, unchecked.apply(before), unchecked.apply(transition), unchecked.apply(after));
    }

    /** The columns of all its stores and views together. */
    int width() {
        return transition.stores().stream().mapToInt(Excerpt::widthOf).sum()
                + views.stream().mapToInt(view -> view.fields().size()).sum();
    }

    private static int widthOf(Store store) {
        return switch (store) {
            case Store.Table table -> table.missingValues().size();
            case Store.Derived derived ->
                derived.inputs().stream()
                        .mapToInt(input -> input.flow().columns().size())
                        .max()
                        .orElse(0);
        };
    }

    /** The store, and all that it is computed from. */
    Set<StoreId> upstreamOf(StoreId store) {
        return upstreamOf(List.of(store), List.of(before, transition, after));
    }

    /** With every expression changed, in the definitions and in all three dataflows. */
    Excerpt rewrite(UnaryOperator<Expression> change) {
        return new Excerpt(
                views.stream()
                        .map(view -> new ViewDefinition(
                                view.name(), view.fields(), view.query().rewrite(change), view.sql()))
                        .toList(),
                rewrite(before, change),
                rewrite(transition, change),
                rewrite(after, change));
    }

    private static Dataflow rewrite(Dataflow dataflow, UnaryOperator<Expression> change) {
        UnaryOperator<StoreInput> changed = input -> input.with(input.flow().rewrite(change));
        return new Dataflow(dataflow.stores().stream()
                .map(store -> store instanceof Store.Derived derived
                        ? Stores.like(
                                withCalls(derived, change),
                                store.id(),
                                derived.inputs().stream().map(changed).toList(),
                                derived.forkOf())
                        : store)
                .toList());
    }

    /** A stack's calls have formulas of their own. Those of any other window only name columns. */
    private static Store.Derived withCalls(Store.Derived store, UnaryOperator<Expression> change) {
        return store instanceof Store.Ranking ranking && ranking.stack().isPresent()
                ? ranking.withStack(new WindowStack(ranking.stack().get().calls().stream()
                        .map(call -> call.rewrite(change))
                        .toList()))
                : store;
    }

    /** With the clock's, if a read takes the time from it. */
    private static Stream<StoreId> storesToRead(String name, Catalog catalog) {
        Catalog.Readable readable = catalog.relations().get(name);
        return readable.flows().stream().allMatch(flow -> flow.clockReaders().isEmpty())
                ? readable.stores()
                : Stream.concat(
                        readable.stores(),
                        catalog.relations().get(ClockTables.LATEST).stores());
    }

    /** A view can go wrong though the plan does not list it: when an input changes, or a store above it is fed anew. */
    static List<ViewDefinition> affected(GraphVersion live, GraphVersion next, Graph desired) {
        Set<StoreId> altered = Downstream.of(fedAnew(live.dataflow(), next.dataflow()), List.of(next.dataflow()));
        var edited = new ArrayList<ViewDefinition>();
        var others = new ArrayList<ViewDefinition>();
        var redefined = new HashSet<String>();
        for (ViewDefinition view : desired.views()) {
            ViewDigest before = live.views().get(view.name());
            ViewDigest after = next.views().get(view.name());
            Catalog.Readable readable = next.catalog().relations().get(view.name());
            if (before == null
                    || !before.rows().equals(after.rows())
                    || !before.columns().equals(after.columns())) {
                redefined.add(view.name());
            }
            if (before == null || !before.text().equals(after.text())) {
                edited.add(view);
            } else if (after.inputs().stream().anyMatch(redefined::contains)
                    || !readable.equals(live.catalog().relations().get(view.name()))
                    || readable.stores().anyMatch(altered::contains)) {
                others.add(view);
            }
        }
        return Lists.concatenate(edited, others).stream()
                .filter(view -> !ClockTables.has(view.name()))
                .toList();
    }

    /** The stores that are new or have other inputs. Gaining or losing an accumulator does not alter the rest. */
    private static List<StoreId> fedAnew(Dataflow live, Dataflow next) {
        Map<StoreId, Store> old = live.storesById();
        List<Store> differing = next.stores().stream()
                .filter(store -> !store.equals(old.get(store.id())))
                .toList();
        // A reader that is word for word the same reads other accumulators if those have moved.
        Set<StoreId> suspects = Downstream.of(differing.stream().map(Store::id).toList(), List.of(next));
        Set<StoreId> needed = upstreamOf(List.copyOf(suspects), List.of(live, next));
        Circuit before = Lifting.lift(only(needed, live));
        Circuit after = Lifting.lift(only(needed, next));
        return only(suspects, next).stores().stream()
                .filter(store -> !before.has(store.id())
                        || Part.of(store).stream()
                                .anyMatch(part -> before.has(part)
                                        && !before.edgesInto(part).equals(after.edgesInto(part))))
                .map(Store::id)
                .toList();
    }

    private static Set<StoreId> upstreamOf(List<StoreId> roots, List<Dataflow> dataflows) {
        List<Map<StoreId, Store>> versions =
                dataflows.stream().map(Dataflow::storesById).toList();
        var found = new HashSet<>(roots);
        var open = new ArrayDeque<>(found);
        while (!open.isEmpty()) {
            StoreId id = open.remove();
            for (Map<StoreId, Store> stores : versions) {
                Downstream.originsOf(stores.get(id)).filter(found::add).forEach(open::add);
            }
        }
        return found;
    }

    private static Dataflow only(Set<StoreId> wanted, Dataflow dataflow) {
        return new Dataflow(dataflow.stores().stream()
                .filter(store -> wanted.contains(store.id()))
                .toList());
    }

    static Dataflow withFills(Dataflow dataflow, int fill) {
        UnaryOperator<StoreInput> filled = input -> input.flow().source() instanceof Source.Unit
                ? new StoreInput(input.flow(), input.accumulators(), OptionalInt.of(fill))
                : input;
        return new Dataflow(dataflow.stores().stream()
                .map(store -> store instanceof Store.Derived derived
                        ? Stores.like(
                                derived,
                                store.id(),
                                derived.inputs().stream().map(filled).toList(),
                                Optional.empty())
                        : store)
                .toList());
    }
}
