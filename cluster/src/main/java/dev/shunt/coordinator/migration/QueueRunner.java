package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.admin.RestoreFence;
import dev.shunt.change.Blocker;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.term.Faults;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Spans;
import dev.shunt.estimate.Forecast;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Step;
import dev.shunt.loop.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans each queued migration again once nothing is in its way, and begins it. Its client need not be there. */
public final class QueueRunner {
    private static final Logger LOG = LoggerFactory.getLogger(QueueRunner.class);

    private final LeaderTerm term;
    private final Admissions admissions;
    private final Starter starter;
    private final Set<Long> starting = new HashSet<>();
    private Optional<Journal> reviewed = Optional.empty();
    private final Restarts restarts;
    private Set<Long> werePausing = Set.of();

    public QueueRunner(LeaderTerm term, Admissions admissions, Starter starter, SemanticsKeeper semantics) {
        this.term = term;
        this.admissions = admissions;
        this.starter = starter;
        restarts = new Restarts(term, semantics);
    }

    public void review() {
        Journal journal = term.state().journal();
        term.awaitedCopies().retain(id -> journal.queue().find(id).isPresent());
        var pausing = new HashSet<>(restarts.pausing());
        journal.queue().entries().stream()
                .filter(entry -> !term.dataAwaitedBy(entry).isEmpty())
                .forEach(entry -> pausing.add(entry.id()));
        if (reviewed.equals(Optional.of(journal)) && pausing.equals(werePausing)) {
            return;
        }
        werePausing = pausing;
        reviewed = Optional.of(journal);
        for (QueuedMigration entry : journal.queue().entries()) {
            if (journal.blockersOf(entry.id(), entry.claim()).isEmpty()
                    && !pausing.contains(entry.id())
                    && !Preparation.isRunningFor(entry, journal)
                    && starting.add(entry.id())) {
                term.afterwards(starter.untilDecided(() -> attempt(entry.id())), () -> {
                    starting.remove(entry.id());
                    reviewed = Optional.empty();
                });
            }
        }
    }

    private CompletableFuture<Optional<Starter.Result>> attempt(long id) {
        Journal journal = term.state().journal();
        Optional<QueuedMigration> queued = journal.queue().find(id);
        if (queued.isEmpty() || restarts.pausing().contains(id)) {
            return CompletableFuture.completedFuture(Optional.of(new Starter.Result.Applied()));
        }
        PlanRequest request = Preparation.remainderOf(queued.get(), journal, new DeclarationPlanning(term).live());
        Spans spans = term.timelines().newSpans();
        return admit(journal, id, request, spans)
                .thenComposeAsync(admission -> stepAfter(queued.get(), request, admission, journal), term.loop())
                .thenComposeAsync(step -> record(id, step, spans), term.loop())
                .thenApply(result -> Optional.of(result).filter(_ -> !(result instanceof Starter.Result.Overtaken)));
    }

    private CompletableFuture<Admission> admit(Journal journal, long id, PlanRequest request, Spans spans) {
        return admissions.admit(journal, id, request, spans).exceptionallyCompose(QueueRunner::refuseIfBroken);
    }

    /** One that waits only for sources has its {@link Preparation} begun, if it needs one. */
    private CompletableFuture<Step> stepAfter(
            QueuedMigration entry, PlanRequest request, Admission admission, Journal journal) {
        Step own = stepFor(entry, admission, journal);
        if (!(own instanceof Step.Enqueue && admission instanceof Admission.MustWait waiting)) {
            return CompletableFuture.completedFuture(own);
        }
        SourceCopies copies = admissions.copiesFor(waiting.planned(), journal, request);
        term.awaitedCopies().note(entry.id(), copies.preparation().isPresent() ? List.of() : copies.awaited());
        if (copies.preparation().isEmpty() || !waiting.blockers().stream().allMatch(Blocker::awaitsSource)) {
            return CompletableFuture.completedFuture(own);
        }
        Optional<MigrationReport> earlier = Preparation.endedFor(entry, journal);
        if (earlier.isPresent()) {
            return CompletableFuture.completedFuture(refusal(
                    entry.id(),
                    "The tables that migration %d was to add for it are not followed. Apply it again."
                            .formatted(earlier.get().id())));
        }
        PlanRequest tables = copies.preparation().get();
        return term.inBackground(() -> copies.refusalByOrigins(term.sources()))
                .thenComposeAsync(
                        refusal -> refusal.<CompletableFuture<Admission>>map(why -> CompletableFuture.completedFuture(
                                        new Admission.Refused(new Problem(Problem.Kind.REFUSED, why))))
                                .orElseGet(() -> admit(
                                        journal,
                                        entry.id(),
                                        tables,
                                        term.timelines().newSpans())),
                        term.loop())
                .exceptionallyCompose(QueueRunner::refuseIfBroken)
                .thenApplyAsync(
                        ofTables -> switch (ofTables) {
                            case Admission.Refused(Problem problem) -> refusal(entry.id(), problem.message());
                            case Admission.MustWait _ -> own;
                            // It may have been cancelled meanwhile.
                            case Admission.Admitted _
                            when term.state().journal().queue().find(entry.id()).isEmpty() -> refusal(entry.id(), "");
                            case Admission.Admitted admitted -> {
                                long now = term.loop().wallMillis();
                                yield starter.beginning(
                                        journal.lastMigration() + 1,
                                        Preparation.submissionFor(entry, now),
                                        tables,
                                        admitted,
                                        journal,
                                        now);
                            }
                        },
                        term.loop());
    }

