package dev.shunt.coordinator.migration;

import dev.shunt.admin.Problem;
import dev.shunt.admin.RestoreFence;
import dev.shunt.change.Phase;
import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.term.Faults;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.estimate.Forecast;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Step;
import dev.shunt.loop.Futures;
import java.util.HashSet;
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
    private boolean wasLoading;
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
        boolean loading = !journal.queue().entries().isEmpty() && term.ledger().hasUnpublishedLargeLoad();
        Set<Long> pausing = restarts.pausing();
        if (reviewed.equals(Optional.of(journal)) && loading == wasLoading && pausing.equals(werePausing)) {
            return;
        }
        wasLoading = loading;
        werePausing = pausing;
        reviewed = Optional.of(journal);
        for (QueuedMigration entry : journal.queue().entries()) {
            if (journal.blockersOf(entry.id(), entry.claim()).isEmpty()
                    && term.ledger()
                            .loadInTheWayOf(entry.claim(), entry.request())
                            .isEmpty()
                    && !pausing.contains(entry.id())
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
        return admissions
                .admit(journal, id, queued.get().request())
                .exceptionallyCompose(QueueRunner::refuseIfBroken)
                .thenComposeAsync(admission -> record(id, stepFor(queued.get(), admission, journal)), term.loop())
                .thenApply(result -> Optional.of(result).filter(_ -> !(result instanceof Starter.Result.Overtaken)));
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

    private CompletableFuture<Starter.Result> record(long id, Step step) {
        return starter.record(step)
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
