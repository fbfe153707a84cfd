package dev.shunt.coordinator.epoch;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Stretch;
import dev.shunt.protocol.RowPrice;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Holds the writes that no checkpoint has yet, in the seconds of work that the workers measure for such rows. Time at barriers is not in
 * it, as fewer rows would not shorten that. A write moves from waiting to running to unsaved, and leaves with a recorded checkpoint.
 * {@link WindowFill} has the limits. See journal/write-window.md.
 */
public final class WriteWindow {
    /** Less work than this in an epoch says nothing about the prices. */
    private static final double TELLING_SECONDS = 0.25;

    /** An epoch that fills caches or compiles a dataflow may cost so many times the usual. */
    private static final double TIMES_WHEN_COLD = 3;

    /** Of a replay's wait for a cold disk. It is also the shortest time between checkpoints for that reason. */
    private static final long COLD_MILLIS_AT_RISK = 1_000;

    /** In seconds of work. That is 6 s on the busiest node, and a silent one is found in 3.5. */
    private static final double TWO_EPOCHS_AND_A_REPLAY = 2.4;

    private static final long FIRST_EPOCH_ROWS = 100_000;
    private static final long LEAST_EPOCH_ROWS = 5_000;

    /**
     * What is known of an epoch's writes before they are computed.
     *
     * @param end that of its last transaction, which may take further epochs
     * @param transactions those that the window has. It lacks any that an earlier generation computed, or that the log has yet to answer for
     * @param seconds their work, by the prices
     * @param unpricedRows those of the epoch's rows for which no price has been measured
     */
    record Forecast(
            CommitPoint end, List<WriteSize> transactions, double seconds, long unpricedRows, boolean isUntried) {}

    private record Write(CommitPoint point, WriteSize size) {}

    private final long mostEpochRows;
    private final RowPrices prices;
    private final UntriedWrites untried;
    private final FixedWork fixed = new FixedWork();
    private final LastingWork lasting = new LastingWork();
    private final Stalls stalls = new Stalls();
    private final RecentRows recent = new RecentRows();

    private final Deque<WriteSize> onTheirWay = new ArrayDeque<>();
    private final Deque<Write> waiting = new ArrayDeque<>();
    private final Deque<Write> running = new ArrayDeque<>();

    /** With those on their way. */
    private final PendingRows waitingRows = new PendingRows();

    private final PendingRows runningRows = new PendingRows();
    private UnsavedWork beingSaved = UnsavedWork.NONE;
    private UnsavedWork sinceCut = UnsavedWork.NONE;

    private CommitPoint newest = CommitPoint.START;
    private CommitPoint taken = CommitPoint.START;

    /** The furthest that any generation has come. */
    private CommitPoint computed = CommitPoint.START;

    /** The ends of the epoch that the last generation left unfinished, and of the log at that time. */
    private List<CommitPoint> replayEnds = List.of();

    /** A transaction may take several epochs. These are of all since the last that ended one. */
    private double endedWorkSeconds;

    private double runningWorkSeconds;
    private long fullEpochRows = FIRST_EPOCH_ROWS;

    /** Whether that work includes more than the rows' usual cost. */
    private boolean inflated;

    /** The seconds for which a replay would wait for a disk, for each second of writes. */
    private double coldPrice;

    private boolean measured = true;
    private boolean lastWasOverfull;
    private boolean replaying = true;
    private boolean recovering = true;
    private boolean canBeSaved = true;
    private Optional<Duration> fullSince = Optional.empty();

    WriteWindow(long mostEpochRows, List<RowPrice> known) {
        this.mostEpochRows = mostEpochRows;
        prices = new RowPrices(mostEpochRows, known);
        untried = new UntriedWrites(prices);
    }

    /** For a new coordinator: what its predecessors committed up to a point, and no checkpoint holds. */
    void inherit(CommitPoint point, WriteSize size) {
        sinceCut = UnsavedWork.inUsualEpochs(size.total(), secondsFor(size));
        newest = point;
        computed = point;
        replayEnds = List.of(point);
    }

