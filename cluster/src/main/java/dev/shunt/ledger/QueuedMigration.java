package dev.shunt.ledger;

import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.change.Blocker;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableChange;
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
        Claim claim) {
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
                List.of());
    }
}
