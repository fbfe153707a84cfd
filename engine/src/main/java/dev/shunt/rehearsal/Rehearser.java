package dev.shunt.rehearsal;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.engine.guard.BackgroundGuard;
import dev.shunt.engine.program.Backfill;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rehearses a plan with as many kinds of rows as it takes to compare its views, up to a number of runs of each kind. */
public final class Rehearser {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearser.class);

    private static final int KEYS = 28;
    /** For graphs whose joins make too much of that many. */
    private static final int FEW_KEYS = 5;

    private static final int MOST_DRAWS = 3;
    private static final int MOST_SEARCHES = 3;
    private static final int MOST_CROWDS = 8;
    private static final int DRAWS_TO_CONFIRM = 20;
    /** The first build of a larger graph is rehearsed as far as this. */
    static final int MOST_VIEWS = 300;

    /** For a single run that does not end, as over a product of many tables. */
    private static final Duration LONGEST_BESIDE_A_BUILD = Duration.ofMinutes(1);

    /** A run with a crowd has far more rows than others. */
    private static final int STEPS_FOR_A_CROWD = 1_000;

    private final GraphVersion live;
    private final Plan plan;
    private final Graph desired;
    private final Planner planner;
    private final List<ViewDefinition> affected;
    private final Excerpt excerpt;
    private final Set<String> compared = ConcurrentHashMap.newKeySet();
    private final Set<String> reachedBySearch = ConcurrentHashMap.newKeySet();

    private volatile Steps steps = Steps.unlimited();

    /** Also those that were found while another run used up the time. */
    private final Queue<RehearsalOutcome.Failed> failures = new ConcurrentLinkedQueue<>();

    /** {@code desired} holds the definitions of the plan's next version. */
    public Rehearser(GraphVersion live, Plan plan, Graph desired) {
        this(live, plan, desired, new Planner());
    }

    /** With the planner that has made the plan, and so has read most of both versions. */
    Rehearser(GraphVersion live, Plan plan, Planner planner) {
        this(live, plan, planner.read(plan.next().sources()), planner);
    }

    private Rehearser(GraphVersion live, Plan plan, Graph desired, Planner planner) {
        this.planner = planner;
        this.live = live;
        this.plan = plan;
        this.desired = desired;
        this.affected = Excerpt.affected(live, plan.next(), desired);
        this.excerpt =
                Excerpt.of(live, plan, affected.stream().limit(MOST_VIEWS).toList());
    }

    /**
     * The views that the plan could alter, and that no run on drawn rows has compared while they had rows. The edited come first.
     * They are left to a {@link SpotCheck} even if they were {@link #sought}.
     */
    public List<String> unreached() {
        return affected.stream()
                .map(ViewDefinition::name)
                .filter(view -> !compared.contains(view))
                .toList();
    }

    /** Those that a search for rows has then reached. Such rows are few, and miss mistakes that only rare values show. */
    public List<String> sought() {
        return unreached().stream().filter(reachedBySearch::contains).toList();
    }

    /** Makes every run that may reach a view. What has not been compared when the time is up counts as passed. */
    public RehearsalOutcome rehearse(Duration limit) {
        return rehearse(Steps.unlimited(), limit, _ -> {});
    }

    /** Makes the first run, only so that its code gets compiled. */
    public void warmUp() {
        rehearse(new Steps(0, CompletableFuture.completedFuture(null)), Duration.ofSeconds(5), _ -> {});
    }

    /**
     * The first run is always made.
     *
     * @param limit for a run that does not end. It is not up before the plan's state has been built
     * @param drawn is told the views that stay {@link #unreached}, if no run on drawn rows fails. The search goes on after that
     */
    RehearsalOutcome rehearse(Steps allowed, Duration limit, Consumer<List<String>> drawn) {
        steps = allowed;
        return within(
                limit,
                () -> findHeldLiveStore()
                        .or(() -> run(ValueMix.AWKWARD, 0))
                        .or(this::runWithEasyHashes)
                        .or(() -> sideBySide(
                                MOST_DRAWS - 1, () -> !hasComparedMost(), draw -> run(ValueMix.PLAIN, draw + 1)))
                        .or(this::runWithCrowds)
                        .or(() -> {
                            drawn.accept(unreached());
                            return runWithSoughtRows();
                        }));
    }

    /** No comparison after the swap could show this. */
    private Optional<RehearsalOutcome.Failed> findHeldLiveStore() {
        return Backfill.liveStoresHeld(live.dataflow(), plan.transition()).stream()
                .findFirst()
                .map(store -> new RehearsalOutcome.Failed(
                        plan.work().keySet().stream().sorted().findFirst().orElseThrow(),
                        "the live store %d would take no writes until the swap".formatted(store.number()),
                        ""));
    }

    /** Rows that suit one view may empty another, so each round looks for those that are left. */
    private Optional<RehearsalOutcome.Failed> runWithSoughtRows() {
        if (hasComparedAll() || !steps.areLeft()) {
            return Optional.empty();
        }
        var search = new RowSearch(new BothVersions(live, plan.next(), desired, planner), steps);
        for (int round = 0; round < MOST_SEARCHES && !hasComparedAll() && steps.areLeft(); round++) {
            Excerpt rest = uncompared();
            var tests = testsIn(rest, plan.next());
            var rows = randomRows(ValueMix.PLAIN, KEYS, tests, round);
            var rowsForCopies = randomRows(ValueMix.PLAIN, KEYS, tests, round);
            int known = reachedBySearch.size();
            Optional<RehearsalOutcome.Failed> failed = search.rowsFor(rest.views(), rows)
                    .flatMap(found -> {
                        var trials = new ArrayList<>(List.of(new Trial(found, rows)));
                        search.withCopies(found, rowsForCopies)
                                .ifPresent(more -> trials.add(new Trial(more, rowsForCopies)));
                        return run(rest, trials, search);
                    });
            if (failed.isPresent() || reachedBySearch.size() == known) {
                return failed;
            }
        }
        return Optional.empty();
    }

    /** @param equal gets the views that its run has compared */
    private record Trial(DrawnGraph found, RandomRows rows, Set<String> equal) {
        Trial(DrawnGraph found, RandomRows rows) {
            this(found, rows, new HashSet<>());
        }
    }

    private Optional<RehearsalOutcome.Failed> run(Excerpt part, List<Trial> trials, RowSearch search) {
        Optional<RehearsalOutcome.Failed> failed =
                inLanes(trials.size(), () -> true, number -> run(part, trials.get(number)));
        for (Trial trial : trials) {
            try {
                for (String view : trial.equal) {
                    if (!compared.contains(view) && search.isTelling(view, trial.found)) {
                        reachedBySearch.add(view);
                    }
                }
            } catch (BackgroundGuard.Overrun failure) {
                LOG.debug("could not evaluate the rows that were found", failure);
            }
        }
        return failed;
    }

    private Optional<RehearsalOutcome.Failed> run(Excerpt part, Trial trial) {
        try {
            steps.take(part.width());
            return new RehearsalRun(live, plan.next(), part, trial.rows, trial.equal).runOn(trial.found);
        } catch (CompletionException | BackgroundGuard.Overrun failure) {
            LOG.debug("could not rehearse with the rows that were found", failure);
            trial.equal.clear();
            return Optional.empty();
        }
    }

    private Map<TestedValues.StoredColumn, TestedValues.Tests> testsIn(Excerpt part, GraphVersion next) {
        return TestedValues.of(part.withoutChecks(), live, next);
    }

    private RandomRows randomRows(
            ValueMix mix, int keys, Map<TestedValues.StoredColumn, TestedValues.Tests> tests, int seed) {
        return new RandomRows(mix, keys, tests, seed).from(RehearsalRun.floorOfTime(live, plan.next()));
    }

    private Excerpt uncompared() {
        return Excerpt.of(
                live,
                plan,
                excerpt.views().stream()
                        .filter(view -> !compared.contains(view.name()) && !reachedBySearch.contains(view.name()))
                        .toList());
    }

    /** Only for the views that have stayed empty, as so many rows take time. */
    private Optional<RehearsalOutcome.Failed> runWithCrowds() {
        if (hasComparedAll()) {
            return Optional.empty();
        }
        Excerpt rest = uncompared();
        List<Crowd> crowds = Crowd.of(rest, live, plan.next());
        return sideBySide(
                Math.min(MOST_CROWDS, MOST_DRAWS * crowds.size()),
                () -> !hasComparedAll(),
                turn -> run(rest, crowds.get(turn % crowds.size()), turn / crowds.size()));
    }

    private Optional<RehearsalOutcome.Failed> sideBySide(
            int runs, BooleanSupplier wanted, IntFunction<Optional<RehearsalOutcome.Failed>> run) {
        return inLanes(runs, () -> wanted.getAsBoolean() && steps.areLeft(), run);
    }

    private Optional<RehearsalOutcome.Failed> inLanes(
            int runs, BooleanSupplier wanted, IntFunction<Optional<RehearsalOutcome.Failed>> run) {
        return Lanes.OF_THIS_PROCESS.firstFinding(runs, wanted, number -> {
            Optional<RehearsalOutcome.Failed> failed = guarded(() -> run.apply(number));
            failed.ifPresent(failures::add);
            return failed;
        });
    }

    static <T> T guarded(Supplier<T> work) {
        return new BackgroundGuard(Sandbox.MEMORY, () -> false).call(work);
    }

    private Optional<RehearsalOutcome.Failed> run(Excerpt part, Crowd crowd, int seed) {
        steps.take(part.width() + STEPS_FOR_A_CROWD);
        try {
            var rows = randomRows(ValueMix.PLAIN, KEYS, testsIn(part, plan.next()), seed);
            return new RehearsalRun(live, plan.next(), part, rows.with(crowd), compared).run();
        } catch (CompletionException | BackgroundGuard.Overrun failure) {
            LOG.debug("could not rehearse with groups of {} rows", crowd.sizes(), failure);
            return Optional.empty();
        }
    }

    private Optional<RehearsalOutcome.Failed> runWithEasyHashes() {
        if (hasComparedAll()) {
            return Optional.empty();
        }
        for (EasyHash hash : EasyHash.of(excerpt, desired)) {
            GraphVersion next = withHash(hash, plan.next());
            for (int draw = 0;
                    draw < MOST_DRAWS
                            && steps.areLeft()
                            && !(hash.isLookedFor() ? hasComparedAll() : hasComparedMost());
                    draw++) {
                Optional<RehearsalOutcome.Failed> failed = run(next, excerpt.rewrite(hash), ValueMix.PLAIN, draw);
                if (failed.isPresent()) {
                    return failed.map(wrong -> new RehearsalOutcome.Failed(
                            wrong.view(), wrong.problem() + ", with another function for md5", wrong.reproduction()));
                }
            }
        }
        return Optional.empty();
    }

    /** A run takes only the catalog's flows from it. */
    private static GraphVersion withHash(EasyHash hash, GraphVersion version) {
        var relations = new LinkedHashMap<>(version.catalog().relations());
        relations.replaceAll((_, readable) -> new Catalog.Readable(
                readable.fields(),
                readable.flows().stream().map(flow -> flow.rewrite(hash)).toList(),
                readable.checks()));
        return new GraphVersion(
                version.number(),
                version.sources(),
                new Catalog(version.catalog().tables(), relations),
                version.dataflow(),
                version.labels(),
                version.views(),
                version.retainMillis());
    }

    /** With only such values as leave no doubt about the right answer. */
    RehearsalOutcome rehearsePlainly(Duration limit) {
        return within(
                limit,
                () -> IntStream.range(0, DRAWS_TO_CONFIRM)
                        .mapToObj(seed -> run(ValueMix.PLAIN, seed))
                        .flatMap(Optional::stream)
                        .findFirst()
                        .or(this::runWithSoughtRows)
                        .or(this::runWithCrowds));
    }

    private boolean hasComparedAll() {
        return reached() == excerpt.views().size();
    }

    private int reached() {
        return compared.size() + sought().size();
    }

    /** A view that stayed empty has shown nothing, and one whose text is edited has the most to show. */
    private boolean hasComparedMost() {
        return 4 * compared.size() >= 3 * excerpt.views().size()
                && excerpt.views().stream()
                        .filter(view -> live.views().containsKey(view.name()))
                        .allMatch(view -> live.views().get(view.name()).isOf(view) || compared.contains(view.name()));
    }

    private Optional<RehearsalOutcome.Failed> run(ValueMix mix, int seed) {
        return run(plan.next(), excerpt, mix, seed);
    }

    private Optional<RehearsalOutcome.Failed> run(GraphVersion next, Excerpt part, ValueMix mix, int seed) {
        for (int keys : List.of(KEYS, FEW_KEYS)) {
            steps.take(part.width());
            try {
                var rows = randomRows(mix, keys, testsIn(part, next), seed);
                return new RehearsalRun(live, next, part, rows, compared).run();
            } catch (CompletionException | BackgroundGuard.Overrun failure) {
                LOG.debug("could not rehearse with {} rows in each table", keys, failure);
            }
        }
        return Optional.empty();
    }

    private RehearsalOutcome within(Duration limit, Supplier<Optional<RehearsalOutcome.Failed>> rehearsal) {
        if (!excerpt.views().isEmpty()) {
            var ended = new CompletableFuture<Void>();
            var task = new FutureTask<>(() -> guarded(rehearsal)) {
                @Override
                protected void done() {
                    ended.complete(null);
                }
            };
            long start = System.nanoTime();
            Thread.ofPlatform().name("rehearsal").daemon().start(task);
            try {
                CompletableFuture.anyOf(ended, steps.built())
                        .get(LONGEST_BESIDE_A_BUILD.toMillis(), TimeUnit.MILLISECONDS);
                Optional<RehearsalOutcome.Failed> failed =
                        task.get(limit.toNanos() - (System.nanoTime() - start), TimeUnit.NANOSECONDS);
                if (failed.isPresent()) {
                    return failed.get();
                }
            } catch (TimeoutException late) {
                if (!failures.isEmpty()) {
                    return failures.element();
                }
                LOG.info(
                        "the rehearsal was cut short after {} ms",
                        Duration.ofNanos(System.nanoTime() - start).toMillis());
            } catch (ExecutionException failure) {
                LOG.warn("could not rehearse a plan", failure.getCause());
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
            } finally {
                task.cancel(true);
            }
        }
        return new RehearsalOutcome.Passed(excerpt.views().size(), reached());
    }
}
