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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** How far one migration's backfills have come in this generation. Others may be building in the same epochs. */
final class MigrationBuild {
    enum Activity {
        /** Some are still to run, and none does. */
        BETWEEN_BACKFILLS,
        /** Only catch-ups run, and they have missed nothing. */
        CATCHING_UP,
        OTHER
    }

    private final RunningMigration atStart;
    private final List<BackfillId> backfills;
    private final Set<Integer> fills;
    private final Optional<Integer> firstFill;
    private final Optional<Countdown> countdown;

    /** The end of the log when it was taken up. Rows that were written by then count as old rows. */
    private final CommitPoint judgedFrom;

    private final LostRows lost;
    private final SideBackfills sideBackfills;
    private final CatchUps catchUps;

    /** The backfills that this generation has seen attached. If one runs again, it is only to catch up. */
    private final Set<BackfillId> attachedOnce = new HashSet<>();

    private final Set<BackfillId> underWay = new HashSet<>();

    /** Those under way that have missed writes, and so must run once more. */
    private final Set<BackfillId> behind = new HashSet<>();

    private boolean atWholePoint;

    private boolean backfillsDone;

    /** The backfills are done, and what they found has been judged. */
    private boolean filled;

    private Optional<CommitPoint> filledAt = Optional.empty();

    MigrationBuild(RunningMigration running, CommitPoint committed, LostRows.Marks marks, CatchUps catchUps) {
        this.catchUps = catchUps;
        sideBackfills = new SideBackfills(running.migration().id(), running.plan());
        lost = new LostRows(marks, running.progress(), sideBackfills.checks());
        atStart = running;
        backfills = BackfillId.allIn(running.plan().transition());
        fills = running.plan().transition().fills();
        firstFill = fills.stream().min(Integer::compare);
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

    Set<Integer> fills() {
        return fills;
    }

    /** Empty for a hold that has nothing to build. */
    Optional<Integer> firstFill() {
        return firstFill;
    }

    Pacing pacingAt(long nowMillis) {
        return atStart.migration().mustHurryAt(nowMillis)
                ? Pacing.FREE
                : atStart.migration().pacing();
    }

    /** Present for a rebuild. */
    Optional<Countdown> countdown() {
        return countdown;
    }

    boolean hasWorkLeft() {
        return !backfillsDone;
    }

    /** The same, unless it must not begin to catch up yet. */
    boolean hasWorkAt(CommitPoint point) {
        return hasWorkLeft() && !(mayMissEpochs() && catchUps.standsStillAt(atStart, point));
    }

    /**
     * Whether its stores are to miss the epoch between these points, in which none of its backfills starts either. One that is outpaced
     * works in rounds: if two catch-ups took turns at being behind, it would never be level.
     */
    boolean missesEpoch(CommitPoint from, CommitPoint to) {
        return mayMissEpochs()
                && (catchUps.standsStillAt(atStart, from)
                        || (catchUps.isOutpaced(atStart) && !(from.covers(to) && behind.isEmpty())));
    }

    /** Safety: never once the ledger has it finished, or may come to by a checkpoint of this generation. A swap may then be logged at any time. */
    boolean mayMissEpochs() {
        return !filled && !atStart.progress().finished();
    }

    /** For an epoch that it misses. Returns the backfills that the order must name. */
    List<BackfillId> fallBehind() {
        behind.addAll(underWay);
        return backfills;
    }

    /** Whether it would miss the next writes, but could soon swap, or start a further stage, if those waited. */
    boolean wantsAGapAt(CommitPoint point) {
        if (!catchUps.isOutpaced(atStart) || !atWholePoint || catchUps.standsStillAt(atStart, point)) {
            return false;
        }
        return filled ? filledAt.equals(Optional.of(point)) : !awaitsWritesAfter(point) && activity() != Activity.OTHER;
    }

    void gapWasTooShort() {
        catchUps.gapWasTooShort(atStart);
    }

    private Activity activity() {
        if (backfillsDone || !behind.isEmpty() || !attachedOnce.containsAll(underWay)) {
            return Activity.OTHER;
        }
        return underWay.isEmpty() ? Activity.BETWEEN_BACKFILLS : Activity.CATCHING_UP;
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
        filledAt = justFilled ? wholePoint : filledAt;
        atWholePoint = wholePoint.isPresent();
        // What was judged once is not judged again after a failover, a catch-up or a restart, or that could end a hold.
        Optional<String> obstacle = justFilled && !atStart.progress().finished() && !atStart.hasBeenHeld()
                ? atStart.migration().obstacle(live, failures)
                : Optional.empty();
        obstacle.ifPresent(rollBack);
        var scans = new TreeMap<ScanId, ScanCount>();
        Optional<BuildStatus> builds = reports.stream().map(EpochReport::builds).reduce(BuildStatus::and);
        builds.ifPresent(status -> {
            scans.putAll(status.scans());
            follow(status);
        });
        scans.keySet().removeIf(scan -> !fills.contains(scan.fill()));
        lost.positions(scans);
        FillProgress progress = progress(justFilled && obstacle.isEmpty(), Map.of(), Map.of(), Map.of())
                .at(scans);
        var readAgain = new TreeMap<ScanId, Long>();
        for (EpochReport report : reports) {
            var scanned = new TreeMap<>(report.outcome().rowsScannedByFill());
            scanned.keySet().retainAll(fills);
            Map<Integer, Long> written = report.rowsWrittenFor(
                    atStart.plan().work().values().stream().flatMap(work -> work.stores().stream()));
            countdown.ifPresent(left -> left.count(scanned, written));
            Map<ScanId, Long> again = lost.among(scanned);
            again.forEach((scan, rows) -> readAgain.merge(scan, rows, Long::sum));
            progress = progress.then(progress(false, scanned, LostRows.byFill(again), written));
        }
        sideBackfills.readAgain(readAgain);
        builds.map(BuildStatus::done).ifPresent(sideBackfills::attached);
        return progress;
    }

    private void follow(BuildStatus status) {
        underWay.removeAll(status.running());
        attachedOnce.addAll(underWay);
        attachedOnce.addAll(status.done());
        underWay.clear();
        backfills.stream().filter(status.running()::contains).forEach(underWay::add);
        behind.retainAll(underWay);
        catchUps.follow(atStart, activity());
    }

    private FillProgress progress(
            boolean finished, Map<Integer, Long> scanned, Map<Integer, Long> again, Map<Integer, Long> written) {
        return new FillProgress(migration(), atStart.isUndoing(), finished, scanned, again, written, Map.of());
    }
}
