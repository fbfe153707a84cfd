package dev.shunt.engine.build;

import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.engine.program.BackfillId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The time that a node's threads spend on each backfill. Safe from any thread. */
public final class Efforts {
    /** @param elapsedNanos with the waits for a core or a disk */
    public record Effort(long processorNanos, long elapsedNanos) {
        public Effort plus(Effort other) {
            return new Effort(processorNanos + other.processorNanos, elapsedNanos + other.elapsedNanos);
        }
    }

    private final ThreadMeter meter;
    private Map<BackfillId, Effort> unreported = new TreeMap<>();

    Efforts(ThreadMeter meter) {
        this.meter = meter;
    }

    /** Runs a step, and divides its time among these. Without a meter nothing counts, so that a simulated run is repeatable. */
    boolean measure(List<RunningBackfill> owners, BooleanSupplier step) {
        long startedAt = System.nanoTime();
        long usedBefore = meter.processorNanos();
        boolean result = step.getAsBoolean();
        long used = meter.processorNanos() - usedBefore;
        if (used > 0 && !owners.isEmpty()) {
            add(owners, new Effort(used / owners.size(), (System.nanoTime() - startedAt) / owners.size()));
        }
        return result;
    }

    private synchronized void add(List<RunningBackfill> owners, Effort each) {
        owners.forEach(owner -> unreported.merge(owner.backfill.id(), each, Effort::plus));
    }

    /** Since the last call. */
    synchronized Map<BackfillId, Effort> take() {
        Map<BackfillId, Effort> taken = unreported;
        unreported = new TreeMap<>();
        return taken;
    }
}
