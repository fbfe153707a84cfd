package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.ledger.FillProgress;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker.EpochReport;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps the ledger's account of one generation's scans true. What they have read goes into the log after each epoch, as no failover
 * undoes that. What they have saved goes there with the checkpoint that holds it. See journal/progress-that-is-saved.md.
 */
final class ScanProgress {
    private final LeaderTerm term;
    private final GenerationWorkers workers;
    private final OpenRanges ranges = new OpenRanges();
    private final ScanWindow window;
    private int uncommitted;

    ScanProgress(LeaderTerm term, GenerationWorkers workers) {
        this.term = term;
        this.workers = workers;
        window = new ScanWindow(term.loop().now());
    }

    OpenRanges ranges() {
        return ranges;
    }

    ScanWindow window() {
        return window;
    }

    void epochStarted(BuildOrder order) {
        ranges.epochStarted(order, term.loop().now());
    }

    void epochEnded(List<EpochReport> reports) {
        var rowsByFill = new TreeMap<Integer, Long>();
        for (EpochReport report : reports) {
            report.outcome().rowsScannedByFill().forEach((fill, rows) -> rowsByFill.merge(fill, rows, Long::sum));
        }
        BuildStatus status = reports.stream()
                .map(EpochReport::builds)
                .reduce(BuildStatus::and)
                .orElseThrow();
        var now = term.loop().now();
        ranges.epochEnded(status, rowsByFill, now.plus(window.firstRange()));
        window.scanning(ranges.areGrowing(), now);
        if (term.state().journal().filling().isEmpty()) {
            window.narrow();
        }
    }

    /** Logs what one migration read in the last epoch, and returns the part of its progress that the next checkpoint is to record. */
    FillProgress log(FillProgress progress, Set<Integer> fills) {
        if (!progress.rowsScannedByFill().isEmpty()) {
            uncommitted++;
            workers.record(new Step.RecordScans(progress), () -> uncommitted--);
        }
        return progress.forACheckpoint(ranges.readsOf(fills));
    }

    /** A checkpoint is cut only then: its flushes could hold up the log's for seconds, in which a crash would lose the counts. */
    boolean isLogged() {
        return uncommitted == 0;
    }
}
