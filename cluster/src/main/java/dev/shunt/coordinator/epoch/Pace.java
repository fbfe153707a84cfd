package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.estimate.Pacing;
import dev.shunt.ledger.Stretch;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;

/** Sizes epochs by how long the last ones took, so that a write appears soon however costly the graph is. */
public final class Pace {
    /** Two such epochs may be waiting when a node fails, and add to the failover both as they wait and as they replay. */
    private static final Duration EPOCH_TARGET = Duration.ofSeconds(1);

    private static final long LEAST_EPOCH_ROWS = 5_000;
    private static final long FIRST_EPOCH_ROWS = 100_000;

    /** Every write that is taken during a failover lengthens the replay that earlier ones are waiting for. */
    private static final long UNPUBLISHED_ROWS_DURING_RECOVERY = 20_000;

    /** After an epoch that took too long, one quick one says little. */
    private static final int EPOCHS_OF_CAUTION = 8;

    private final Limits limits;
    private final TrafficMeter meter;
    private final LoadPace loads;
    private long epochRows;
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

    public LoadPace loads() {
        return loads;
    }

    /** What was learnt of one dataflow says little about the next. */
    BuildPace begin(List<MigrationBuild> builds, Duration now) {
        var pacings = new TreeMap<Integer, Pacing>();
        builds.forEach(build -> build.firstFill().ifPresent(fill -> pacings.put(fill, build.pacing())));
        epochRows = Math.min(FIRST_EPOCH_ROWS, epochRows);
        return new BuildPace(pacings, limits, now);
    }

    /** What an epoch of writes has been taking. */
    public Duration plainEpoch() {
        return plainEpoch;
    }

    public long epochRows() {
        return epochRows;
    }

    /** At most what so many written rows take to compute. */
    Duration timeFor(long rows) {
        return EPOCH_TARGET.multipliedBy(rows).dividedBy(epochRows);
    }

    /** Writers wait beyond this, as more could not be shown within the promised time. */
    public long unpublishedRows(boolean recovering) {
        return Math.min(2 * epochRows, recovering ? UNPUBLISHED_ROWS_DURING_RECOVERY : Long.MAX_VALUE);
    }

    /** A large load's rows are kept apart, or their cost would be taken for that of the other writers'. */
    void observe(Duration took, Stretch writes) {
        if (writes.includesLoad()) {
            long logged = writes.portions().stream()
                    .mapToLong(portion -> portion.changes().rows())
                    .sum();
            Duration ofLogged = timeFor(logged);
            loads.observe(Collections.max(List.of(took.minus(ofLogged), took.dividedBy(4))), writes);
        }
        long others = writes.rows() - writes.largeLoadRows();
        if (writes.largeLoadRows() == 0) {
            observe(took, others);
        } else if (others >= Math.min(writes.largeLoadRows(), epochRows / 2)) {
            observe(Collections.max(List.of(took.minus(LoadPace.PART_TARGET), took.dividedBy(4))), others);
        }
    }

    private void observe(Duration took, long rowsWritten) {
        double headroom = (double) EPOCH_TARGET.toNanos() / Math.max(1, took.toNanos());
        if (headroom < 1) {
            resize(Math.min(epochRows, rowsWritten * headroom));
            cautiousEpochs = EPOCHS_OF_CAUTION;
        } else if (2 * rowsWritten >= epochRows) {
            resize(epochRows * Math.min(headroom, cautiousEpochs > 0 ? 1.1 : 2));
            cautiousEpochs = Math.max(0, cautiousEpochs - 1);
        }
        plainEpoch = plainEpoch.plus(took).dividedBy(2);
    }

    private void resize(double rows) {
        epochRows = Math.clamp((long) rows, Math.min(LEAST_EPOCH_ROWS, limits.epochRows()), limits.epochRows());
    }
}
