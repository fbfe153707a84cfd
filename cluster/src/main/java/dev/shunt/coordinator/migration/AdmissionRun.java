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
import dev.shunt.change.Timeline.Kind;
import dev.shunt.coordinator.migration.Estimator.Candidate;
import dev.shunt.coordinator.migration.Estimator.Look;
import dev.shunt.coordinator.term.Faults;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Spans;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Catalog;
import dev.shunt.estimate.AddedFolds;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.Judge;
import dev.shunt.estimate.PatchRisk;
import dev.shunt.estimate.SourceFillCost;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.Restart;
import dev.shunt.loop.Futures;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.planner.Rebuild;
import dev.shunt.planner.Refusal;
import dev.shunt.planner.form.Identity;
import dev.shunt.rehearsal.FallbackPlanner;
import dev.shunt.rehearsal.RehearsingPlanner.Rehearsed;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Plans one request against one journal, rehearses it, estimates it, and chooses the plan that is admitted, if any is. */
final class AdmissionRun {
    private static final double SECONDS_OF_A_SECOND_PLAN = 0.1;
    private static final double SECONDS_TO_PLAN_A_STORE = 0.001;

    private final AdmissionMeans means;
    private final LeaderTerm term;

    private final Estimator estimator;
    private final SourceFills fills;
    private final KeyCounter keys;
    private final Journal journal;
    private final PlanRequest request;
    private final RequestTerms terms;
    private final Budget asked;
    private final Optional<Restart> restart;
    private final Look look;
    private final Function<PlannedChange, List<Blocker>> blockers;
    private final Spans spans;

    /** Once some stacks are to be stored anew, every later plan does so. */
    private volatile Plans plans;

