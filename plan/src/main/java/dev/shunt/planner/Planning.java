package dev.shunt.planner;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Field;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.IndexDefinition;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.PlanningLimit;
import dev.shunt.planner.layout.Blueprint;
import dev.shunt.planner.layout.LookupPolicy;
import dev.shunt.planner.layout.ViewChange;
import dev.shunt.planner.normalize.GraphNormalizer;
import dev.shunt.planner.normalize.NormalView;
import dev.shunt.planner.normalize.SharedGroups;
import dev.shunt.planner.reuse.Abstentions;
import dev.shunt.planner.reuse.Label;
import dev.shunt.planner.reuse.LiveRankings;
import dev.shunt.planner.reuse.LiveState;
import dev.shunt.planner.reuse.Neighbours;
import dev.shunt.planner.reuse.Placer;
import dev.shunt.planner.reuse.Shortcut;
import dev.shunt.planner.reuse.Transition;
import dev.shunt.planner.tables.BaseTables;
import dev.shunt.planner.tables.RefitPlanning;
import dev.shunt.planner.wiring.Edge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One run through the planner's stages. */
final class Planning {
    /** Neighbours have neighbours. After so many rounds of finding them all views are laid out, once the rounds have had as many. */
    private static final int LEAST_ROUNDS = 4;

    /**
     * How a table or view is read.
     *
     * @param isReal whether its edges name no placeholder
     */
    private record Reading(List<Field> fields, List<Edge> edges, boolean isReal, List<StoreId> checks) {
        Reading boundBy(Placer placer) {
            return new Reading(fields, isReal ? edges : placer.bind(edges), true, checks).withChecksBoundBy(placer);
        }

        Reading withChecksBoundBy(Placer placer) {
            return new Reading(
                    fields,
                    edges,
                    isReal,
                    checks.stream().map(placer::bind).distinct().toList());
        }
    }

    /** The readings, over the blueprint's placeholders. */
    private record Designed(
            Blueprint blueprint, Map<String, Reading> readings, Set<String> reached, boolean mayBeReread) {}

    /** The readings, over real stores. */
    private record Placed(Map<String, Reading> readings, Transition transition) {}

    private final GraphVersion live;
    private final BaseTables base;
    private final List<NormalView> views;
    private final Set<String> refreshed;
    private final Set<Identity> storedAnew;
    private final Set<String> settled;
    private final Set<String> stopping;
    private final Precautions precautions;
    private final int featureLevel;
    private final long retainMillis;
    private final boolean designsAll;
    private int nextNumber;

    /**
     * @param rebuild present on the way to a rebuild, which compares no new formula with the old. Its views are to be frozen, so their old
     *     state is neither patched nor retained
     */
    Planning(
            GraphVersion live,
            List<SourceFile> liveSources,
            Graph graph,
            GraphNormalizer normalizer,
            Function<SharedGroups, List<NormalView>> liveForms,
            PlanOptions options,
            Precautions precautions,
            Set<Identity> storedAnew,
            Optional<Set<String>> rebuild,
            int firstFreeNumber) {
        this.stopping = rebuild.orElse(Set.of());
        this.featureLevel = normalizer.featureLevel();
        this.precautions = rebuild.isPresent() ? precautions.alsoAvoiding(Shortcut.RECOMPUTE) : precautions;
        this.live = live;
        this.storedAnew = storedAnew;
        this.designsAll = options.fullRefresh()
                || !storedAnew.isEmpty()
                || !precautions.withoutForksOf(Set.of()).equals(Precautions.NONE);
        this.nextNumber = firstFreeNumber;
        this.base = new BaseTables(live.catalog(), liveSources, graph, options.allowDataLoss(), this::takeNumber);
        var rankings = new LiveRankings(live.dataflow(), live.labels());
        this.views = normalize(graph, normalizer, rankings);
        this.refreshed = withDescendants(
                view -> precautions.rebuilt().contains(view.name()) || (options.fullRefresh() && isEdited(view)));
        this.settled = new HashSet<>(SettledViews.of(
                live, base.tables(), views, () -> liveForms.apply(new SharedGroups(storedIn(live)::contains))));
        settled.removeAll(refreshed);
        // A rebuild stops the old stores, and a table that lost something cannot be gone back to.
        this.retainMillis =
                !stopping.isEmpty() || !base.keepsAllOf(live.catalog().tables()) ? 0 : options.retainMillis();
    }