    public WindowFill fill(Duration now) {
        double expected = prices.secondsFor(runningRows.byTable());
        UnsavedWork unsaved = beingSaved.plus(sinceCut);
        double overrun = overrun();
        UnsavedWork current = UnsavedWork.of(runningRows.total(), overrun * expected);
        UnsavedWork next = UnsavedWork.of(waitingRows.total(), overrun * prices.secondsFor(waitingRows.byTable()));
        UnsavedWork replay = unsaved.plus(current).plus(next);
        return new WindowFill(
                inEpochs(current),
                inEpochs(next),
                canBeSaved && replay.rows() > 0 ? secondsToReplay(replay, current.plus(next)) : 0,
                fullSince.map(now::minus).orElse(Duration.ZERO),
                recovering);
    }

    /** Why a committed write should not be acknowledged before it shows. */
    public Optional<Slowdown> againstAnswering(CommitPoint point, Duration now) {
        if (untried.anyUpTo(point)) {
            return Optional.of(Slowdown.UNTRIED_TRANSACTION);
        }
        return isStalled(now) ? Optional.of(Slowdown.STALLED) : fill(now).againstAnswering();
    }

    public boolean isStalled(Duration now) {
        return stalls.isStalled(now);
    }

    /** Whether there would be room for the write if only its own tables had been written. */
    public boolean hasRoomBesideItsOwnTables(WriteSize size) {
        var rows = new HashMap<>(size.rows());
        rows.replaceAll((table, own) -> own
                + waitingRows.byTable().getOrDefault(table, 0L)
                + runningRows.byTable().getOrDefault(table, 0L));
        long total = rows.values().stream().mapToLong(Long::longValue).sum();
        return inEpochs(UnsavedWork.of(total, overrun() * prices.secondsFor(rows))) <= 2;
    }

    /** Whether the waiting writes are worth an epoch, however soon after the last. */
    public boolean hasAFullEpoch() {
        return inEpochs(UnsavedWork.of(waitingRows.total(), prices.secondsFor(waitingRows.byTable()))) >= 0.5;
    }

    /** The write is on its way to the log, until {@link #appended}. */
    public void appending(WriteSize size) {
        onTheirWay.addLast(size);
        waitingRows.add(size);
    }

    public void appended(WriteSize size) {
        onTheirWay.removeFirstOccurrence(size);
        waitingRows.remove(size);
    }

    /** A transaction that is sent again after its commit counts once. */
    public void committed(CommitPoint point, WriteSize size, Duration now) {
        if (newest.covers(point)) {
            return;
        }
        untried.committed(newest, point, size, now);
        stalls.committed(point, now);
        recent.add(size, now);
        newest = point;
        if (!computed.covers(point)) {
            waiting.addLast(new Write(point, size));
            waitingRows.add(size);
            takeUpTo(taken);
        }
    }

    /** Reads now see this point. Call it often, as it also notes since when the window has been full. */
    public void published(CommitPoint point, long generation, Duration now) {
        untried.published(point, now);
        stalls.published(point, generation, now);
        newest = newest.covers(point) ? newest : point;
        fullSince =
                fill(now).againstAnswering().filter(_ -> !replaying).flatMap(_ -> fullSince.or(() -> Optional.of(now)));
    }

    /** The next one starts from the recorded checkpoint. */
    void generationEnded() {
        replayEnds = running.isEmpty() ? List.of(newest) : List.of(taken, newest);
        takeBackTo(CommitPoint.START);
        sinceCut = beingSaved.plus(sinceCut);
        beingSaved = UnsavedWork.NONE;
        lasting.generationEnded();
        endedWorkSeconds = 0;
        replaying = true;
        recovering = true;
        canBeSaved = true;
    }

    /** The writes after this point have not been computed after all. What they cost says nothing about the next try. */
    void takeBackTo(CommitPoint point) {
        while (!running.isEmpty() && !point.covers(running.getLast().point)) {
            Write write = running.removeLast();
            runningRows.remove(write.size);
            waiting.addFirst(write);
            waitingRows.add(write.size);
        }
        taken = point;
        runningWorkSeconds = 0;
    }

    /** @param isCold whether it is its generation's first, or brings a new dataflow */
    void epochStarted(CommitPoint end, boolean isCold) {
        inflated |= isCold;
        takeUpTo(end);
    }

