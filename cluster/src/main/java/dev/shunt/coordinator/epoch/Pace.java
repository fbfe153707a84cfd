package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.estimate.Pacing;
import dev.shunt.ledger.Stretch;
import dev.shunt.protocol.Portion;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;

/** Sizes epochs by how long the last ones took, so that a write appears soon however costly the graph is. */
public final class Pace {
    /** For an epoch's rows. Two such may be waiting when a node fails, and add to the failover both as they wait and as they replay. */
    private static final double TARGET_SECONDS = 1;

    /** One shorter epoch may have met a pause or cold caches, and says nothing about rows unless the next is long too. */
    private static final double SECONDS_BEYOND_CHANCE = 3;

    /** No epoch shows what more than so many times its rows would take. */
    private static final long MOST_GROWTH = 4;

    private static final long LEAST_EPOCH_ROWS = 5_000;
    private static final long FIRST_EPOCH_ROWS = 100_000;

    /** Every write that is taken during a failover lengthens the replay that earlier ones are waiting for. */
    private static final long UNPUBLISHED_ROWS_DURING_RECOVERY = 20_000;

    /** After an epoch that took far too long, one quick one says little. */
    private static final int EPOCHS_OF_CAUTION = 8;

    /** Room for more than the first epochs' rows rests on what rows have been costing, which a lag like this puts in doubt. */
    private static final Duration LONGEST_LAG = Duration.ofSeconds(3);

    private final Limits limits;
    private final TrafficMeter meter;
    private final LoadPace loads;
    private final FixedCost fixedCost = new FixedCost();
    private final LagWindow window = new LagWindow();
    private long epochRows;

    /** The size of an epoch when the waiting writes were let in. */
    private long admittedEpochRows;

    /** Those that have been coming through the log for each epoch. */
    private long usualRows;

    private boolean lastWasTooLong;
    private double rowsThatFitBefore;
    private int cautiousEpochs;
    private Duration plainEpoch = Duration.ZERO;

    public Pace(Limits limits, Duration now) {
        this.limits = limits;
        meter = new TrafficMeter(now);
        loads = new LoadPace(limits);
        epochRows = Math.min(FIRST_EPOCH_ROWS, limits.epochRows());
    }

    public TrafficMeter meter() {
        return meter;
    }

    public LagWindow window() {
        return window;
    }

    public LoadPace loads() {
        return loads;
    }

    /** What was learnt of one dataflow says little about the next. */
    BuildPace begin(List<MigrationBuild> builds, Duration now) {
        var pacings = new TreeMap<Integer, Pacing>();
        builds.forEach(build -> build.firstFill().ifPresent(fill -> pacings.put(fill, build.pacing())));
        epochRows = Math.min(Math.max(FIRST_EPOCH_ROWS, MOST_GROWTH * usualRows), epochRows);
        return new BuildPace(pacings, limits, now);
    }

    /** What an epoch of writes has been taking. */
    public Duration plainEpoch() {
        return plainEpoch;
    }

    public long epochRows() {
        return epochRows;
    }

    /** Writes that were let in for larger epochs must not each wait for the fixed cost of many small ones. */
    long rowsToTake(long waiting) {
        admittedEpochRows = waiting > 2 * epochRows ? Math.max(admittedEpochRows, epochRows) : epochRows;
        return admittedEpochRows;
    }

    /** At most what so many written rows take to compute. */
    Duration timeFor(long rows) {
        return Duration.ofNanos((long) (1e9 * TARGET_SECONDS * rows / epochRows));
    }

    /** Writers wait beyond this, as more could not be shown within the promised time. */
    public long unpublishedRows(boolean recovering) {
        return Math.min(
                2 * epochRows,
                recovering ? Math.max(UNPUBLISHED_ROWS_DURING_RECOVERY, MOST_GROWTH * usualRows) : Long.MAX_VALUE);
    }

    /** Whether writers should wait though no epoch has ended that would say so. */
    boolean isOverdue(long uncomputedRows, Duration lag) {
        return uncomputedRows >= 2 * FIRST_EPOCH_ROWS && lag.compareTo(LONGEST_LAG) >= 0;
    }

    /** A large load's rows are kept apart, or their cost would be taken for that of the other writers'. */
    void observe(Duration took, Stretch writes) {
        long logged = writes.rows()
                - writes.portions().stream().mapToLong(Portion::filedRows).sum();
        usualRows = logged == 0 ? usualRows : (usualRows + logged) / 2;
        if (writes.includesLoad()) {
            loads.observe(Collections.max(List.of(took.minus(timeFor(logged)), took.dividedBy(4))), writes);
        }
        long others = writes.rows() - writes.largeLoadRows();
        if (writes.largeLoadRows() == 0) {
            observe(took, others);
        } else if (others >= Math.min(writes.largeLoadRows(), epochRows / 2)) {
            observe(Collections.max(List.of(took.minus(PartSize.TARGET), took.dividedBy(4))), others);
        }
    }

    private void observe(Duration took, long rows) {
        plainEpoch = plainEpoch.plus(took).dividedBy(2);
        if (rows == 0) {
            return;
        }
        double seconds = Math.max(1, took.toNanos()) / 1e9;
        fixedCost.observe(rows, seconds, 4 * rows >= 3 * epochRows);
        double rowsThatFit = rows * TARGET_SECONDS / fixedCost.secondsOfRowsIn(seconds);
        boolean tooLong = rowsThatFit < rows;
        if (seconds > SECONDS_BEYOND_CHANCE) {
            resize(Math.min(epochRows, rows * TARGET_SECONDS / seconds));
            cautiousEpochs = EPOCHS_OF_CAUTION;
        } else if (tooLong && lastWasTooLong) {
            resize(Math.max(rowsThatFit, Math.min(epochRows, rowsThatFitBefore)));
        } else if (MOST_GROWTH * rows > epochRows) {
            double most = Math.clamp((long) (epochRows * (cautiousEpochs > 0 ? 1.1 : 2)), rows, MOST_GROWTH * rows);
            resize(Math.max(epochRows, Math.min(rowsThatFit, most)));
            cautiousEpochs = Math.max(0, cautiousEpochs - 1);
        }
        lastWasTooLong = tooLong;
        rowsThatFitBefore = rowsThatFit;
    }

    private void resize(double rows) {
        epochRows = Math.clamp((long) rows, Math.min(LEAST_EPOCH_ROWS, limits.epochRows()), limits.epochRows());
    }
}
