package dev.shunt.ledger;

import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.change.Blocker;
import dev.shunt.change.Budget;
import dev.shunt.change.Edits;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.planner.GraphVersion;
import java.util.List;
import java.util.Optional;

/**
 * A request that waits for migrations which it overlaps. It is planned again when its turn comes, so {@code tables} and
 * {@code claim} only say what it would have done when it was last planned.
 *
 * @param request always with its edits, so that what goes live while it waits is kept
 */
public record QueuedMigration(
        long id,
        Submission submission,
        PlanRequest request,
        Optional<Expectation> expected,
        List<TableChange> tables,
        Claim claim,
        Optional<Restart> restart) {
    /** One that has never begun. */
    public QueuedMigration(
            long id,
            Submission submission,
            PlanRequest request,
            Optional<Expectation> expected,
            List<TableChange> tables,
            Claim claim) {
        this(id, submission, request, expected, tables, claim, Optional.empty());
    }

    /** Its edits and losses of data have been allowed once, and nothing that overlaps it can edit the graph meanwhile. */
    static QueuedMigration restarting(Migration migration, Restart restart) {
        GraphVersion next = migration.plan().next();
        // A full refresh is right whatever was asked for, and reuse is not.
        boolean fullRefresh = migration.options().fullRefresh();
        // Its limits have been judged, and what was admitted is not stopped for passing them.
        // Its pace is in the restart. But a hold may have grown many times over, so its share gives it a new one.
        Optional<Budget> share = restart.holdRebuild()
                .flatMap(_ -> migration.options().budget())
                .flatMap(Budget::cpuShare)
                .map(Budget.UNLIMITED::withShare);
        var options = new PlanOptions(
                fullRefresh,
                false,
                true,
                share,
                next.retainMillis(),
                migration.hold(),
                migration.rebuiltOnRequest(),
                Optional.empty());
        return new QueuedMigration(
                migration.id(),
                migration.submission(),
                new PlanRequest(next.sources(), options, Optional.of(Edits.untracked(migration.edits())), true)
                        .declaring(migration.declarationEdits()),
                Optional.empty(),
                migration.plan().tables(),
                migration.claim(),
                Optional.of(restart));
    }

    public QueuedMigration plannedAs(List<TableChange> nowTables, Claim nowClaim) {
        return new QueuedMigration(id, submission, request, expected, nowTables, nowClaim, restart);
    }

    /**
     * Whether it begins again only once the cluster has built the views that are set aside, as all are after a conversion. If it built those
     * with its own, a hold would keep them from their readers, and a limit that was judged without them would be passed.
     */
    public boolean restartsAfterLiveViews() {
        return restart.isPresent()
                && (submission.hold()
                        || !request.options().budget().orElse(Budget.UNLIMITED).isUnlimited());
    }

    boolean isBeingPromoted() {
        return restart.filter(Restart::isForAPromotion).isPresent();
    }

    QueuedMigration freed(String reason) {
        return new QueuedMigration(
                id, submission, request, expected, tables, claim, restart.map(again -> again.freed(reason)));
    }

    /** Whether later migrations have taken the room that it waited for. More of them could keep it waiting for ever. */
    boolean wasOvertaken() {
        return claim.crowdedBy().keySet().stream().anyMatch(other -> other > id);
    }

    /** DONE means that when its turn came, there was nothing left to do. */
    MigrationReport report(Phase phase, String detail, List<Blocker> blockers, long nowMillis) {
        return new MigrationReport(
                id,
                submission.author(),
                phase,
                detail,
                phase == Phase.DONE ? List.of() : tables,
                List.of(),
                List.of(),
                Estimate.OF_NOTHING,
                submission.atMillis(),
                0,
                0,
                0,
                submission.hold(),
                submission.message(),
                submission.commit(),
                blockers,
                nowMillis - submission.atMillis(),
                List.of(),
                Optional.empty());
    }
}
