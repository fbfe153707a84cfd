package dev.shunt.protocol;

import java.time.Duration;

/**
 * What one node has spent on an epoch. Time at barriers, where it waits for the others, is in neither figure.
 *
 * @param busyNanos the time in which at least one of the epoch's tasks ran
 * @param processorNanos what that would have been if no task had waited for a core or a disk
 */
public record EpochWork(EpochId epoch, long busyNanos, long processorNanos) {
    public static final int LEVEL = 6;

    public Duration busy() {
        return Duration.ofNanos(busyNanos);
    }

    public Duration processor() {
        return Duration.ofNanos(processorNanos);
    }
}