    private Step stepFor(QueuedMigration entry, Admission admission, Journal journal) {
        if (!RestoreFence.admits(entry.submission().token(), journal.live())) {
            return refusal(entry.id(), RestoreFence.REFUSAL);
        }
        return switch (admission) {
            case Admission.Refused(Problem problem) -> refusal(entry.id(), problem.message());
            case Admission.MustWait(PlannedChange planned, var _) ->
                refusalOfLosses(entry, planned, journal)
                        .orElseGet(() ->
                                new Step.Enqueue(entry.plannedAs(planned.plan().tables(), planned.claim())));
            case Admission.Admitted(PlannedChange planned, Forecast _)
            when planned.plan().tables().isEmpty() ->
                new Step.Dequeue(entry.id(), Phase.DONE, "", term.loop().wallMillis());
            case Admission.Admitted admitted ->
                entry.expected()
                        .map(shown -> Preparation.endedFor(entry, journal).isPresent()
                                ? Preparation.allowingForRows(shown)
                                : shown)
                        .flatMap(expected -> Staleness.afterWaiting(
                                expected, admitted.planned().plan().tables()))
                        .map(why -> refusal(entry.id(), why))
                        .or(() -> refusalOfLosses(entry, admitted.planned(), journal))
                        .orElseGet(() -> starter.beginning(
                                entry.id(),
                                entry.submission(),
                                entry.request(),
                                restarts.paced(entry, admitted),
                                journal,
                                term.loop().wallMillis()));
        };
    }

    private Optional<Step> refusalOfLosses(QueuedMigration entry, PlannedChange planned, Journal journal) {
        return UnseenLosses.of(entry, journal.live(), planned.plan().next())
                .filter(_ -> entry.restart().isEmpty())
                .map(why -> refusal(entry.id(), why));
    }

    private CompletableFuture<Starter.Result> record(long id, Step step, Spans spans) {
        return starter.record(step, spans)
                .thenCompose(result -> result instanceof Starter.Result.Unfit(String why)
                        ? starter.record(refusal(id, why))
                        : CompletableFuture.completedFuture(result));
    }

    private Step refusal(long id, String why) {
        if (term.state().journal().isBeingPromoted(id)) {
            return new Step.EndPromotion(id, why, term.loop().wallMillis());
        }
        boolean hadBegun = term.state()
                .journal()
                .queue()
                .find(id)
                .flatMap(QueuedMigration::restart)
                .isPresent();
        return new Step.Dequeue(
                id,
                hadBegun ? Phase.ROLLED_BACK : Phase.REFUSED,
                why,
                term.loop().wallMillis());
    }

    /** Trouble with the cluster passes. A bug would be met again for ever, with others queued behind. */
    private static CompletableFuture<Admission> refuseIfBroken(Throwable failure) {
        Throwable cause = Futures.cause(failure);
        if (Faults.mayPass(cause)) {
            return CompletableFuture.failedFuture(cause);
        }
        LOG.error("could not plan a queued migration", cause);
        return CompletableFuture.completedFuture(
                new Admission.Refused(new Problem(Problem.Kind.REFUSED, "It could not be planned: " + cause)));
    }
}