    Plan plan(List<SourceFile> sources, LiveState state) {
        if (!base.refits().isEmpty() && featureLevel < RefitPlanning.LEVEL) {
            throw RefitPlanning.tooNew(base.refits().getFirst(), featureLevel);
        }
        base.requireNoCastIn(sources);
        List<Store.Table> filled = base.filledStores();
        // Views take such a table for one that has its rows already, so all their new state is backfilled from it.
        LiveState assumed = filled.isEmpty()
                ? state
                : new LiveState(live.catalog(), live.dataflow().with(filled), live.labels());
        return RefitPlanning.addTo(planViews(sources, assumed), base.refits());
    }

    private Plan planViews(List<SourceFile> sources, LiveState state) {
        var reach = new Reach(live, state.labels(), base.tables(), views);
        Designed designed = design(state, reach);
        if (designed.mayBeReread) {
            int firstFreeNumber = nextNumber;
            Optional<Plan> reread = rereading(sources, state, designed, reach);
            if (reread.isPresent()) {
                return reread.get();
            }
            nextNumber = firstFreeNumber;
        }
        return plan(sources, state, designed, reach);
    }

    private Plan plan(List<SourceFile> sources, LiveState state, Designed designed, Reach reach) {
        Placed placed = place(state, designed, Set.of());
        Set<Identity> inVain = placed.transition.recomputedInVain();
        if (!inVain.isEmpty()) {
            placed = place(state, designed, inVain);
        }
        Transition transition = placed.transition;

        GraphVersion next = reach.leavingTheRest(
                version(
                        sources,
                        placed.readings,
                        transition::flows,
                        transition.after(),
                        transition.labels(),
                        transition.retainsAny() ? retainMillis : 0),
                designed.reached);
        var report = new StepsByView(live, next, transition, refreshed);
        var changes = new ArrayList<>(base.changes());
        changes.addAll(report.viewChanges());
        return new Plan(List.copyOf(changes), transition.during(), next, nextNumber, report.work());
    }

    /** Present if the edit changes only how some views are read. */
    private Optional<Plan> rereading(List<SourceFile> sources, LiveState state, Designed designed, Reach reach) {
        Set<String> changed = reach.changed();
        if (!base.changes().isEmpty() || !base.tables().equals(live.catalog().tables())) {
            return Optional.empty();
        }
        int firstFreeNumber = nextNumber;
        Placer placer = placer(state, designed, Set.of());
        Map<String, Reading> readings = bind(designed, changed::contains, placer);
        return placer.rereading(edgesOf(readings), checksOf(readings)).flatMap(rereading -> {
            var all = new LinkedHashMap<>(designed.readings);
            all.replaceAll((_, reading) -> reading.withChecksBoundBy(placer));
            Function<String, List<Flow>> flows = name -> changed.contains(name)
                    ? rereading.flows().get(name)
                    : live.catalog().relations().get(name).flows();
            GraphVersion kept = FootprintFinder.withoutRetained(live);
            GraphVersion next =
                    reach.leavingTheRest(version(sources, all, flows, kept.dataflow(), kept.labels(), 0), changed);
            return Optional.of(new Plan(
                            StepsByView.viewChanges(live, next, rereading),
                            live.dataflow(),
                            next,
                            firstFreeNumber,
                            Map.of()))
                    .filter(_ -> !kept.retainsPrior());
        });
    }

