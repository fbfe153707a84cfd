package dev.shunt.coordinator.migration;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.MigrationHistory;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each phase that a migration reaches under this coordinator, and the one that it was found in. */
final class MigrationLog {
    private static final Logger LOG = LoggerFactory.getLogger(MigrationLog.class);

    private final Map<Long, Phase> unfinished = new HashMap<>();
    private MigrationHistory history;

    MigrationLog(Journal atElection) {
        history = atElection.history();
    }

    /** Costs next to nothing while nothing has changed, as it is called with every review. */
    void follow(Journal journal) {
        if (!journal.history().equals(history)) {
            journal.history().reports().stream()
                    .filter(report -> history.find(report.id()).isEmpty())
                    .forEach(this::ended);
            history = journal.history();
        }
        journal.queue()
                .entries()
                .forEach(queued -> reached(queued.id(), queued.submission().author(), Phase.QUEUED));
        journal.running()
                .forEach(running ->
                        reached(running.migration().id(), running.migration().author(), running.phase()));
    }

    private void reached(long migration, String author, Phase phase) {
        if (unfinished.put(migration, phase) != phase) {
            LOG.info("migration {} by {} is {}", migration, author, words(phase));
        }
    }

    private void ended(MigrationReport report) {
        unfinished.remove(report.id());
        LOG.info(
                "migration {} by {}, with {}, is {} after {} ms{}",
                report.id(),
                report.author(),
                report.counts().inWords(),
                words(report.phase()),
                report.elapsedMillis(),
                report.phase() == Phase.DONE ? "" : "; shunt history says why");
    }

    private static String words(Phase phase) {
        return phase.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
