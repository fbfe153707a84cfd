package dev.shunt.engine.guard;

import dev.shunt.value.Since;
import java.time.Duration;
import java.util.Optional;

/**
 * How much an epoch may do on one node beyond what its writes explain. Steps are the same on every node, however slow it is. Looking at a row is one step.
 *
 * @param ordinarySteps what each part of the dataflow may take for nothing
 * @param excessSteps what all parts together may take beyond that
 * @param allowanceMillis the time that all parts together may take, by the {@link Deadline}
 * @param aborts present if all nodes take back the writes of an epoch that fails in some store. Otherwise that ends their engines
 */
public record WorkLimit(
        long ordinarySteps,
        long excessSteps,
        @Since(ALLOWANCE_LEVEL) Optional<Long> allowanceMillis,
        @Since(ABORT_LEVEL) Optional<Boolean> aborts) {
    public static final int ALLOWANCE_LEVEL = 5;
    public static final int ABORT_LEVEL = 6;

    /** From this level on, nodes count an allowance by their own clocks, and so any epoch can be given one. */
    public static final int DEADLINE_LEVEL = 7;

    /** For which one write may hold up all views. The epoch must then be run again without the stores that took the time. */
    public static final Duration ALLOWANCE = Duration.ofSeconds(3);

    /** For writes that are known to be costly, or whose answer waits until they show. */
    public static final Duration LONGEST_ALLOWANCE = Duration.ofSeconds(7);

    public static final WorkLimit NONE = new WorkLimit(0, Long.MAX_VALUE);

    /** A changed entry is sent, probed, written and kept in memory until a checkpoint. */
    static final int STEPS_PER_ENTRY = 16;

    /** A store's old or new row is held until its readers have run. */
    static final int STEPS_PER_CHANGE = 4;

    /** A write may retract one entry and insert another, each of a few hundred bytes. */
    private static final int STEPS_PER_WRITE = 4 * STEPS_PER_ENTRY;

    public WorkLimit(long ordinarySteps, long excessSteps) {
        this(ordinarySteps, excessSteps, Optional.empty(), Optional.empty());
    }

    public static WorkLimit of(long rowsWritten, long excessEntries) {
        return new WorkLimit(rowsWritten * STEPS_PER_WRITE, excessEntries * STEPS_PER_ENTRY)
                .allowing(Optional.of(LONGEST_ALLOWANCE));
    }

    public WorkLimit allowing(Optional<Duration> time) {
        return new WorkLimit(ordinarySteps, excessSteps, time.map(Duration::toMillis), aborts);
    }

    public WorkLimit aborting() {
        return new WorkLimit(ordinarySteps, excessSteps, allowanceMillis, Optional.of(true));
    }
}
