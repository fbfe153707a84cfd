package dev.shunt.coordinator.migration;

import dev.shunt.coordinator.term.Faults;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.QueuedMigration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells whether a migration would keep its window if it began again after a rebuild that is queued. */
final class WindowSlack {
    private static final Logger LOG = LoggerFactory.getLogger(WindowSlack.class);

    /** The window is promised, and the rebuild may be followed by another, so all the bounds must fit this many times. */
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
        Journal journal = term.state().journal();
        // The rebuild begins only after all that are in its way, and the others may be unable to make way.
        double othersSeconds = journal.blockersOf(rebuild.id(), rebuild.claim()).stream()
                .filter(blocker -> blocker.migration() != migration.id())
                .mapToDouble(blocker -> journal.running(blocker.migration())
                        .map(other -> boundOf(other.migration()))
                        .orElse(Double.POSITIVE_INFINITY))
                .sum();
        return secondsLeft > MARGIN * (othersSeconds + rebuildSeconds + boundOf(migration));
    }

    private double boundOf(Migration migration) {
        return Math.max(
                migration.estimate().upperSeconds(),
                migration.secondsAtItsPace(term.shape().shardCount()));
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
                failure -> {
                    LOG.warn(
                            "could not estimate migration {}, so none with a window makes way for it yet",
                            rebuild.id(),
                            failure);
                    if (Faults.mayPass(failure) && estimated == rebuild.id()) {
                        estimated = 0;
                    }
                });
    }
}
