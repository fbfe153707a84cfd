package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Blocker;
import dev.shunt.change.Budget;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.migration.Estimator.Look;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Spans;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.estimate.Judge;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Restart;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a change may start, by an {@link AdmissionRun} and beside those that are running. A change that touches no row is not estimated. One without a budget gets a
 * glance, or the estimate of its preview. A refusal always rests on a close look at the cluster as it is then.
 */
public final class Admissions {
    private static final Logger LOG = LoggerFactory.getLogger(Admissions.class);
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
    private final Plans plans;
    private final Estimator estimator;
    private final AdmissionRun.Means means;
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

    public Admissions(
            LeaderTerm term,
            Surveyor surveyor,
            Planner planner,
            LateRehearsals rehearsals,
            Consumer<Dataflow> announce,
            Executor background) {
        this.term = term;
        this.surveyor = surveyor;
        fills = new SourceFills(term);
        this.planner = planner;
        plans = new Plans(term, planner);
        estimator = new Estimator(term, surveyor, background);
        requests = new RequestPlanner(plans::plan);
        means = new AdmissionRun.Means(term, surveyor, plans, requests, rehearsals, announce, background);
        this.background = background;
        warmUp = new WarmUp(term, planner, estimator::glance);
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
        return judge(
                        journal,
                        request,
                        Look.CLOSE,
                        _ -> List.of(),
                        term.timelines().newSpans())
                .thenApply(admission -> {
                    if (admission instanceof Admission.Admitted admitted
                            && journal.running().isEmpty()) {
                        lastPreview = Optional.of(new Preview(
                                Question.of(journal, request), term.loop().now(), admitted));
                    }
                    return admission;
                });
    }

    /** {@code migration} is the number that it has in the queue, or would get. */
    CompletableFuture<Admission> admit(Journal journal, long migration, PlanRequest request, Spans spans) {
        return admitAlone(journal, migration, request, spans)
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
            return Admission.refused(Problem.Kind.REFUSED, copies.refusal().get());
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
                        isOwed(term, journal, request, alone.planned())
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

    private CompletableFuture<Admission> admitAlone(Journal journal, long migration, PlanRequest request, Spans spans) {
        Function<PlannedChange, List<Blocker>> blockers = planned -> blockersOf(planned, migration, journal, request);
        Optional<Preview> previewed = lastPreview;
        lastPreview = Optional.empty();
        if (!budgetOf(request).isUnlimited()) {
            return judge(journal, request, Look.CLOSE, blockers, spans);
        }
        return previewed
                .filter(preview -> term.loop().since(preview.at).compareTo(PREVIEW_HOLDS_FOR) < 0
                        && preview.question.equals(Question.of(journal, request))
                        && blockers.apply(preview.answer.planned()).isEmpty()
                        && Judge.objections(preview.answer.forecast(), Budget.UNLIMITED, surveyor.freeDiskBytes())
                                .isEmpty())
                .map(preview -> CompletableFuture.<Admission>completedFuture(preview.answer))
                .orElseGet(() -> judge(journal, request, Look.GLANCE, blockers, spans));
    }

    /** What the same change would take as a full refresh, for comparison. Empty if that cannot be planned. */
    CompletableFuture<Optional<Double>> secondsToRecompute(Journal journal, List<SourceFile> sources) {
        var options = new PlanOptions(true, false, true, Optional.empty());
        return CompletableFuture.supplyAsync(() -> plans.plan(journal, sources, options), background)
                .thenCompose(plan -> Migration.needsFilling(plan)
                        ? estimator
                                .glance(journal, plan)
                                .thenApply(ruling ->
                                        Optional.of(ruling.forecast().estimate().seconds()))
                        : CompletableFuture.completedFuture(Optional.<Double>empty()))
                .exceptionally(failure -> {
                    LOG.debug("could not estimate a full refresh", failure);
                    return Optional.empty();
                });
    }

    /** The same migration without patches, unless that gains nothing. */
    CompletableFuture<Optional<Migration>> inBulk(Journal journal, RunningMigration running) {
        Migration old = running.migration();
        var request = new PlanRequest(List.of(), Plans.optionsInBulk(old.plan(), old.hold()));
        return CompletableFuture.supplyAsync(
                        () -> plans.withoutPatches(
                                        journal,
                                        old.plan(),
                                        journal.versionAfter(running).sources(),
                                        old.hold())
                                .map(plan -> plan.withObstacle(
                                        Set.of(ChangeClass.GREEN), "its patch was too much for a node"))
                                .filter(plan ->
                                        plans.saferThan(plan, journal, request).isEmpty()),
                        background)
                .thenCompose(bulk -> bulk.map(plan -> estimator
                                .glance(journal, plan)
                                .thenApply(ruling -> Optional.of(old.carriedOutBy(
                                        PlannedChange.listing(
                                                old.declarationEdits(),
                                                fills.withFills(
                                                        plan, journal.live().catalog())),
                                        PlannedChange.claimOf(plan, journal.live(), old.edits(), old.declarationEdits())
                                                .footprint(),
                                        ruling.whateverTheEstimate().forecast()))))
                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
    }

    /** Views that were kept fresh until one write came, and a change that was admitted, are not refused on a guess of their upkeep. */
    static boolean isOwed(LeaderTerm term, Journal journal, PlanRequest request, PlannedChange planned) {
        boolean mends =
                planned.edits().isEmpty() && !term.ledger().setAside().all().isEmpty();
        return (mends && budgetOf(request).isUnlimited()) || beginsAgain(journal, request);
    }

    private static boolean beginsAgain(Journal journal, PlanRequest request) {
        return restartOf(journal, request).isPresent();
    }

    static Optional<Restart> restartOf(Journal journal, PlanRequest request) {
        return journal.queue().entries().stream()
                .filter(entry -> entry.restart().isPresent() && entry.request().equals(request))
                .findFirst()
                .flatMap(QueuedMigration::restart);
    }

    private CompletableFuture<Admission> judge(
            Journal journal,
            PlanRequest request,
            Look look,
            Function<PlannedChange, List<Blocker>> blockers,
            Spans spans) {
        warmUp.stop();
        return new AdmissionRun(means, journal, request, look, blockers, spans).judge();
    }

    static Budget budgetOf(PlanRequest request) {
        return request.options().budget().orElse(Budget.UNLIMITED);
    }
}