    void backfillsRun(boolean any) {
        lasting.backfillsRun(any);
    }

    /** What the running epoch has cost so far. */
    void epochHasCost(EpochCost cost) {
        runningWorkSeconds = lasting.secondsOf(cost);
        measured = cost.measured();
    }

    void epochEnded(Stretch writes, EpochCost cost) {
        runningWorkSeconds = 0;
        measured = cost.measured();
        boolean overfull = cost.workSeconds() > WindowFill.EPOCH_SECONDS;
        // The clock cannot tell dear rows from a slow barrier, so it raises the prices only if it does so twice.
        inflated |= !measured && !(overfull && lastWasOverfull);
        lastWasOverfull = overfull;
        if (writes.largeLoadRows() == 0) {
            endedWorkSeconds += lasting.secondsOf(cost);
            if (runningRows.total() > 0) {
                lasting.learn(cost);
            }
        } else if (runningRows.total() >= writes.largeLoadRows()) {
            endedWorkSeconds += cost.without(PartSize.TARGET_SECONDS).workSeconds();
        } else {
            // Most of the work was the load's, whose parts have their own size. The others' rows pass at their price.
            endedWorkSeconds += Math.min(cost.workSeconds(), prices.secondsFor(runningRows.byTable()));
            inflated = true;
        }
        if (writes.endsTransaction()) {
            settle(writes.end());
        }
    }

    double secondsFor(WriteSize size) {
        return prices.secondsFor(size.rows());
    }

    /** About how many rows of the usual tables make a full epoch. */
    public long rowsOfAFullEpoch() {
        return Math.min(Math.max(fullEpochRows, LEAST_EPOCH_ROWS), mostEpochRows);
    }

    /** Only a checkpoint lessens the replay, so nobody waits for that while none can be taken. */
    void checkpointsArePossible(boolean possible) {
        canBeSaved = possible;
    }

    /** Early enough that it can be saved before anybody has to wait. */
    boolean wantsACheckpoint(Duration sinceLast) {
        return sinceCut.secondsToReplay(mostEpochRows) >= WindowFill.SECONDS / 2
                || Math.min(1, coldPrice) * sinceLast.toMillis() >= COLD_MILLIS_AT_RISK;
    }

    /** A replay does in one epoch the work of so many full ones, each of which had a limit of its own, and on as few as half the nodes. */
    double epochsInTheReplay() {
        // A coordinator that has begun from a snapshot knows no prices, and takes the window to have been full.
        double seconds =
                prices.all().isEmpty() && sinceCut.rows() > 0 ? 2 * WindowFill.SECONDS : sinceCut.secondsApart();
        return 1 + 2 * seconds / WindowFill.EPOCH_SECONDS;
    }

    /** It brings checkpoints forward, and holds no writer: that cost three tenths of the rate. See journal/landing-warm.md. */
    void replayWouldRead(double secondsASecond) {
        coldPrice = secondsASecond;
    }

    void checkpointCut() {
        // In the middle of a replay, a checkpoint holds only a part of what earlier generations computed.
        if (!replaying) {
            beingSaved = sinceCut;
            sinceCut = UnsavedWork.NONE;
        }
    }

    void checkpointRecorded() {
        beingSaved = UnsavedWork.NONE;
        fullSince = Optional.empty();
        recovering = replaying;
    }

    List<RowPrice> prices() {
        return prices.all();
    }

    /**
     * Rows may cost far more from now on. Traffic that goes on shows that within an epoch, so it keeps its prices. But a load from before
     * there were any views must not let the next one in at once.
     */
    void dataflowChanged(Predicate<StoreId> remains, Duration now) {
        prices.keepOnly(remains);
        untried.keepOnly(remains);
        prices.trustNoFurtherThan(table -> recent.of(table, now));
    }

    /** The tables of which one transaction, that ends between the two points, has more rows than are known to show in time. */
    List<StoreId> untriedBetween(CommitPoint from, CommitPoint to, Duration now) {
        return untried.tablesBetween(from, to, newest.covers(to) ? List.of() : onTheirWay, now);
    }

