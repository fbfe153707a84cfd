package dev.shunt.coordinator.migration;

import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a migration another plan when its patch cannot be computed, as it needs the old definitions too. What was to be
 * patched is then built anew. The migration keeps its number, so whoever waits for it goes on waiting.
 */
public final class BulkFallback {
    private static final Logger LOG = LoggerFactory.getLogger(BulkFallback.class);

    private final LeaderTerm term;
    private final Generations generations;
    private final AlternativePlans alternatives;
    private final Starter starter;
    private boolean busy;

    public BulkFallback(LeaderTerm term, Generations generations, AlternativePlans alternatives, Starter starter) {
        this.term = term;
        this.generations = generations;
        this.alternatives = alternatives;
        this.starter = starter;
    }

    public void review() {
        SortedMap<Long, String> waiting = generations.awaitingPlan();
        if (busy || waiting.isEmpty() || !generations.isServing()) {
            return;
        }
        busy = true;
        long migration = waiting.firstKey();
        String reason = waiting.get(migration);
        LOG.warn("migration {} is planned again without patches, as {}", migration, reason);
        term.afterwards(
                starter.untilDecided(() -> attempt(migration))
                        .exceptionally(failure -> {
                            LOG.warn("could not plan migration {} again", migration, failure);
                            return false;
                        })
                        .thenComposeAsync(
                                replanned -> replanned
                                        ? CompletableFuture.completedFuture(null)
                                        : term.append(term.state()
                                                .journal()
                                                .stepToGiveUp(
                                                        migration,
                                                        reason + "; --full-refresh may build it",
                                                        term.loop().wallMillis())),
                                term.loop()),
                () -> {
                    busy = false;
                    generations.stopAwaitingPlan(migration);
                });
    }

    /** Gives whether the migration can go on, or nothing if the journal has moved on meanwhile. */
    private CompletableFuture<Optional<Boolean>> attempt(long migration) {
        Journal journal = term.state().journal();
        Optional<RunningMigration> running = journal.running(migration).filter(RunningMigration::canBeReplanned);
        if (running.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.of(true));
        }
        return alternatives
                .inBulk(journal, running.get())
                .thenComposeAsync(
                        replacement -> replacement
                                .map(other -> new Step.Replan(other, journal.firstFreeNumber()))
                                .filter(step -> term.tooNew(step).isEmpty())
                                .map(step -> starter.record(step).thenApply(result -> outcomeOf(result, journal)))
                                .orElseGet(() -> CompletableFuture.completedFuture(Optional.of(false))),
                        term.loop());
    }

    /** A step that is void though nothing has moved on overlaps another migration. */
    private Optional<Boolean> outcomeOf(Starter.Result result, Journal planned) {
        Journal now = term.state().journal();
        boolean movedOn = now.revision() != planned.revision() || now.firstFreeNumber() != planned.firstFreeNumber();
        return switch (result) {
            case Starter.Result.Applied _ -> Optional.of(true);
            case Starter.Result.Overtaken _ -> movedOn ? Optional.empty() : Optional.of(false);
            case Starter.Result.Unfit _ -> Optional.of(false);
        };
    }
}
