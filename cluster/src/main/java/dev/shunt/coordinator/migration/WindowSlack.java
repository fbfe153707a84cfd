package dev.shunt.coordinator.migration;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.QueuedMigration;

/** Tells whether a migration would keep its window if it began again after a rebuild that is queued. */
final class WindowSlack {
    /** The window is promised, and the rebuild may be followed by another, so both bounds must fit this many times. */
    private static final int MARGIN = 2;

    private final LeaderTerm term;
    private final Admissions admissions;

    /** What is queued has not been estimated, so that is done here, once for each rebuild. */
    private long estimated;

    private double rebuildSeconds;

    WindowSlack(LeaderTerm term, Admissions admissions) {
        this.term = term;
        this.admissions = admissions;
    }

    /** False until the rebuild has been estimated. */
    boolean allows(Migration migration, QueuedMigration rebuild) {
        if (migration.windowEndsAtMillis().isEmpty()) {
            return true;
        }
        if (estimated != rebuild.id()) {
            estimate(rebuild);
        }
        double secondsLeft = (migration.windowEndsAtMillis().get() - term.loop().wallMillis()) / 1000.0;
        double ownSeconds = Math.max(
                migration.estimate().upperSeconds(),
                migration.secondsAtItsPace(term.shape().shardCount()));
        return secondsLeft > MARGIN * (rebuildSeconds + ownSeconds);
    }

    private void estimate(QueuedMigration rebuild) {
        estimated = rebuild.id();
        rebuildSeconds = Double.POSITIVE_INFINITY;
        term.await(
                admissions.preview(term.state().journal(), rebuild.request()),
                admission -> {
                    if (estimated == rebuild.id() && admission instanceof Admission.Admitted admitted) {
                        rebuildSeconds = admitted.forecast().estimate().upperSeconds();
                    }
                },
                _ -> {});
    }
}