    AdmissionRun(
            AdmissionMeans means,
            Journal journal,
            PlanRequest request,
            Look look,
            Function<PlannedChange, List<Blocker>> blockers,
            Spans spans) {
        this.means = means;
        this.journal = journal;
        this.request = request;
        this.look = look;
        this.blockers = blockers;
        this.spans = spans;
        term = means.term;
        plans = means.plans;
        estimator = means.estimator;
        fills = new SourceFills(term);
        keys = means.surveyor.newCounter();
        terms = RequestTerms.of(request, journal);
        asked = terms.budget();
        restart = terms.restart();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is composed, not dropped.
    CompletableFuture<Admission> judge() {
        long nowMillis = term.loop().wallMillis();
        return CompletableFuture.supplyAsync(() -> plan(nowMillis), means.background)
                .thenCompose(admission -> admission)
                .whenComplete((_, failure) -> {
                    if (failure == null || !Faults.mayPass(Futures.cause(failure))) {
                        keys.forget();
                    }
                })
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof SqlException unbounded
                                && unbounded.state() == SqlState.LIMIT_EXCEEDED
                        ? CompletableFuture.completedFuture(
                                Admission.refused(Problem.Kind.REFUSED, unbounded.getMessage()))
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Admission> plan(long nowMillis) {
        PlannedChange planned;
        try {
            planned = spans.time(
                    Kind.PLANNING,
                    () -> new DeclarationPlanning(term)
                            .addTo(means.requests.plan(journal, request, nowMillis), journal, request));
        } catch (SqlException badInput) {
            return CompletableFuture.completedFuture(Admission.refused(Problem.Kind.BAD_INPUT, badInput.getMessage()));
        } catch (Refusal refusal) {
            return CompletableFuture.completedFuture(Admission.refused(Problem.Kind.REFUSED, refusal.getMessage()));
        }
        Optional<String> tooSoon = new OlderNodes(term).objectionTo(planned, journal.live());
        if (tooSoon.isPresent()) {
            return CompletableFuture.completedFuture(Admission.refused(Problem.Kind.REFUSED, tooSoon.get()));
        }
        if (look == Look.GLANCE
                && mayBeginUnrehearsed(planned)
                && blockers.apply(planned).isEmpty()) {
            prepareFor(planned.plan());
            return estimate(planned.awaitingRehearsal());
        }
        // The survey for the estimate goes on during the rehearsal.
        CompletableFuture<Admission> estimated = estimate(planned);
        if (!blockers.apply(planned).isEmpty()) {
            return estimated;
        }
        try {
            Rehearsed rehearsed = spans.time(
                    Kind.REHEARSAL,
                    () -> plans.rehearse(planned.plan(), journal, request, restart.flatMap(Restart::failedRehearsal)));
            return rehearsed
                    .safer()
                    .map(safer -> estimate(planned.carriedOutBy(safer, journal.live())))
                    .orElse(estimated)
                    .thenApply(admission -> admission.leavingUnrehearsed(rehearsed.unreached()));
        } catch (Refusal refusal) {
            return CompletableFuture.completedFuture(Admission.refused(Problem.Kind.REFUSED, refusal.getMessage()));
        }
    }

    /** For a plan that is likely to begin once it has been estimated. */
    private void prepareFor(Plan plan) {
        means.rehearsals.startAhead(journal.live(), plan);
        if (journal.running().isEmpty()) {
            term.loop().execute(() -> means.announce.accept(plan.transition()));
        }
    }

    /**
     * Whether beginning again would cost only time: it has no budget, and stops no view. A wrong plan may be rolled back before
     * its rehearsal ends, so the change after a rollback is rehearsed first.
     */
    private boolean mayBeginUnrehearsed(PlannedChange planned) {
        List<MigrationReport> ended = journal.history().reports();
        return planned.claim().builds()
                && !planned.claim().stopsViews()
                && !planned.edits().isEmpty()
                && !request.options().hold()
                && asked.isUnlimited()
                && restart.isEmpty()
                && term.ledger().setAside().all().isEmpty()
                && (ended.isEmpty() || ended.getLast().phase() != Phase.ROLLED_BACK);
    }

    /** The partitions of the stacks that gain a fold are measured beside the estimate, which stands unless they are large. */
    private CompletableFuture<Admission> estimate(PlannedChange planned) {
        AddedFolds folds = AddedFolds.of(journal.live(), planned.plan());
        CompletableFuture<Admission> inPlace = estimateAsItIs(planned);
        if (folds.sampled().isEmpty()) {
            return inPlace;
        }
        Depth depth = AddedFolds.depth(term.shape().shardCount());
        return CompletableFuture.completedFuture(folds.sampled())
                .thenComposeAsync(stores -> means.surveyor.survey(stores, depth), term.loop())
                .thenApply(survey -> folds.toStoreAnew(survey.observations().samples(), survey.complete()))
                .thenComposeAsync(large -> large.isEmpty() ? inPlace : storingAnew(large, planned), means.background);
    }

    private CompletableFuture<Admission> storingAnew(Set<Identity> stacks, PlannedChange planned) {
        plans = new Plans(term, plans.planner().storingAnew(stacks));
        Plan plan = plans.plan(journal, planned.plan().next().sources(), request.options())
                .withObstacle(
                        Set.of(ChangeClass.GREEN), "its partitions are too large to gain a window function in place");
        Plan sound = planned.awaitsRehearsal()
                ? plan
                : plans.saferThan(plan, journal, request).orElse(plan);
        return estimateAsItIs(planned.carriedOutBy(sound, journal.live()));
    }

    private CompletableFuture<Admission> estimateAsItIs(PlannedChange planned) {
        Plan plan = planned.plan();
        Optional<String> tooNew = term.tooNew(plan);
        if (tooNew.isPresent()) {
            return CompletableFuture.completedFuture(Admission.refused(Problem.Kind.REFUSED, tooNew.get()));
        }
        List<Blocker> inTheWay = blockers.apply(planned);
        if (!inTheWay.isEmpty()) {
            return CompletableFuture.completedFuture(new Admission.MustWait(planned, inTheWay));
        }
        Catalog live = journal.live().catalog();
        Budget budget = restart.isPresent() ? Budget.UNLIMITED : asked;
        return spans.timeAsync(
                Kind.ESTIMATE,
                () -> fills.costOf(plan, live, budget, means.surveyor)
                        .thenCompose(cost -> estimate(planned, cost)
                                .thenApply(admission -> fills.addTo(admission, cost, budget, journal.live()))));
    }

    private CompletableFuture<Admission> estimate(PlannedChange planned, SourceFillCost cost) {
        Plan plan = planned.plan();
        if (!Migration.needsFilling(plan)) {
            Forecast forecast = Forecast.of(plan.tables().isEmpty() ? Estimate.OF_NOTHING : Estimate.OF_METADATA);
            Budget budget = restart.isPresent() ? Budget.UNLIMITED : asked;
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
                            : Admission.refused(Problem.Kind.REFUSED, Judge.explain(objections, List.of())));
        }
        Candidate candidate =
                estimator.candidate(journal, plan, budgetToJudge(), keys).with(cost);
        UnaryOperator<Ruling> excuse = terms.isOwed(planned, term) ? Ruling::whateverTheTraffic : ruling -> ruling;
        return estimator.rule(candidate, look).thenCompose(first -> {
            // A closer look takes many times as long, and is wasted on a plan that will not be carried out.
            CompletableFuture<Optional<Admission>> atAGlance = Estimator.isInDoubt(look, first)
                    ? secondCopy(planned, first, cost)
                    : CompletableFuture.completedFuture(Optional.empty());
            return orElse(
                    atAGlance,
                    () -> estimator
                            .confirm(candidate, look, excuse.apply(first))
                            .thenApply(
                                    restart.filter(again -> !again.isForAPromotion())
                                                            .isPresent()
                                                    || buildsImported(planned)
                                            ? Ruling::whateverTheEstimate
                                            : excuse)
                            .thenCompose(ruling -> orElse(
                                    secondCopy(planned, ruling, cost),
                                    () -> concludeForTheWorst(planned, ruling, cost))));
        });
    }

    private static CompletableFuture<Admission> orElse(
            CompletableFuture<Optional<Admission>> first, Supplier<CompletableFuture<Admission>> other) {
        return first.thenCompose(
                found -> found.map(CompletableFuture::completedFuture).orElseGet(other));
    }

    /** They were live before the import. */
    private boolean buildsImported(PlannedChange planned) {
        return planned.edits().isEmpty()
                && asked.isUnlimited()
                && term.ledger().setAside().all().stream().anyMatch(group -> group.cause() == SetAside.Cause.IMPORTED);
    }

    /** One that begins again was admitted under its limits, and only needs its pace. */
    private Budget budgetToJudge() {
        Budget budget = asked;
        return restart.isPresent()
                ? budget.cpuShare().map(Budget.UNLIMITED::withShare).orElse(Budget.UNLIMITED)
                : budget;
    }

    /** A budget must also hold the {@link BulkFallback} of a patch that may need one. If it holds only that, the patch is not tried. */
    private CompletableFuture<Admission> concludeForTheWorst(
            PlannedChange planned, Ruling patching, SourceFillCost cost) {
        Budget budget = asked;
        Plan patch = planned.plan();
        Optional<Plan> fallback = Optional.of(patch)
                .filter(_ -> budget.limitsTimeOrSize()
                        && restart.isEmpty()
                        && patch.rebuild().isEmpty()
                        && PatchRisk.isIn(patch.transition()))
                .flatMap(_ -> plans.withoutPatches(
                        journal,
                        patch,
                        patch.next().sources(),
                        request.options().hold()));
        if (fallback.isEmpty()) {
            return conclude(planned, patching);
        }
        Plan bulk =
                fallback.get().withObstacle(Set.of(ChangeClass.GREEN), "its budget has no room to try a patch first");
        return estimator
                .rule(estimator.candidate(journal, bulk, budget, keys).with(cost), Look.CLOSE)
                .thenCompose(copying -> {
                    Ruling worst = patching.fallingBackOn(copying, cost, budget);
                    return !worst.objections().isEmpty()
                                    && copying.objections().isEmpty()
                                    && plans.saferThan(bulk, journal, request).isEmpty()
                            ? conclude(planned.carriedOutBy(bulk, journal.live()), copying)
                            : conclude(planned, worst);
                });
    }

    private CompletableFuture<Admission> conclude(PlannedChange planned, Ruling ruling) {
        return ruling.objections().isEmpty()
                ? CompletableFuture.completedFuture(new Admission.Admitted(planned, ruling.forecast()))
                : rebuildRemedy(planned.plan()).thenApply(rebuild -> refusal(ruling, rebuild));
    }

    /**
     * Present if the change is quicker with some of its forks built from nothing, as when a new formula changes every row. Finding
     * out takes another plan and another survey, so it is tried only where there is time to gain.
     */
    private CompletableFuture<Optional<Admission>> secondCopy(
            PlannedChange planned, Ruling patching, SourceFillCost cost) {
        Estimate patches = patching.forecast().estimate();
        double secondsToPlan = SECONDS_OF_A_SECOND_PLAN
                + SECONDS_TO_PLAN_A_STORE * planned.plan().transition().stores().size();
        if (patching.forks().secondsSaved() < secondsToPlan) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Planner unpatched = plans.planner()
                .taking(Precautions.NONE.withoutForksOf(patching.forks().builtAnew()));
        List<SourceFile> sources = planned.plan().next().sources();
        Plan plan = FallbackPlanner.plan(
                        unpatched,
                        journal.live(),
                        sources,
                        each -> term.ledger().setAside().plan(each, journal, sources, request.options()))
                .withObstacle(Set.of(ChangeClass.GREEN), "so many rows differ that a patch would take longer");
        if (planned.awaitsRehearsal()) {
            prepareFor(plan);
        }
        return estimator
                .rule(estimator.candidate(journal, plan, budgetToJudge(), keys).with(cost), look)
                .thenApply(ruling -> Optional.of(ruling.forecast())
                        .filter(copy -> ruling.objections().isEmpty()
                                && copy.estimate().seconds() < patches.seconds()
                                && (planned.awaitsRehearsal()
                                        || plans.saferThan(plan, journal, request)
                                                .isEmpty()))
                        .map(copy -> new Admission.Admitted(planned.carriedOutBy(plan, journal.live()), copy))
                        .filter(copy -> blockers.apply(copy.planned()).isEmpty())
                        .map(Admission.class::cast));
    }

    /** Present if letting every view go stale gives another plan, and that one would be admitted. */
    private CompletableFuture<Optional<String>> rebuildRemedy(Plan refused) {
        Plan plan = request.options().allowRebuild()
                ? refused
                : plans.plan(
                        journal, refused.next().sources(), request.options().allowingRebuild());
        Optional<List<String>> stale = plan.rebuild().map(Rebuild::views);
        if (stale.equals(refused.rebuild().map(Rebuild::views))) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return estimator
                .rule(estimator.candidate(journal, plan, asked, keys), Look.CLOSE)
                .thenApply(ruling -> stale.filter(_ -> ruling.objections().isEmpty())
                        .map(views ->
                                "--allow-rebuild, which lets these go stale meanwhile: " + String.join(", ", views)));
    }

    private static Admission refusal(Ruling ruling, Optional<String> rebuild) {
        List<String> remedies =
                Stream.concat(ruling.remedies().stream(), rebuild.stream()).toList();
        return Admission.refused(Problem.Kind.REFUSED, Judge.explain(ruling.objections(), remedies));
    }
}
