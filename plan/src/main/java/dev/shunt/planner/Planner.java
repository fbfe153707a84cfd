package dev.shunt.planner;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Grants;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.clock.ClockedGraph;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.PlanningLimit;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.normalize.GraphNormalizer;
import dev.shunt.planner.normalize.NormalView;
import dev.shunt.planner.normalize.SharedGroups;
import dev.shunt.planner.reuse.LiveRankings;
import dev.shunt.planner.reuse.LiveState;
import dev.shunt.planner.tables.RefitPlanning;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.parse.Comments;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Plans changes to the graph. A plan depends only on the arguments, but for the time at which a new clock or horizon starts. Safe from any thread. */
public final class Planner {
    private final GraphReader reader;
    private final GraphNormalizer normalizer;
    private final Precautions precautions;
    private final Set<Identity> storedAnew;
    private final Supplier<Optional<Instant>> time;

    /** What {@link #prepareFor} has made. A plan takes it, as it is for one thread at a time, and gives it back. */
    private final AtomicReference<Prepared> prepared;

    /** @param bare the version without its outputs */
    private record Prepared(GraphVersion version, GraphVersion bare, LiveState state) {}

    /** For a cluster whose nodes all run this release. */
    public Planner() {
        this(
                new GraphReader(),
                new GraphNormalizer(),
                Precautions.NONE,
                Set.of(),
                Optional::empty,
                new AtomicReference<>());
    }

    /** @param featureLevel the cluster's, which may rise. Where a newer kind of store would only be faster, a plan does without it */
    public Planner(IntSupplier featureLevel) {
        this(featureLevel, Optional::empty);
    }

    /** @param time the cluster's, if its clocks confirm it. Without it, a view of the last days gets no first horizon, and stores all rows */
    public Planner(IntSupplier featureLevel, Supplier<Optional<Instant>> time) {
        this(
                new GraphReader(),
                new GraphNormalizer(featureLevel),
                Precautions.NONE,
                Set.of(),
                time,
                new AtomicReference<>());
    }

    private Planner(
            GraphReader reader,
            GraphNormalizer normalizer,
            Precautions precautions,
            Set<Identity> storedAnew,
            Supplier<Optional<Instant>> time,
            AtomicReference<Prepared> prepared) {
        this.prepared = prepared;
        this.time = time;
        this.storedAnew = storedAnew;
        this.reader = reader;
        this.normalizer = normalizer;
        this.precautions = precautions;
    }

    /** A planner that takes these precautions, and shares what this one remembers of the last graph. */
    public Planner taking(Precautions others) {
        return new Planner(reader, normalizer, others, storedAnew, time, prepared);
    }

    /** One that builds the stores of these contents from nothing, whatever is live, and whichever precautions it takes. */
    public Planner storingAnew(Set<Identity> stores) {
        return new Planner(reader, normalizer, precautions, stores, time, prepared);
    }

    int featureLevel() {
        return normalizer.featureLevel();
    }

    /** Does ahead of time what the next plan from this version would begin with. It changes no plan. */
    public void prepareFor(GraphVersion live) {
        // So that there need not be room for two.
        prepared.set(null);
        var graph = new ClockedGraph(read(live.sources()), live.sources(), live.catalog(), Instant.now());
        Set<Identity> stored = Planning.storedIn(live);
        normalizer.normalize(
                live.catalog().tables(),
                graph.graph().views(),
                new SharedGroups(stored::contains),
                new LiveRankings(live.dataflow(), live.labels()),
                Set.of());
        GraphVersion bare = live.withoutOutputs();
        prepared.set(new Prepared(live, bare, stateOf(bare).prepared()));
        FootprintFinder.withoutRetained(live);
    }

    private static LiveState stateOf(GraphVersion version) {
        return new LiveState(version.catalog(), version.dataflow(), version.labels());
    }

    /** The definitions in some files. For the files that were last planned, nothing is parsed again. */
    public Graph read(List<SourceFile> sources) {
        return reader.read(sources);
    }

    /** The same for files that are not the next to be planned. Only what differs from the last is parsed and bound. */
    public Graph readAside(List<SourceFile> sources) {
        return reader.copy().read(sources);
    }

