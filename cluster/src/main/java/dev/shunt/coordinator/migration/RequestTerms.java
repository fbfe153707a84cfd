package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.change.Budget;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Restart;
import java.util.Optional;

/**
 * What a request is held to.
 *
 * @param restart present if it was admitted before, and begins again
 */
record RequestTerms(Budget budget, Optional<Restart> restart) {
    static RequestTerms of(PlanRequest request, Journal journal) {
        return new RequestTerms(
                request.options().budget().orElse(Budget.UNLIMITED),
                journal.queue().entries().stream()
                        .filter(entry ->
                                entry.restart().isPresent() && entry.request().equals(request))
                        .findFirst()
                        .flatMap(QueuedMigration::restart));
    }

    /** Views that were kept fresh until one write came, and a change that was admitted, are not refused on a guess of their upkeep. */
    boolean isOwed(PlannedChange planned, LeaderTerm term) {
        boolean mends =
                planned.edits().isEmpty() && !term.ledger().setAside().all().isEmpty();
        return (mends && budget.isUnlimited()) || restart.isPresent();
    }
}
