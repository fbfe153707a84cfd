package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Blocker;
import dev.shunt.change.Budget;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.epoch.TrafficMeter;
import dev.shunt.coordinator.term.Faults;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.CostModel;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.Judge;
import dev.shunt.estimate.Observations;
import dev.shunt.estimate.PatchRisk;
import dev.shunt.estimate.Remedies;
import dev.shunt.estimate.RetainedState;
import dev.shunt.estimate.Scope;
import dev.shunt.estimate.SourceFillCost;
import dev.shunt.estimate.Speed;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.ExpressionTimer;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.estimate.sample.SampleLimit;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Restart;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.SetAsides;
import dev.shunt.loop.Futures;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.planner.Rebuild;
import dev.shunt.planner.Refusal;
import dev.shunt.planner.reuse.Shortcut;
import dev.shunt.rehearsal.FallbackPlanner;
import dev.shunt.rehearsal.Rehearser;
import dev.shunt.rehearsal.RehearsingPlanner.Rehearsed;
import dev.shunt.rehearsal.WrongView;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans a change, rehearses it, estimates it and judges it. A change that touches no row is not estimated. One without a budget gets a
 * glance, or the estimate of its preview. A refusal always rests on a close look at the cluster as it is then.
 */
public final class Admissions {
    private static final Logger LOG = LoggerFactory.getLogger(Admissions.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration PATIENCE_FOR_SAMPLES = Duration.ofSeconds(20);

    /** Long enough for the {@link TrafficMeter} to have forgotten a burst. */
    private static final Duration SECOND_LOOK = Duration.ofSeconds(3);

    private static final double SECONDS_WORTH_A_CLOSE_LOOK = 15;
    private static final double WIDE_MARGIN = 2;
    private static final double SECONDS_WORTH_A_SECOND_PLAN = 1;
    private static final Duration PREVIEW_HOLDS_FOR = Duration.ofSeconds(30);

    /** So that the command which made the version has ended. */
    private static final Duration PAUSE_BEFORE_PREPARING = Duration.ofMillis(200);

    /** So that a new coordinator has first recovered. */
    private static final Duration PAUSE_BEFORE_WARMING_UP = Duration.ofSeconds(3);

    private final LeaderTerm term;
    private final Surveyor surveyor;
    private final SourceFills fills;
    private final Planner planner;
    private final RequestPlanner requests;
    private final LateRehearsals rehearsals;
    private final Consumer<Dataflow> announce;
    private final Executor background;
    private final WarmUp warmUp;
    private long preparedFor;
    private volatile Optional<Preview> lastPreview = Optional.empty();

    /** All that a plan depends on. Whatever alters the live version also alters one of the numbers. */
    private record Question(long version, long lastMigration, int firstFreeNumber, PlanRequest request) {
        static Question of(Journal journal, PlanRequest request) {
            return new Question(journal.live().number(), journal.lastMigration(), journal.firstFreeNumber(), request);
        }
    }

    private record Preview(Question question, Duration at, Admission.Admitted answer) {}

    private enum Look {
        GLANCE,
        CLOSE
    }

    /** @param compared further stores to sample, as an objection to the new state's upkeep is checked against what that replaces */
    private record Candidate(
            Plan plan,
            Scope scope,
            Budget budget,
            Speed speed,
            KeyCounter keys,
            List<StoreId> compared,
            SourceFillCost fills) {
        Candidate comparing() {
            return new Candidate(plan, scope, budget, speed, keys, scope.sampledToCompare(), fills);
        }

        /** Each plan for one change has the same fills, but for a rebuild, which has none. */
        Candidate with(SourceFillCost cost) {
            return new Candidate(plan, scope, budget, speed, keys, compared, cost);
        }
    }

    /**
     * @param forecast without what sources do, though the objections and remedies count that
     * @param hasWideMargin whether a closer look would hardly find an objection
     */
    private record Ruling(
            Forecast forecast,
            List<Judge.Objection> objections,
            List<String> remedies,
            double secondsLostToPatches,
            List<KeyScan> scansWanted,
            boolean hasWideMargin,
            long freeDiskBytes) {
        Ruling whateverTheTraffic() {
            return new Ruling(
                    forecast,
                    objections.stream()
                            .filter(objection -> !objection.dueToTraffic())
                            .toList(),
                    remedies,
                    secondsLostToPatches,
                    scansWanted,
                    hasWideMargin,
                    freeDiskBytes);
        }

        /** Whatever gets the second copy admitted is a remedy, as that is taken if only it fits. */
        Ruling fallingBackOn(Ruling copying, SourceFillCost fills, Budget budget) {
            Forecast worst = PatchRisk.covering(forecast, copying.forecast);
            return new Ruling(
                    worst,
                    Judge.objections(fills.addedTo(worst, budget), budget, freeDiskBytes).stream()
                            .map(
                                    objection -> objection.dueToTraffic()
                                            ? objection
                                            : objection.noting(
                                                    "That allows for building its views anew, should a patch be too much for a node."))
                            .toList(),
                    copying.remedies,
                    secondsLostToPatches,
                    scansWanted,
                    hasWideMargin,
                    freeDiskBytes);
        }

        /** For a change that has been admitted: only a disk that does fill ends it. Room that is not there is not reserved. */
        Ruling whateverTheEstimate() {
            Forecast kept = whateverTheTraffic().objections.isEmpty() ? forecast : forecast.reservingNothing();
            return new Ruling(
                    kept, List.of(), List.of(), secondsLostToPatches, scansWanted, hasWideMargin, freeDiskBytes);
        }
    }

    public Admissions(
            LeaderTerm term,
            Surveyor surveyor,
            Planner planner,
            LateRehearsals rehearsals,
            Consumer<Dataflow> announce,
            Executor background) {
        this.announce = announce;
        this.rehearsals = rehearsals;
        this.term = term;
        this.surveyor = surveyor;
        fills = new SourceFills(term);
        this.planner = planner;
        requests = new RequestPlanner(this::plan);
        this.background = background;
        warmUp = new WarmUp(term, planner, this::glance);
    }

    /** Has a version that has just gone live, or that a new coordinator finds, parsed before anybody edits it. */
    public void review() {
        GraphVersion live = term.state().journal().live();
        if (live.number() != preparedFor) {
            preparedFor = live.number();
            term.loop().schedule(PAUSE_BEFORE_PREPARING, () -> {
                if (preparedFor == live.number() && !term.hasEnded()) {
                    background.execute(() -> prepareFor(live));
                    term.loop().schedule(PAUSE_BEFORE_WARMING_UP, () -> {
                        if (preparedFor == live.number() && !term.hasEnded()) {
                            warmUp.beginIfDue(term.state().journal());
                        }
                    });
                }
            });
        }
    }

    private void prepareFor(GraphVersion live) {
        try {
            requests.prepareFor(live);
            planner.prepareFor(live);
        } catch (RuntimeException failure) {
            LOG.debug("could not prepare for the next plan", failure);
        }
    }

    CompletableFuture<Admission> preview(Journal journal, PlanRequest request) {
        return judge(journal, request, Look.CLOSE, _ -> List.of()).thenApply(admission -> {
            if (admission instanceof Admission.Admitted admitted
                    && journal.running().isEmpty()) {
                lastPreview = Optional.of(
                        new Preview(Question.of(journal, request), term.loop().now(), admitted));
            }
            return admission;
        });
    }

    /** {@code migration} is the number that it has in the queue, or would get. */
    CompletableFuture<Admission> admit(Journal journal, long migration, PlanRequest request) {
        return admitAlone(journal, migration, request)
                .thenApplyAsync(
                        admission -> admission instanceof Admission.Admitted admitted
                                ? afterCopies(admitted, journal, migration, request)
                                : admission,
                        term.loop());
    }

    SourceCopies copiesFor(PlannedChange planned, Journal journal, PlanRequest request) {
        return beginsAgain(journal, request)
                ? SourceCopies.NONE
                : SourceCopies.of(planned, request, journal.live(), term.sources());
    }

    /** It has been judged first, so that no table is added for a change that would be refused even without their rows. */
    private Admission afterCopies(Admission.Admitted alone, Journal journal, long migration, PlanRequest request) {
        SourceCopies copies = copiesFor(alone.planned(), journal, request);
        if (copies.refusal().isPresent()) {
            return refused(Problem.Kind.REFUSED, copies.refusal().get());
        }
        return copies.blockers().isEmpty()
                ? besideOthers(alone, journal, migration, request)
                : new Admission.MustWait(alone.planned(), copies.blockers());
    }

    private Admission besideOthers(Admission.Admitted alone, Journal journal, long migration, PlanRequest request) {
        if (!alone.planned().claim().builds()) {
            return alone;
        }
        var crowding = new Crowding(
                journal.filling(),
                alone.forecast(),
                budgetOf(request),
                surveyor.freeDiskBytes(),
                term.loop().wallMillis());
        PlannedChange planned = alone.planned()
                .waitingFor(
                        isOwed(journal, request, alone.planned())
                                ? crowding.migrationsInTheWayWhateverTheTraffic()
                                : crowding.migrationsInTheWay());
        List<Blocker> blockers = blockersOf(planned, migration, journal, request);
        return blockers.isEmpty() ? alone : new Admission.MustWait(planned, blockers);
    }

    private List<Blocker> blockersOf(PlannedChange planned, long migration, Journal journal, PlanRequest request) {
        return Stream.concat(
                        Admission.blockersOf(planned, migration, journal).stream(),
                        term.ledger().loadInTheWayOf(planned.claim(), request).stream())
                .toList();
    }

    private CompletableFuture<Admission> admitAlone(Journal journal, long migration, PlanRequest request) {
        Function<PlannedChange, List<Blocker>> blockers = planned -> blockersOf(planned, migration, journal, request);
        Optional<Preview> previewed = lastPreview;
        lastPreview = Optional.empty();
        if (!budgetOf(request).isUnlimited()) {
            return judge(journal, request, Look.CLOSE, blockers);
        }
        return previewed
                .filter(preview -> term.loop().since(preview.at).compareTo(PREVIEW_HOLDS_FOR) < 0
                        && preview.question.equals(Question.of(journal, request))
                        && blockers.apply(preview.answer.planned()).isEmpty()
                        && Judge.objections(preview.answer.forecast(), Budget.UNLIMITED, surveyor.freeDiskBytes())
                                .isEmpty())
                .map(preview -> CompletableFuture.<Admission>completedFuture(preview.answer))
                .orElseGet(() -> judge(journal, request, Look.GLANCE, blockers));
    }

    /** What the same change would take as a full refresh, for comparison. Empty if that cannot be planned. */
    CompletableFuture<Optional<Double>> secondsToRecompute(Journal journal, List<SourceFile> sources) {
        var options = new PlanOptions(true, false, true, Optional.empty());
        return CompletableFuture.supplyAsync(() -> plan(journal, sources, options), background)
                .thenCompose(plan -> Migration.needsFilling(plan)
                        ? glance(journal, plan)
                                .thenApply(ruling ->
                                        Optional.of(ruling.forecast.estimate().seconds()))
                        : CompletableFuture.completedFuture(Optional.<Double>empty()))
                .exceptionally(failure -> {
                    LOG.debug("could not estimate a full refresh", failure);
                    return Optional.empty();
                });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is composed, not dropped.
    private CompletableFuture<Admission> judge(
            Journal journal, PlanRequest request, Look look, Function<PlannedChange, List<Blocker>> blockers) {
        warmUp.stop();
        long nowMillis = term.loop().wallMillis();
        KeyCounter keys = surveyor.newCounter();
        return CompletableFuture.supplyAsync(() -> plan(journal, request, look, keys, blockers, nowMillis), background)
                .thenCompose(admission -> admission)
                .whenComplete((_, failure) -> {
                    if (failure == null || !Faults.mayPass(Futures.cause(failure))) {
                        keys.forget();
                    }
                })
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof SqlException unbounded
                                && unbounded.state() == SqlState.LIMIT_EXCEEDED
                        ? CompletableFuture.completedFuture(refused(Problem.Kind.REFUSED, unbounded.getMessage()))
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Admission> plan(
            Journal journal,
            PlanRequest request,
            Look look,
            KeyCounter keys,
            Function<PlannedChange, List<Blocker>> blockers,
            long nowMillis) {
        PlannedChange planned;
        try {
            planned = new DeclarationPlanning(term).addTo(requests.plan(journal, request, nowMillis), journal, request);
            LOG.debug("planned in {} ms", term.loop().wallMillis() - nowMillis);
        } catch (SqlException badInput) {
            return CompletableFuture.completedFuture(refused(Problem.Kind.BAD_INPUT, badInput.getMessage()));
        } catch (Refusal refusal) {
            return CompletableFuture.completedFuture(refused(Problem.Kind.REFUSED, refusal.getMessage()));
        }
        if (look == Look.GLANCE
                && mayBeginUnrehearsed(journal, request, planned)
                && blockers.apply(planned).isEmpty()) {
            rehearsals.startAhead(journal.live(), planned.plan());
            if (journal.running().isEmpty()) {
                term.loop().execute(() -> announce.accept(planned.plan().transition()));
            }
            return estimate(journal, request, look, keys, blockers, planned.awaitingRehearsal());
        }
        // The survey for the estimate goes on during the rehearsal.
        CompletableFuture<Admission> estimated = estimate(journal, request, look, keys, blockers, planned);
        if (!blockers.apply(planned).isEmpty()) {
            return estimated;
        }
        try {
            Rehearsed rehearsed = rehearse(
                    planned.plan(),
                    journal,
                    request,
                    restartOf(journal, request).flatMap(Restart::failedRehearsal));
            return rehearsed
                    .safer()
                    .map(safer -> estimate(
                            journal, request, look, keys, blockers, planned.carriedOutBy(safer, journal.live())))
                    .orElse(estimated)
                    .thenApply(admission -> admission.leavingUnrehearsed(rehearsed.unreached()));
        } catch (Refusal refusal) {
            return CompletableFuture.completedFuture(refused(Problem.Kind.REFUSED, refusal.getMessage()));
        }
    }

    /**
     * Whether beginning again would cost only time: it has no budget, and stops no view. A wrong plan may be rolled back before
     * its rehearsal ends, so the change after a rollback is rehearsed first.
     */
    private boolean mayBeginUnrehearsed(Journal journal, PlanRequest request, PlannedChange planned) {
        List<MigrationReport> ended = journal.history().reports();
        return planned.claim().builds()
                && !planned.claim().stopsViews()
                && !planned.edits().isEmpty()
                && !request.options().hold()
                && budgetOf(request).isUnlimited()
                && !beginsAgain(journal, request)
                && term.ledger().setAside().all().isEmpty()
                && (ended.isEmpty() || ended.getLast().phase() != Phase.ROLLED_BACK);
    }

    /** Present if the plan fails its rehearsal. */
    private Optional<Plan> saferThan(Plan plan, Journal journal, PlanRequest request) {
        return rehearse(plan, journal, request, Optional.empty()).safer();
    }

    /** A plan that mends views which are set aside must go ahead whatever they do. */
    private Rehearsed rehearse(Plan plan, Journal journal, PlanRequest request, Optional<WrongView> known) {
        SetAsides setAside = term.ledger().setAside();
        Function<Planner, Plan> planning =
                other -> setAside.plan(other, journal, plan.next().sources(), request.options());
        return setAside.all().isEmpty()
                ? PlanningAllowance.OF_THIS_PROCESS.rehearse(plan, planner, journal.live(), planning, known)
                : new Rehearsed(
                        Optional.empty(),
                        new Rehearser(
                                        journal.live(),
                                        plan,
                                        planner.read(plan.next().sources()))
                                .unreached());
    }

    private CompletableFuture<Admission> estimate(
            Journal journal,
            PlanRequest request,
            Look look,
            KeyCounter keys,
            Function<PlannedChange, List<Blocker>> blockers,
            PlannedChange planned) {
        Plan plan = planned.plan();
        Optional<String> tooNew = term.tooNew(plan);
        if (tooNew.isPresent()) {
            return CompletableFuture.completedFuture(refused(Problem.Kind.REFUSED, tooNew.get()));
        }
        List<Blocker> inTheWay = blockers.apply(planned);
        if (!inTheWay.isEmpty()) {
            return CompletableFuture.completedFuture(new Admission.MustWait(planned, inTheWay));
        }
        Catalog live = journal.live().catalog();
        Budget budget = beginsAgain(journal, request) ? Budget.UNLIMITED : budgetOf(request);
        return fills.costOf(plan, live, budget, surveyor)
                .thenCompose(cost -> estimate(journal, request, look, keys, blockers, planned, cost)
                        .thenApply(admission -> fills.addTo(admission, cost, budget, journal.live())));
    }

    private CompletableFuture<Admission> estimate(
            Journal journal,
            PlanRequest request,
            Look look,
            KeyCounter keys,
            Function<PlannedChange, List<Blocker>> blockers,
            PlannedChange planned,
            SourceFillCost cost) {
        Plan plan = planned.plan();
        if (!Migration.needsFilling(plan)) {
            Forecast forecast = Forecast.of(plan.tables().isEmpty() ? Estimate.OF_NOTHING : Estimate.OF_METADATA);
            Budget budget = beginsAgain(journal, request) ? Budget.UNLIMITED : budgetOf(request);
            List<Judge.Objection> objections = cost.fills().stream()
                    .findFirst()
                    .map(fill -> Judge.objections(
                            cost.addedTo(forecast, budget),
                            budget,
                            fill.observed().freeDiskBytes()))
                    .orElse(List.of());
            return CompletableFuture.completedFuture(
                    objections.isEmpty()
                            ? new Admission.Admitted(planned, forecast)
                            : refused(Problem.Kind.REFUSED, Judge.explain(objections, List.of())));
        }
        Candidate candidate =
                candidate(journal, plan, budgetToJudge(journal, request), keys).with(cost);
        UnaryOperator<Ruling> excuse =
                isOwed(journal, request, planned) ? Ruling::whateverTheTraffic : ruling -> ruling;
        return rule(candidate, look, Duration.ZERO)
                .thenCompose(first -> confirm(candidate, look, excuse.apply(first)))
                .thenApply(
                        restartOf(journal, request)
                                                .filter(restart -> !restart.isForAPromotion())
                                                .isPresent()
                                        || buildsImported(request, planned)
                                ? Ruling::whateverTheEstimate
                                : excuse)
                .thenCompose(ruling -> secondCopy(journal, request, planned, ruling, keys, cost)
                        .thenCompose(cheaper -> cheaper.filter(
                                        copy -> blockers.apply(copy.planned()).isEmpty())
                                .map(CompletableFuture::<Admission>completedFuture)
                                .orElseGet(() -> concludeForTheWorst(journal, request, planned, ruling, keys, cost))));
    }

    /** Views that were kept fresh until one write came, and a change that was admitted, are not refused on a guess of their upkeep. */
    private boolean isOwed(Journal journal, PlanRequest request, PlannedChange planned) {
        boolean mends =
                planned.edits().isEmpty() && !term.ledger().setAside().all().isEmpty();
        return (mends && budgetOf(request).isUnlimited()) || beginsAgain(journal, request);
    }

    /** They were live before the import. */
    private boolean buildsImported(PlanRequest request, PlannedChange planned) {
        return planned.edits().isEmpty()
                && budgetOf(request).isUnlimited()
                && term.ledger().setAside().all().stream().anyMatch(group -> group.cause() == SetAside.Cause.IMPORTED);
    }

    /** One that begins again was admitted under its limits, and only needs its pace. */
    private static Budget budgetToJudge(Journal journal, PlanRequest request) {
        Budget budget = budgetOf(request);
        return beginsAgain(journal, request)
                ? budget.cpuShare().map(Budget.UNLIMITED::withShare).orElse(Budget.UNLIMITED)
                : budget;
    }

    private static boolean beginsAgain(Journal journal, PlanRequest request) {
        return restartOf(journal, request).isPresent();
    }

    private static Optional<Restart> restartOf(Journal journal, PlanRequest request) {
        return journal.queue().entries().stream()
                .filter(entry -> entry.restart().isPresent() && entry.request().equals(request))
                .findFirst()
                .flatMap(QueuedMigration::restart);
    }

    /** A budget must also hold the {@link BulkFallback} of a patch that may need one. If it holds only that, the patch is not tried. */
    private CompletableFuture<Admission> concludeForTheWorst(
            Journal journal,
            PlanRequest request,
            PlannedChange planned,
            Ruling patching,
            KeyCounter keys,
            SourceFillCost cost) {
        Budget budget = budgetOf(request);
        Plan patch = planned.plan();
        Optional<Plan> fallback = Optional.of(patch)
                .filter(_ -> budget.limitsTimeOrSize()
                        && !beginsAgain(journal, request)
                        && patch.rebuild().isEmpty()
                        && PatchRisk.isIn(patch.transition()))
                .flatMap(_ -> withoutPatches(
                        journal,
                        patch,
                        patch.next().sources(),
                        request.options().hold()));
        if (fallback.isEmpty()) {
            return conclude(journal, request, planned, patching, keys);
        }
        Plan bulk =
                fallback.get().withObstacle(Set.of(ChangeClass.GREEN), "its budget has no room to try a patch first");
        return rule(candidate(journal, bulk, budget, keys).with(cost), Look.CLOSE, Duration.ZERO)
                .thenCompose(copying -> {
                    Ruling worst = patching.fallingBackOn(copying, cost, budget);
                    return !worst.objections.isEmpty()
                                    && copying.objections.isEmpty()
                                    && saferThan(bulk, journal, request).isEmpty()
                            ? conclude(journal, request, planned.carriedOutBy(bulk, journal.live()), copying, keys)
                            : conclude(journal, request, planned, worst, keys);
                });
    }

    private CompletableFuture<Admission> conclude(
            Journal journal, PlanRequest request, PlannedChange planned, Ruling ruling, KeyCounter keys) {
        return ruling.objections.isEmpty()
                ? CompletableFuture.completedFuture(new Admission.Admitted(planned, ruling.forecast))
                : rebuildRemedy(journal, request, planned.plan(), keys).thenApply(rebuild -> refused(ruling, rebuild));
    }

    /**
     * Present if the change is quicker without patches, as when a new filter drops nearly all rows. Finding out takes
     * another plan and another survey, so it is tried only where there is time to gain.
     */
    private CompletableFuture<Optional<Admission.Admitted>> secondCopy(
            Journal journal,
            PlanRequest request,
            PlannedChange planned,
            Ruling patching,
            KeyCounter keys,
            SourceFillCost cost) {
        Estimate patches = patching.forecast.estimate();
        if (patching.secondsLostToPatches < SECONDS_WORTH_A_SECOND_PLAN + patches.seconds() / 5) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Planner unpatched = planner.taking(Precautions.avoiding(Shortcut.PATCH, Shortcut.RECOMPUTE));
        List<SourceFile> sources = planned.plan().next().sources();
        Plan plan = FallbackPlanner.plan(
                        unpatched,
                        journal.live(),
                        sources,
                        each -> term.ledger().setAside().plan(each, journal, sources, request.options()))
                .withObstacle(Set.of(ChangeClass.GREEN), "so many rows differ that a patch would take longer");
        return rule(
                        candidate(journal, plan, budgetToJudge(journal, request), keys)
                                .with(cost),
                        Look.CLOSE,
                        Duration.ZERO)
                .thenApply(ruling -> Optional.of(ruling.forecast)
                        .filter(copy -> ruling.objections.isEmpty()
                                && copy.estimate().seconds() < patches.seconds()
                                && (planned.awaitsRehearsal()
                                        || saferThan(plan, journal, request).isEmpty()))
                        .map(copy -> new Admission.Admitted(planned.carriedOutBy(plan, journal.live()), copy)));
    }

    /** The same migration without patches, unless that gains nothing. */
    CompletableFuture<Optional<Migration>> inBulk(Journal journal, RunningMigration running) {
        Migration old = running.migration();
        var request = new PlanRequest(List.of(), optionsInBulk(old.plan(), old.hold()));
        return CompletableFuture.supplyAsync(
                        () -> withoutPatches(
                                        journal,
                                        old.plan(),
                                        journal.versionAfter(running).sources(),
                                        old.hold())
                                .map(plan -> plan.withObstacle(
                                        Set.of(ChangeClass.GREEN), "its patch was too much for a node"))
                                .filter(plan ->
                                        saferThan(plan, journal, request).isEmpty()),
                        background)
                .thenCompose(bulk -> bulk.map(plan -> glance(journal, plan)
                                .thenApply(ruling -> Optional.of(old.carriedOutBy(
                                        PlannedChange.listing(
                                                old.declarationEdits(),
                                                fills.withFills(
                                                        plan, journal.live().catalog())),
                                        PlannedChange.claimOf(plan, journal.live(), old.edits(), old.declarationEdits())
                                                .footprint(),
                                        ruling.whateverTheEstimate().forecast))))
                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
    }

    /** Empty if that has no fewer forks. */
    private Optional<Plan> withoutPatches(Journal journal, Plan patch, List<SourceFile> sources, boolean hold) {
        Planner unpatched = planner.taking(Precautions.avoiding(Shortcut.values()));
        return Optional.of(term.ledger().setAside().plan(unpatched, journal, sources, optionsInBulk(patch, hold)))
                .filter(plan -> plan.transition().forks() < patch.transition().forks());
    }

    private static PlanOptions optionsInBulk(Plan patch, boolean hold) {
        return new PlanOptions(
                false, false, true, Optional.empty(), patch.next().retainMillis(), hold);
    }

    private Plan plan(Journal journal, List<SourceFile> sources, PlanOptions options) {
        SetAsides setAside = term.ledger().setAside();
        return FallbackPlanner.plan(
                planner, journal.live(), sources, each -> setAside.plan(each, journal, sources, options));
    }

    /** Present if letting every view go stale gives another plan, and that one would be admitted. */
    private CompletableFuture<Optional<String>> rebuildRemedy(
            Journal journal, PlanRequest request, Plan refused, KeyCounter keys) {
        Plan plan = request.options().allowRebuild()
                ? refused
                : plan(journal, refused.next().sources(), request.options().allowingRebuild());
        Optional<List<String>> stale = plan.rebuild().map(Rebuild::views);
        if (stale.equals(refused.rebuild().map(Rebuild::views))) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return rule(candidate(journal, plan, budgetOf(request), keys), Look.CLOSE, Duration.ZERO)
                .thenApply(ruling -> stale.filter(_ -> ruling.objections.isEmpty())
                        .map(views ->
                                "--allow-rebuild, which lets these go stale meanwhile: " + String.join(", ", views)));
    }

    private CompletableFuture<Ruling> glance(Journal journal, Plan plan) {
        return rule(candidate(journal, plan, Budget.UNLIMITED, surveyor.newCounter()), Look.GLANCE, Duration.ZERO);
    }

    private Candidate candidate(Journal journal, Plan plan, Budget budget, KeyCounter keys) {
        return new Candidate(
                plan,
                new Scope(journal.live(), plan),
                budget,
                Speed.learntFrom(
                        journal.history().reports(), term.shape(), term.loop().cores()),
                keys,
                List.of(),
                SourceFillCost.NONE);
    }

    private CompletableFuture<Ruling> confirm(Candidate candidate, Look look, Ruling first) {
        if (first.objections.stream().anyMatch(Judge.Objection::dueToTraffic)) {
            return rule(candidate.comparing(), Look.CLOSE, SECOND_LOOK);
        }
        boolean harmless = first.objections.isEmpty()
                && (first.hasWideMargin || first.forecast.estimate().seconds() < SECONDS_WORTH_A_CLOSE_LOOK);
        return harmless || look == Look.CLOSE
                ? CompletableFuture.completedFuture(first)
                : rule(candidate.comparing(), Look.CLOSE, Duration.ZERO);
    }

    /** A budget is judged only on samples of all shards, so it waits out a failover. */
    private CompletableFuture<Ruling> rule(Candidate candidate, Look look, Duration delay) {
        return rule(candidate, look, delay, term.loop().now().plus(delay).plus(PATIENCE_FOR_SAMPLES));
    }

    private CompletableFuture<Ruling> rule(Candidate candidate, Look look, Duration delay, Duration deadline) {
        int shards = term.shape().shardCount();
        Depth depth = look == Look.CLOSE ? candidate.scope.closeLook(shards) : candidate.scope.glance(shards);
        List<StoreId> stores = candidate.scope.sampled();
        Duration start = term.loop().now().plus(delay);
        var due = new CompletableFuture<Void>();
        term.loop().schedule(delay, () -> due.complete(null));
        return due.thenComposeAsync(
                        _ -> {
                            if (term.hasEnded()) {
                                throw LeaderTerm.notCoordinator();
                            }
                            if (start.compareTo(deadline) > 0) {
                                throw new SqlException(
                                        SqlState.CLUSTER_UNAVAILABLE,
                                        "some shards give no samples, so the budget cannot be judged; see the coordinator's log");
                            }
                            return surveyor.survey(look == Look.CLOSE ? sampledClosely(candidate) : stores, depth);
                        },
                        term.loop())
                .thenComposeAsync(
                        survey -> survey.complete() || candidate.budget.isUnlimited()
                                ? ruleOn(survey, candidate, look, deadline)
                                : rule(candidate, look, RETRY_DELAY, deadline),
                        background)
                .whenComplete((_, _) -> LOG.debug(
                        "estimated from {} stores at {} in {} ms",
                        stores.size(),
                        depth,
                        term.loop().since(start).toMillis()));
    }

    private List<StoreId> sampledClosely(Candidate candidate) {
        Observations.Traffic traffic = surveyor.traffic();
        return Stream.of(
                        candidate.scope.sampled(),
                        new RetainedState(candidate.plan.next()).sampled(traffic),
                        candidate.compared)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** A close look counts the keys of the joins that its samples cannot bound, once all nodes are able to. */
    private CompletableFuture<Ruling> ruleOn(
            Surveyor.Survey survey, Candidate candidate, Look look, Duration deadline) {
        Ruling ruling = rule(candidate, look, survey.observations());
        if (ruling.scansWanted.isEmpty() || look == Look.GLANCE || !survey.complete()) {
            return CompletableFuture.completedFuture(ruling);
        }
        return CompletableFuture.completedFuture(ruling.scansWanted)
                .thenComposeAsync(
                        scans -> candidate.keys.count(scans, survey.observations(), candidate.budget), term.loop())
                .thenComposeAsync(
                        counted -> counted.complete() || candidate.budget.isUnlimited()
                                ? ruleOn(counted, candidate, look, deadline)
                                : rule(candidate, look, RETRY_DELAY, deadline),
                        background);
    }

    private Ruling rule(Candidate candidate, Look look, Observations observed) {
        try {
            return SampleLimit.call(() -> forecast(candidate, look, observed));
        } catch (RuntimeException failure) {
            // Expressions are run on made-up rows here. If that fails, it must not bar a change that has no budget.
            if (!candidate.budget.isUnlimited()) {
                throw failure;
            }
            LOG.warn("could not estimate a migration", failure);
            return new Ruling(
                    Forecast.blind(candidate.speed),
                    List.of(),
                    List.of(),
                    0,
                    List.of(),
                    false,
                    observed.freeDiskBytes());
        }
    }

    private Ruling forecast(Candidate candidate, Look look, Observations observed) {
        ExpressionTimer timer = look == Look.GLANCE
                ? ExpressionTimer.forAGlance(term.loop()::processorNanos)
                : new ExpressionTimer(term.loop()::processorNanos);
        var model = new CostModel(
                candidate.plan,
                candidate.scope,
                observed,
                surveyor.onTheseMachines(candidate.speed),
                candidate.budget,
                timer);
        Forecast forecast = model.forecast();
        List<Judge.Objection> objections = Judge.objections(
                candidate.fills.addedTo(forecast, candidate.budget), candidate.budget, observed.freeDiskBytes());
        return new Ruling(
                forecast,
                objections,
                objections.isEmpty() ? List.of() : Remedies.of(model, candidate.fills, candidate.budget),
                model.secondsLostToPatches(),
                model.scansWanted(),
                model.scansWanted().isEmpty()
                        && WIDE_MARGIN * forecast.peakBytes() < observed.freeDiskBytes()
                        && WIDE_MARGIN * forecast.bestDay().upkeepShare() < 1,
                observed.freeDiskBytes());
    }

    static Budget budgetOf(PlanRequest request) {
        return request.options().budget().orElse(Budget.UNLIMITED);
    }

    private static Admission refused(Ruling ruling, Optional<String> rebuild) {
        List<String> remedies =
                Stream.concat(ruling.remedies.stream(), rebuild.stream()).toList();
        return refused(Problem.Kind.REFUSED, Judge.explain(ruling.objections, remedies));
    }

    private static Admission refused(Problem.Kind kind, String message) {
        return new Admission.Refused(new Problem(kind, message));
    }
}
