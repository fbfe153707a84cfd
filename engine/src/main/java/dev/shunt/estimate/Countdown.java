package dev.shunt.estimate;

import dev.shunt.change.Estimate;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Revises an estimate by what the fills of a transition have done so far. */
public final class Countdown {
    /** The rows are estimated too, so some work is taken to be left until the migration ends. */
    private static final double MOST_DONE = 0.95;

    private final Estimate estimate;
    private final boolean isHeldBack;
    private final long sinceMillis;
    /** Those of the transition's stores and fills. The way back from a rebuild must not count the way there. */
    private final Set<Integer> numbers = new HashSet<>();

    private long rowsScanned;
    private long rowsWritten;

    public Countdown(Estimate estimate, Pacing pacing, Dataflow transition, long sinceMillis) {
        this.estimate = estimate;
        isHeldBack = pacing.allowedRowsPerSecond().isPresent();
        this.sinceMillis = sinceMillis;
        for (Store store : transition.stores()) {
            if (store instanceof Store.Derived derived) {
                numbers.add(store.id().number());
                derived.inputs().forEach(input -> input.fill().ifPresent(numbers::add));
            }
        }
    }

    public void count(Map<Integer, Long> rowsScannedByFill, Map<Integer, Long> rowsWrittenByStore) {
        rowsScanned += sum(rowsScannedByFill);
        rowsWritten += sum(rowsWrittenByStore);
    }

    /** The rest is expected to go at a mean of the estimated speed and that seen, which counts by the part done. */
    public long dueAtMillis(long nowMillis) {
        double done = Math.min(MOST_DONE, partDone());
        double whole = nowMillis - sinceMillis + (1 - done) * 1000 * estimate.seconds();
        return nowMillis + Math.round((1 - done) * whole);
    }

    /** A share of the cluster holds back the scans, which then take nearly all the time. A backfill's rows count as written only after them. */
    private double partDone() {
        return isHeldBack
                ? rowsScanned / (1.0 + estimate.rowsRead())
                : Steps.ofBackfill(rowsScanned, rowsWritten)
                        / (1 + Steps.ofBackfill(estimate.rowsRead(), estimate.rowsWritten()));
    }

    private long sum(Map<Integer, Long> rows) {
        return rows.entrySet().stream()
                .filter(entry -> numbers.contains(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}