    /** For the epoch that has just started. */
    Forecast forecast(CommitPoint from, CommitPoint to, long rows, Duration now) {
        return new Forecast(
                to,
                running.stream()
                        .filter(write -> !from.covers(write.point))
                        .map(Write::size)
                        .toList(),
                prices.secondsFor(runningRows.byTable()),
                Math.max(0, rows - prices.pricedOf(runningRows.byTable())),
                !untriedBetween(from, to, now).isEmpty());
    }

    /** Where an epoch from this point should end: no write waits for an untried or a costly one behind it, nor in a replay for much younger ones. */
    Optional<CommitPoint> latestEndAfter(CommitPoint from) {
        return Stream.of(untried.endBefore(from).stream(), endBeforeACostlyWrite().stream(), replayEnds.stream())
                .flatMap(ends -> ends)
                .filter(end -> !from.covers(end))
                .min(Comparator.naturalOrder());
    }

    /** Such a write overfills an epoch by itself. Those ahead of it may have waited for room already, for as long as it will take. */
    private Optional<CommitPoint> endBeforeACostlyWrite() {
        Optional<CommitPoint> end = Optional.empty();
        for (Write write : waiting) {
            if (secondsFor(write.size) > WindowFill.EPOCH_SECONDS) {
                return end;
            }
            end = Optional.of(write.point);
        }
        return Optional.empty();
    }

    /**
     * A replay is quicker than epochs beside a backfill. But a write may have waited for two of those before the fault, so that is
     * counted on only as far as the three together fit.
     */
    private double secondsToReplay(UnsavedWork all, UnsavedWork unseen) {
        double crowded = fixed.seconds() + all.secondsToReplay(mostEpochRows);
        double alone = crowded / lasting.crowding();
        double inAll = 2 * fixed.seconds() + unseen.secondsApart() + alone;
        return Math.clamp(WindowFill.SECONDS * inAll / TWO_EPOCHS_AND_A_REPLAY, alone, crowded);
    }

    /** An epoch is full by its work, or by the memory that its rows take. */
    private double inEpochs(UnsavedWork writes) {
        return Math.max(writes.secondsApart() / WindowFill.EPOCH_SECONDS, (double) writes.rows() / mostEpochRows);
    }

    /** An epoch that has already cost more than was expected shows that the prices are so many times too low. */
    private double overrun() {
        double expected = prices.secondsFor(runningRows.byTable()) + (replaying ? sinceCut.secondsApart() : 0);
        double allowed = Math.max(TELLING_SECONDS, expected) * (inflated || !measured ? TIMES_WHEN_COLD : 1);
        return Math.max(1, (endedWorkSeconds + runningWorkSeconds - fixed.seconds()) / allowed);
    }

    private void takeUpTo(CommitPoint end) {
        taken = end;
        while (!waiting.isEmpty() && end.covers(waiting.getFirst().point)) {
            Write write = waiting.removeFirst();
            waitingRows.remove(write.size);
            running.addLast(write);
            runningRows.add(write.size);
        }
    }

    /** A replay also computes rows that have left {@code running} long ago, so its work teaches nothing. */
    private void settle(CommitPoint end) {
        if (runningRows.total() > 0) {
            long rows = runningRows.total();
            if (measured && !replaying && !inflated) {
                fixed.learn(rows, endedWorkSeconds);
            }
            double ofRows = EpochCost.rest(endedWorkSeconds, fixed.seconds());
            if (replaying || inflated) {
                prices.learnIfCheap(runningRows.byTable(), ofRows);
            } else {
                prices.learn(runningRows.byTable(), ofRows);
            }
            double priced = prices.secondsFor(runningRows.byTable());
            // A replay pays an epoch's fixed work only once, and is not cold for as long.
            sinceCut = sinceCut.plus(UnsavedWork.of(rows, Math.min(ofRows, priced + RowPrices.FIXED_SECONDS)));
            if (endedWorkSeconds >= TELLING_SECONDS || 4 * rows > fullEpochRows) {
                fullEpochRows = (long) (rows * WindowFill.EPOCH_SECONDS / Math.max(priced, TELLING_SECONDS));
            }
        }
        running.forEach(write -> runningRows.remove(write.size));
        running.clear();
        endedWorkSeconds = 0;
        inflated = false;
        replaying = !end.covers(computed);
        computed = replaying ? computed : end;
    }
}
