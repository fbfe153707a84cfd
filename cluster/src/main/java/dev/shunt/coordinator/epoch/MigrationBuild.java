package dev.shunt.coordinator.epoch;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.ScanCount;
import dev.shunt.engine.build.ScanId;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.estimate.Countdown;
import dev.shunt.estimate.Pacing;
import dev.shunt.ledger.FillProgress;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.protocol.ToWorker.EpochReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** How far one migration's backfills have come in this generation. Others may be building in the same epochs. */
final class MigrationBuild {
    private final RunningMigration atStart;
    private final List<BackfillId> backfills;
    private final Set<Integer> fills;
    private final Optional<Countdown> countdown;

    /** The end of the log when it was taken up. Rows that were written by then count as old rows. */
    private final CommitPoint judgedFrom;

    private final LostRows lost;

    private boolean backfillsDone;

    /** The backfills are done, and what they found has been judged. */
    private boolean filled;

    MigrationBuild(RunningMigration running, CommitPoint committed, LostRows.Marks marks) {
        lost = new LostRows(marks, running.progress());
        atStart = running;
        backfills = BackfillId.allIn(running.plan().transition());
        fills = running.plan().transition().fills();
        countdown = running.countdown();
        judgedFrom = running.migration().addsChecks() ? committed : CommitPoint.START;
    }

    long migration() {
        return atStart.migration().id();
    }

    PlanFootprint footprint() {
        return atStart.migration().footprint();
    }

    /** The way back from a rebuild is another build of the same migration. */
    boolean isOf(RunningMigration running) {
        return running.migration().id() == migration() && running.isUndoing() == atStart.isUndoing();
    }

    /** Empty for a hold that has nothing to build. */
    Optional<Integer> firstFill() {
        return fills.stream().min(Integer::compare);
    }

    Pacing pacing() {
        return atStart.migration().pacing();
    }

    /** Present for a rebuild. */
    Optional<Countdown> countdown() {
        return countdown;
    }

    boolean hasWorkLeft() {
        return !backfillsDone;
    }

    /** The writes that its checks must see are best computed at once, while the first backfills run. */
    boolean awaitsWritesAfter(CommitPoint computed) {
        return !filled && (backfillsDone || !computed.covers(judgedFrom));
    }

    boolean isFilled() {
        return filled;
    }

    /** Whether its new version can be read from the last epoch. */
    boolean isComplete() {
        return filled && !atStart.isUndoing();
    }

    /**
     * Takes note of an epoch. Checks are judged only once all is built and at the end of a transaction, as rows fail in
     * passing before.
     *
     * @param wholePoint where the epoch ended, if it can be published, and no part of an unfinished load is in these stores
     * @param rollBack is given the reason, if a row fails one of the migration's checks
     */
    FillProgress after(
            List<EpochReport> reports,
            Optional<CommitPoint> wholePoint,
            GraphVersion live,
            List<RowFailure> failures,
            Consumer<String> rollBack) {
        backfillsDone = reports.stream()
                .allMatch(report ->
                        report.outcome().filled() || report.builds().done().containsAll(backfills));
        boolean justFilled = !filled
                && backfillsDone
                && wholePoint.filter(point -> point.covers(judgedFrom)).isPresent();
        filled |= justFilled;
        // What was judged once is not judged again after a failover, or that alone could end a hold.
        Optional<String> obstacle = justFilled && !atStart.progress().finished()
                ? atStart.migration().obstacle(live, failures)
                : Optional.empty();
        obstacle.ifPresent(rollBack);
        var scans = new TreeMap<ScanId, ScanCount>();
        reports.stream()
                .map(EpochReport::builds)
                .reduce(BuildStatus::and)
                .ifPresent(status -> scans.putAll(status.scans()));
        scans.keySet().removeIf(scan -> !fills.contains(scan.fill()));
        lost.positions(scans);
        FillProgress progress =
                progress(justFilled && obstacle.isEmpty(), Map.of(), Map.of()).at(scans);
        for (EpochReport report : reports) {
            var scanned = new TreeMap<>(report.outcome().rowsScannedByFill());
            scanned.keySet().retainAll(fills);
            Map<Integer, Long> written = report.rowsWrittenFor(
                    atStart.plan().work().values().stream().flatMap(work -> work.stores().stream()));
            countdown.ifPresent(left -> left.count(scanned, written));
            progress = progress.then(progress(false, scanned, written));
        }
        return progress;
    }

    private FillProgress progress(boolean finished, Map<Integer, Long> scanned, Map<Integer, Long> written) {
        return new FillProgress(
                migration(), atStart.isUndoing(), finished, scanned, lost.among(scanned), written, Map.of());
    }
}
