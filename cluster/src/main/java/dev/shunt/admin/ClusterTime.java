package dev.shunt.admin;

import java.time.Duration;
import java.time.Instant;

/**
 * The time of day by which the coordinator goes.
 *
 * @param isConfirmed whether a majority of the nodes' clocks bears it out just now
 */
public record ClusterTime(Instant instant, boolean isConfirmed) {
    /** More than two coordinators differ by while the clocks are right. */
    private static final Duration MOST_LEAD = Duration.ofSeconds(5);

    public ClusterTime notBefore(Instant floor) {
        return instant.isBefore(floor) ? new ClusterTime(floor, isConfirmed) : this;
    }

    /** Whether a time that has been logged is so far ahead that one of the two must be wrong. */
    public boolean contradicts(Instant logged) {
        return logged.isAfter(instant.plus(MOST_LEAD));
    }
}
