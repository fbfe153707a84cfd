package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.change.Budget;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Spans;
import dev.shunt.coordinator.term.StepFailedException;
import dev.shunt.estimate.Forecast;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Restart;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Submission;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.loop.Futures;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Gets migrations into the journal. Requests are planned in parallel, and one whose plan has been overtaken by another
 * step is planned again. That time nobody else starts planning, so a stream of quick edits cannot starve a slow estimate.
 */
public final class Starter {
    sealed interface Result {
        record Applied() implements Result {}

        /** The journal is no longer the one that the step was decided on. */
        record Overtaken() implements Result {}

        /** The step is too large for the log, or too new for some node to read, or it cannot be applied. */
        record Unfit(String why) implements Result {}
    }

    private final LeaderTerm term;

    /** Completes, and never fails, once all that were overtaken have had their turn. */
    private CompletableFuture<?> turns = CompletableFuture.completedFuture(null);

    public Starter(LeaderTerm term) {
        this.term = term;
    }

    /** Runs attempts on the loop until one gives a result. */
    <T> CompletableFuture<T> untilDecided(Supplier<CompletableFuture<Optional<T>>> attempt) {
        return turns.thenComposeAsync(_ -> whileInOffice(attempt), term.loop())
                .thenComposeAsync(
                        first -> first.map(CompletableFuture::completedFuture).orElseGet(() -> takeTurn(attempt)),
                        term.loop());
    }

    /** If the step begins a migration, its timeline gets these spans. */
    CompletableFuture<Result> record(Step step, Spans spans) {
        if (!(step instanceof Step.BeginMigration(Migration migration, int _))) {
            return record(step);
        }
        String token = migration.submission().token();
        term.timelines().propose(token, spans);
        return record(step).whenComplete((result, _) -> {
            if (result instanceof Result.Applied) {
                term.timelines().adopt(migration.id(), token);
            }
            term.timelines().withdraw(token);
        });
    }

    /** Fails if the outcome is unknown. */
    CompletableFuture<Result> record(Step step) {
        Optional<String> tooNew = term.tooNew(step);
        if (tooNew.isPresent()) {
            return CompletableFuture.completedFuture(new Result.Unfit(tooNew.get()));
        }
        Journal journal = term.state().journal();
        byte[] entry = new Entry(term.number(), step).encode(journal);
        if (entry.length > ReplicatedLog.MAX_ENTRY_BYTES) {
            return CompletableFuture.completedFuture(new Result.Unfit(String.format(
                    Locale.ROOT,
                    "The plan takes %,d bytes, and the journal holds at most %,d. Nothing was changed.",
                    entry.length,
                    ReplicatedLog.MAX_ENTRY_BYTES)));
        }
        try {
            // A voter that cannot read an entry must stop, as it cannot tell whether the others can.
            var _ = Entry.decode(entry, journal);
        } catch (RuntimeException | StackOverflowError unreadable) {
            return CompletableFuture.completedFuture(
                    new Result.Unfit("The plan could not be read back from the journal: %s. Nothing was changed."
                            .formatted(unreadable)));
        }
        return term.append(entry)
                .<Result>thenApplyAsync(
                        verdict -> {
                            if (term.hasEnded()) {
                                throw LeaderTerm.notCoordinator();
                            }
                            term.wake();
                            return verdict.applied() ? new Result.Applied() : new Result.Overtaken();
                        },
                        term.loop())
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof StepFailedException failed
                        ? CompletableFuture.completedFuture(
                                new Result.Unfit("Nothing was changed: " + failed.getMessage() + "."))
                        : CompletableFuture.failedFuture(failure));
    }

    Step beginning(
            long id,
            Submission submission,
            PlanRequest request,
            Admission.Admitted admitted,
            Journal journal,
            long nowMillis) {
        PlannedChange planned = admitted.planned();
        Forecast forecast = admitted.forecast();
        Optional<Restart> restart = journal.queue().find(id).flatMap(QueuedMigration::restart);
        Budget budget = RequestTerms.of(request, journal).budget();
        var migration = new Migration(
                id,
                submission,
                planned.plan(),
                planned.claim().footprint(),
                planned.edits(),
                planned.undoes(),
                forecast.estimate(),
                forecast.pacing(),
                forecast.diskToReserve(budget),
                budget.windowMillis()
                        .map(window -> window - (long) (1000 * forecast.secondsBack()))
                        .or(() -> restart.flatMap(again ->
                                again.windowLeft(nowMillis, forecast.estimate().upperSeconds()))),
                nowMillis,
                restart.flatMap(Restart::holdLimit)
                        .map(limit -> request.options()
                                .within(Budget.ofDisk(limit.diskBytes()).orElse(budget)))
                        .orElseGet(request::options),
                Optional.of(planned.unrehearsed()).filter(views -> !views.isEmpty()),
                planned.awaitsRehearsal(),
                Optional.of(planned.declarations()).filter(edits -> !edits.isEmpty()));
        return new Step.BeginMigration(migration, journal.firstFreeNumber());
    }

    private <T> CompletableFuture<T> takeTurn(Supplier<CompletableFuture<Optional<T>>> attempt) {
        CompletableFuture<T> result = turns.thenComposeAsync(_ -> repeat(attempt), term.loop());
        turns = result.handle((_, _) -> null);
        return result;
    }

    private <T> CompletableFuture<T> repeat(Supplier<CompletableFuture<Optional<T>>> attempt) {
        return whileInOffice(attempt)
                .thenComposeAsync(
                        result -> result.map(CompletableFuture::completedFuture).orElseGet(() -> repeat(attempt)),
                        term.loop());
    }

    private <T> T whileInOffice(Supplier<T> work) {
        if (term.hasEnded()) {
            throw LeaderTerm.notCoordinator();
        }
        return work.get();
    }
}