    /**
     * Plans the way from the live version to the desired sources.
     *
     * @throws dev.shunt.value.SqlException if the sources are not a valid graph
     * @throws Refusal if the change would lose data or cannot be made safely
     */
    @SuppressWarnings("ReferenceEquality") // Comparing versions would cost much of what is saved.
    public Plan plan(GraphVersion live, List<SourceFile> desired, PlanOptions options, int firstFreeNumber) {
        Plan plan;
        if (prepared.getAndSet(null) instanceof Prepared ahead && ahead.version == live) {
            plan = plan(ahead.bare, ahead::state, live.sources(), desired, options, firstFreeNumber);
            prepared.compareAndSet(null, ahead);
        } else {
            plan = plan(live.withoutOutputs(), live.sources(), desired, options, firstFreeNumber);
        }
        return withOutputs(live, plan, OutputPlanning.distrusted(live, plan, options));
    }

    /** Completes a plan that was made without outputs. The {@code stale} ones have missed writes, and are to catch up. */
    Plan withOutputs(GraphVersion live, Plan plan, Set<StoreId> stale) {
        return plan.tables().isEmpty() && stale.isEmpty()
                ? new Plan(List.of(), live.dataflow(), live, plan.nextFreeNumber(), Map.of())
                : new OutputPlanning(live, stale)
                        .addTo(
                                plan,
                                read(
                                        plan.tables().isEmpty()
                                                ? live.sources()
                                                : plan.next().sources()));
    }

    /**
     * Plans all views of some sources anew, over their tables as those are stored.
     *
     * @param number that of the version which the plan leads to
     */
    public Plan planOver(
            Map<String, Catalog.Writable> tables, List<SourceFile> sources, long number, int firstFreeNumber) {
        List<Store> stores =
                tables.values().stream().<Store>map(Catalog.Writable::store).toList();
        var bare = new GraphVersion(
                number - 1, sources, new Catalog(tables, Map.of()), new Dataflow(stores), List.of(), Map.of(), 0);
        var options = new PlanOptions(false, false, false, Optional.empty());
        Graph bound = PlanningLimit.bind(meter -> reader.read(sources, meter));
        Plan plan = withoutStoredClock(
                bound,
                new ClockedGraph(bound, sources, bare.catalog(), Instant.now()).restatingAges(featureLevel()),
                graph -> new Planning(
                                bare,
                                sources,
                                graph,
                                normalizer,
                                _ -> List.of(),
                                options,
                                precautions,
                                storedAnew,
                                Optional.empty(),
                                firstFreeNumber)
                        .plan(sources, stateOf(bare)));
        return new OutputPlanning(bare, Set.of()).addTo(GrantPlanning.addTo(plan, Grants.NONE, bound), bound);
    }

    /** Plans no outputs. It is also for a version that is only a part of what {@code written} defines, and so has no sources of its own. */
    Plan plan(
            GraphVersion live,
            List<SourceFile> written,
            List<SourceFile> desired,
            PlanOptions options,
            int firstFreeNumber) {
        return plan(live, () -> stateOf(live), written, desired, options, firstFreeNumber);
    }