    /** Lays out the changed views, and again with their neighbours, until those have no more. */
    private Designed design(LiveState state, Reach reach) {
        Set<String> reached = new HashSet<>(designsAll ? reach.all() : reach.changed());
        reached.addAll(stopping);
        var blueprint = new Blueprint(
                state,
                changes(),
                new LookupPolicy(
                        views.stream().map(view -> view.block().rows()).toList(),
                        Optional.ofNullable(base.tables().get(ClockTables.TICKS))
                                .map(ticks -> ticks.store().id()),
                        !precautions.onlyIndexes(),
                        precautions.asWritten().isEmpty(),
                        featureLevel),
                isLaidOut(reached));
        PlanningLimit.release();
        int round = 1;
        int laidOut = 0;
        while (true) {
            Map<String, Reading> readings = design(blueprint, state, reach, reached);
            Optional<Blueprint> next = blueprint.nextAttempt();
            var neighbours = new Neighbours(state, blueprint.designs(), reach.changed());
            if (!reached.containsAll(neighbours.views())) {
                laidOut += reached.size();
                reached = new HashSet<>(reached);
                reached.addAll(round++ < LEAST_ROUNDS || laidOut < views.size() ? neighbours.views() : reach.all());
                blueprint = next.orElse(blueprint).reaching(isLaidOut(reached));
            } else if (next.isPresent()) {
                blueprint = next.get();
            } else {
                boolean mayBeReread = !designsAll
                        && stopping.isEmpty()
                        && round == 1
                        && neighbours.keepsAll()
                        && reach.editsSomeAndDropsNone();
                return new Designed(blueprint, readings, reached, mayBeReread);
            }
        }
    }

    /** A store that is only retained may be put down to a view that is gone. */
    private Predicate<String> isLaidOut(Set<String> reached) {
        return view -> reached.contains(view) || !live.views().containsKey(view);
    }

    private Placer placer(LiveState state, Designed designed, Set<Identity> notRecomputed) {
        List<Store.Table> tables =
                base.tables().values().stream().map(Catalog.Writable::store).toList();
        return new Placer(
                state,
                tables,
                designed.blueprint.designs(),
                isLaidOut(designed.reached),
                design -> refreshed.contains(design.view()) || storedAnew.contains(design.id()),
                new Abstentions(stopping, precautions.avoided(), precautions.notForked(), notRecomputed),
                featureLevel,
                this::takeNumber);
    }

    private Placed place(LiveState state, Designed designed, Set<Identity> notRecomputed) {
        Placer placer = placer(state, designed, notRecomputed);
        Map<String, Reading> readings = bind(designed, _ -> true, placer);
        return new Placed(
                readings,
                placer.transition(
                        edgesOf(readings), checksOf(readings), edited(), refreshed, retainMillis > 0, featureLevel));
    }

    private static Map<String, Reading> bind(Designed designed, Predicate<String> wanted, Placer placer) {
        var readings = new LinkedHashMap<>(designed.readings);
        readings.keySet().removeIf(wanted.negate());
        readings.replaceAll((_, reading) -> reading.boundBy(placer));
        return readings;
    }

    private static Map<String, List<Edge>> edgesOf(Map<String, Reading> readings) {
        var edges = new LinkedHashMap<String, List<Edge>>();
        readings.forEach((name, reading) -> edges.put(name, reading.edges));
        return edges;
    }

    private static List<StoreId> checksOf(Map<String, Reading> readings) {
        return readings.values().stream()
                .flatMap(reading -> reading.checks.stream())
                .distinct()
                .toList();
    }

    /** The live views that go, or get another text or form. */
    private Set<String> edited() {
        var names = new HashSet<>(live.views().keySet());
        views.stream()
                .filter(view -> !isEdited(view)
                        && (settled.contains(view.name())
                                || live.views().get(view.name()).hasFormOf(view)))
                .map(NormalView::name)
                .forEach(names::remove);
        return names;
    }

    private int takeNumber() {
        return nextNumber++;
    }

