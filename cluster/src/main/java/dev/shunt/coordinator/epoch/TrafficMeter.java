package dev.shunt.coordinator.epoch;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Observations;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The present rate of writes to each store, and how busy they keep the cluster. Epochs of migrations and loads do not count. */
public final class TrafficMeter {
    private static final Duration WINDOW = Duration.ofSeconds(2);

    /** After so long without a write, the last ones were a bulk load that has ended, and not a rate. */
    private static final Duration QUIET = Duration.ofSeconds(1);

    /** {@code span} runs from the end of the epoch before. */
    private record Epoch(Duration span, Duration took, long rowsSent, List<Map<StoreId, Long>> rowsWritten) {}

    private final Deque<Epoch> epochs = new ArrayDeque<>();
    private Duration covered = Duration.ZERO;
    private Duration lastEpochAt;
    private Duration lastWriteAt;
    private CommitPoint committed = CommitPoint.START;

    public TrafficMeter(Duration now) {
        lastEpochAt = now;
        lastWriteAt = now;
    }

    public void committed(Duration now, CommitPoint point) {
        if (!committed.covers(point)) {
            committed = point;
            lastWriteAt = now;
        }
    }

    /** Writers that are held back have not ended, though nothing is committed. */
    public void writersWait(Duration now) {
        lastWriteAt = now;
    }

    void skipEpoch(Duration now) {
        lastEpochAt = now;
    }

    public void countEpoch(Duration now, Duration took, long rowsSent, List<Map<StoreId, Long>> rowsWritten) {
        epochs.add(new Epoch(now.minus(lastEpochAt), took, rowsSent, rowsWritten));
        covered = covered.plus(epochs.getLast().span);
        lastEpochAt = now;
        while (covered.minus(epochs.getFirst().span).compareTo(WINDOW) >= 0) {
            covered = covered.minus(epochs.removeFirst().span);
        }
    }

    public Observations.Traffic traffic(Duration now) {
        if (now.minus(lastWriteAt).compareTo(QUIET) > 0) {
            return Observations.Traffic.NONE;
        }
        double seconds = Math.max(covered.toMillis(), WINDOW.toMillis()) / 1000.0;
        var rates = new LinkedHashMap<StoreId, Double>();
        double busySeconds = 0;
        for (Epoch epoch : epochs) {
            busySeconds += epoch.took.toMillis() / 1000.0;
            epoch.rowsWritten.forEach(
                    node -> node.forEach((store, rows) -> rates.merge(store, rows / seconds, Double::sum)));
        }
        return new Observations.Traffic(
                Math.min(1, busySeconds / seconds),
                busySeconds / Math.max(1, epochs.size()),
                rates,
                epochs.stream().mapToLong(Epoch::rowsSent).sum() / seconds);
    }
}
