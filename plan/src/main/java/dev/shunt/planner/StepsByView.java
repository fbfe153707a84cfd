package dev.shunt.planner;

import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.planner.explain.Classifier;
import dev.shunt.planner.reuse.BuildStep;
import dev.shunt.planner.reuse.Rereading;
import dev.shunt.planner.reuse.Transition;
import dev.shunt.planner.wiring.Edge;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Sorts a transition's steps by view. */
final class StepsByView {
    private final GraphVersion live;
    private final GraphVersion next;
    private final Transition transition;
    private final Set<String> refreshed;
    private final Map<String, List<BuildStep>> steps;
    private final Map<StoreId, String> tableNames = new HashMap<>();

    StepsByView(GraphVersion live, GraphVersion next, Transition transition, Set<String> refreshed) {
        this.live = live;
        this.next = next;
        this.transition = transition;
        this.refreshed = refreshed;
        this.steps = transition.steps().stream()
                .collect(Collectors.groupingBy(BuildStep::view, LinkedHashMap::new, Collectors.toList()));
        List.of(live, next)
                .forEach(version -> version.catalog()
                        .tables()
                        .forEach((name, table) -> tableNames.put(table.store().id(), name)));
    }

    List<TableChange> viewChanges() {
        Set<String> losing = transition.viewsLosingState();
        Set<String> losingOutright = transition.viewsLosingStateOutright();
        var changes = new ArrayList<TableChange>();
        for (String name : next.views().keySet()) {
            List<BuildStep> own = worthTelling(steps.getOrDefault(name, List.of()));
            boolean wasThere = live.catalog().relations().containsKey(name);
            if (own.isEmpty() && definition(live, name).equals(definition(next, name))) {
                continue;
            }
            var change = new Classifier.Change(
                    name,
                    definition(live, name),
                    definition(next, name).orElseThrow(),
                    own,
                    scanned(own),
                    transition.premisesLackedBy(own),
                    losing.contains(name),
                    losingOutright.contains(name),
                    wasThere && transition.readsAlike(name),
                    wasThere && transition.stillReads(name),
                    refreshed.contains(name));
            Classifier.classify(change).ifPresent(changes::add);
        }
        live.views().keySet().stream()
                .filter(name -> !next.views().containsKey(name))
                .sorted()
                .forEach(name -> changes.add(new TableChange(
                        name,
                        TableChange.Action.DROP,
                        ChangeClass.METADATA,
                        "state that no other view needs is freed after the swap",
                        "",
                        List.of())));
        return changes;
    }

    Map<String, Plan.Work> work() {
        Map<StoreId, Store> stores =
                transition.during().stores().stream().collect(Collectors.toMap(Store::id, store -> store));
        var takenStores = new HashSet<StoreId>();
        var takenFills = new HashSet<Integer>();
        var work = new LinkedHashMap<String, Plan.Work>();
        steps.forEach((view, own) -> {
            var fills = new ArrayList<Integer>();
            for (BuildStep step : own) {
                for (StoreInput input : ((Store.Derived) stores.get(step.part().store())).inputs()) {
                    if (input.accumulators().isEmpty()
                            || input.accumulators().contains(step.part().accumulator())) {
                        input.fill().stream().filter(takenFills::add).forEach(fills::add);
                    }
                }
            }
            List<StoreId> written = own.stream()
                    .map(step -> step.part().store())
                    .filter(takenStores::add)
                    .toList();
            work.put(
                    view,
                    new Plan.Work(
                            fills,
                            written,
                            written.stream()
                                    .filter(id -> stores.get(id) instanceof Store.Check)
                                    .toList()));
        });
        return work;
    }

    /** The limit of a total is checked wherever one is built, which says nothing about the edit. */
    private static List<BuildStep> worthTelling(List<BuildStep> own) {
        List<BuildStep> others =
                own.stream().filter(step -> !step.checksOnlyALimit()).toList();
        return others.isEmpty() ? own : others;
    }

    private List<String> scanned(List<BuildStep> own) {
        return own.stream()
                .flatMap(step -> step.during().stream())
                .filter(Edge::fill)
                .flatMap(edge -> edge.input().stores().stream())
                .filter(transition::startsWithRows)
                .map(store -> transition.viewOf(store).orElseGet(() -> tableNames.get(store)))
                .distinct()
                .sorted()
                .toList();
    }

    /** For a plan without steps. */
    static List<TableChange> viewChanges(GraphVersion live, GraphVersion next, Rereading rereading) {
        return next.views().keySet().stream()
                .filter(rereading.flows()::containsKey)
                .map(name -> new Classifier.Change(
                        name,
                        definition(live, name),
                        definition(next, name).orElseThrow(),
                        List.of(),
                        List.of(),
                        List.of(),
                        false,
                        false,
                        rereading.readAlike().contains(name),
                        true,
                        false))
                .flatMap(change -> Classifier.classify(change).stream())
                .toList();
    }

    private static Optional<Classifier.Definition> definition(GraphVersion version, String view) {
        return Optional.ofNullable(version.views().get(view))
                .map(digest -> new Classifier.Definition(
                        digest, version.catalog().relations().get(view).fields()));
    }
}