    private Plan plan(
            GraphVersion live,
            Supplier<LiveState> liveState,
            List<SourceFile> written,
            List<SourceFile> desired,
            PlanOptions options,
            int firstFreeNumber) {
        boolean sameText = desired.equals(live.sources());
        // A full refresh of the same text brings up to date what another version of the planner has planned.
        if (!sameText || options.fullRefresh() || options.movesHorizons().isPresent()) {
            Graph bound = PlanningLimit.bind(meter -> reader.read(desired, meter));
            var graph = new ClockedGraph(bound, desired, live.catalog(), Instant.now()).restatingAges(featureLevel());
            time.get()
                    .filter(_ -> featureLevel() >= ClockedGraph.HORIZON_LEVEL)
                    .ifPresent(now -> graph.at(now, options.movesHorizons().isPresent()));
            LiveState state = liveState.get();
            Function<Optional<Set<String>>, Plan> planning = stopping -> GrantPlanning.addTo(
                    withoutStoredClock(
                            bound,
                            graph,
                            planned -> new Planning(
                                            live,
                                            written,
                                            planned,
                                            normalizer,
                                            sharing -> sameText && options.fullRefresh()
                                                    ? List.of()
                                                    : formsOf(live, sharing),
                                            options,
                                            precautions,
                                            storedAnew,
                                            stopping,
                                            firstFreeNumber)
                                    .plan(desired, state)),
                    live.catalog().grants(),
                    bound);
            Plan plan = planning.apply(Optional.empty());
            if (!RefitPlanning.checksOf(plan).isEmpty()) {
                // A row that does not fit is common, and would leave stopped views to be built again.
                return PlanValidator.validated(live, plan, firstFreeNumber);
            }
            if (!plan.tables().isEmpty()) {
                return PlanValidator.validated(
                        live,
                        RebuildPlanning.instead(
                                        live,
                                        view -> !plan.work().isEmpty() && options.letsGoStale(view),
                                        stopping -> planning.apply(Optional.of(stopping)))
                                .orElse(plan),
                        firstFreeNumber);
            }
            if (!live.unreadableTables().isEmpty()) {
                return PlanValidator.validated(
                        live,
                        altering(live.unreadableTables(), "an upgrade had left it unreadable", plan),
                        firstFreeNumber);
            }
            // Views that are added later go by the zone, so it needs a version of its own if nothing else changes.
            if (!zoneIn(written).equals(zoneIn(desired))) {
                return PlanValidator.validated(
                        live,
                        altering(List.of(Definition.TimeZone.NAME), "no table or view depends on it yet", plan),
                        firstFreeNumber);
            }
            // So do comments, which the catalog takes from the live text.
            List<String> comments = Comments.in(written).differingFrom(Comments.in(desired));
            if (!comments.isEmpty()) {
                return PlanValidator.validated(
                        live, altering(comments, "only the catalog shows it", plan), firstFreeNumber);
            }
        }
        return new Plan(List.of(), live.dataflow(), live, firstFreeNumber, Map.of());
    }

    private static Optional<String> zoneIn(List<SourceFile> sources) {
        return new GraphText(sources).sqlOf(Definition.TimeZone.NAME);
    }

    /** Names the changes of a plan that touches no state. */
    private static Plan altering(List<String> names, String reason, Plan plan) {
        List<TableChange> changes = names.stream()
                .map(name ->
                        new TableChange(name, TableChange.Action.ALTER, ChangeClass.METADATA, reason, "", List.of()))
                .toList();
        return new Plan(changes, plan.transition(), plan.next(), plan.nextFreeNumber(), plan.work());
    }

    /** Seldom needed, and so not remembered. */
    private List<NormalView> formsOf(GraphVersion live, SharedGroups sharing) {
        try {
            Graph graph = new GraphReader().read(live.sources());
            // The planner of that time may have seen no need for the clock.
            return graph.tables().stream()
                            .allMatch(table -> live.catalog().tables().containsKey(table.name()))
                    ? new GraphNormalizer(normalizer::featureLevel)
                            .normalize(
                                    live.catalog().tables(),
                                    graph.views(),
                                    sharing,
                                    new LiveRankings(live.dataflow(), live.labels()),
                                    Set.of())
                    : List.of();
        } catch (SqlException noLongerValid) {
            return List.of();
        }
    }

    private static Plan withoutStoredClock(Graph written, ClockedGraph graph, Function<Graph, Plan> planning) {
        while (true) {
            Plan plan = TermLogic.rememberingProofs(() -> planning.apply(graph.graph()));
            Dataflow next = OutputPlanning.preview(plan, written);
            SortedSet<String> readers = graph.storedReaders(next);
            if (readers.isEmpty()) {
                if (graph.restoreOrders()) {
                    continue;
                }
                return plan;
            }

            var stores = Downstream.of(ClockedGraph.storesOfTime(next), List.of(next));
            if (!graph.adapt(
                    readers, Downstream.viewsAndChangelogs(stores, plan.next().catalog(), next))) {
                throw new Refusal("""
The use of now() in %s would rewrite stored rows every second, as what follows from it is grouped, ranked, joined or kept in a changelog, \
there or in a view below. Use current_date, or compare a column with it directly, as in ts > now() - INTERVAL '1 hour'.""".formatted(String.join(", ", readers)));
            }
        }
    }
}