    /** Groups that only a layout asked for are no reason to write a view over them. */
    static Set<Identity> storedIn(GraphVersion live) {
        Map<StoreId, Store> stores = live.dataflow().storesById();
        return live.labels().stream()
                .filter(label -> label.grouped().isPresent() || !(stores.get(label.store()) instanceof Store.Groups))
                .flatMap(label -> Stream.of(label.id(), label.id().outlineAlone()))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private List<NormalView> normalize(Graph graph, GraphNormalizer normalizer, LiveRankings rankings) {
        Set<Identity> stored = storedIn(live);
        var sharing = new SharedGroups(stored::contains);
        List<NormalView> normal =
                normalizer.normalize(base.tables(), graph.views(), sharing, rankings, precautions.asWritten());
        Set<String> changed = withOtherRows(normal);
        return stored.removeAll(sharing.onlyNarrowed(
                        view -> changed.contains(view) || !live.views().containsKey(view)))
                ? normalizer.normalize(
                        base.tables(),
                        graph.views(),
                        new SharedGroups(stored::contains),
                        rankings,
                        precautions.asWritten())
                : normal;
    }

    private boolean isEdited(NormalView view) {
        ViewDigest before = live.views().get(view.name());
        return before == null || !before.text().equals(view.textId());
    }

    private Set<String> withDescendants(Predicate<NormalView> isChosen) {
        var names = new HashSet<String>();
        for (NormalView view : views) {
            if (isChosen.test(view) || view.inputs().stream().anyMatch(names::contains)) {
                names.add(view.name());
            }
        }
        return names;
    }

    private Set<String> withOtherRows(List<NormalView> normal) {
        var names = new HashSet<String>();
        for (NormalView view : normal) {
            ViewDigest before = live.views().get(view.name());
            if (before != null && !before.rows().equals(view.rowsId())) {
                names.add(view.name());
            }
        }
        return names;
    }

    private Map<String, ViewChange> changes() {
        var changes = new HashMap<String, ViewChange>();
        for (NormalView view : views) {
            ViewDigest before = live.views().get(view.name());
            if (before != null && !before.columns().equals(view.columnsId())) {
                changes.put(view.name(), ViewChange.COLUMNS);
            }
        }
        withOtherRows(views).forEach(view -> changes.put(view, ViewChange.ROWS));
        return changes;
    }

    /** Refreshed views come last, so that state which they share with other views is not taken for theirs. */
    private Map<String, Reading> design(Blueprint blueprint, LiveState state, Reach reach, Set<String> reached) {
        var readings = new LinkedHashMap<String, Reading>();
        base.tables()
                .forEach((name, table) -> readings.put(
                        name,
                        new Reading(
                                table.definition().fields(),
                                blueprint.read(name, GraphNormalizer.blockOf(table)),
                                false,
                                List.of())));
        for (NormalView view : views.stream()
                .sorted(Comparator.comparing(each -> refreshed.contains(each.name())))
                .toList()) {
            var checks = new LinkedHashSet<StoreId>();
            view.inputs().forEach(input -> checks.addAll(readings.get(input).checks));
            boolean isAsLive = settled.contains(view.name()) || !reached.contains(view.name());
            List<Edge> edges;
            if (settled.contains(view.name())) {
                edges = state.edgesOf(view.name());
                checks.addAll(live.catalog().relations().get(view.name()).checks());
            } else if (!reached.contains(view.name())) {
                edges = state.edgesOf(view.name());
                checks.addAll(reach.checksOf(view));
            } else {
                edges = blueprint.read(view.name(), view.block());
                for (NormalView.Hazard hazard : view.hazards()) {
                    checks.add(blueprint.watch(view.name(), hazard));
                }
            }
            readings.put(view.name(), new Reading(view.definition().fields(), edges, isAsLive, List.copyOf(checks)));
        }
        return readings;
    }

    private GraphVersion version(
            List<SourceFile> sources,
            Map<String, Reading> readings,
            Function<String, List<Flow>> flows,
            Dataflow dataflow,
            List<Label> labels,
            long retainedMillis) {
        var relations = new LinkedHashMap<String, Catalog.Readable>();
        var indexes = new HashMap<String, IndexDefinition>();
        views.forEach(view -> view.definition().index().ifPresent(index -> indexes.put(view.name(), index)));
        readings.forEach((name, reading) -> relations.put(
                name,
                new Catalog.Readable(
                        reading.fields, flows.apply(name), reading.checks, Optional.ofNullable(indexes.get(name)))));
        var digests = new LinkedHashMap<String, ViewDigest>();
        views.forEach(view -> digests.put(
                view.name(),
                settled.contains(view.name()) ? live.views().get(view.name()).rewordedAs(view) : ViewDigest.of(view)));
        return new GraphVersion(
                live.number() + 1,
                List.copyOf(sources),
                new Catalog(base.tables(), relations),
                dataflow,
                labels,
                digests,
                retainedMillis);
    }
}
