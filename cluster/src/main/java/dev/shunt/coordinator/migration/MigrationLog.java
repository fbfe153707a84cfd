package dev.shunt.coordinator.migration;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.ledger.Journal;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each phase that a migration reaches under this coordinator, and the one that it was found in. */
final class MigrationLog {
    private static final Logger LOG = LoggerFactory.getLogger(MigrationLog.class);

    private long lastEnded;
    private Optional<Phase> runningPhase = Optional.empty();

    MigrationLog(Journal atElection) {
        lastEnded = lastEnded(atElection);
    }

    /** Costs next to nothing while nothing has changed, as it is called with every review. */
    void follow(Journal journal) {
        if (lastEnded(journal) > lastEnded) {
            journal.history().stream()
                    .map(Journal.Ended::report)
                    .filter(report -> report.id() > lastEnded)
                    .forEach(MigrationLog::ended);
            lastEnded = lastEnded(journal);
            runningPhase = Optional.empty();
        }
        journal.running()
                .filter(running -> !runningPhase.equals(Optional.of(running.phase())))
                .ifPresent(running -> {
                    runningPhase = Optional.of(running.phase());
                    LOG.info(
                            "migration {} by {} is {}",
                            running.migration().id(),
                            running.migration().author(),
                            words(running.phase()));
                });
    }

    private static void ended(MigrationReport report) {
        LOG.info(
                "migration {} by {}, of {} tables and views, is {} after {} ms{}",
                report.id(),
                report.author(),
                report.tables().size(),
                words(report.phase()),
                report.elapsedMillis(),
                report.phase() == Phase.DONE ? "" : "; shunt history says why");
    }

    private static long lastEnded(Journal journal) {
        return journal.history().isEmpty()
                ? 0
                : journal.history().getLast().report().id();
    }

    private static String words(Phase phase) {
        return phase.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
