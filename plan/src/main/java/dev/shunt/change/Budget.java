package dev.shunt.change;

import java.util.Optional;
import java.util.Set;

/**
 * What a migration may take. The sizes are on top of what is in use, on the fullest node.
 *
 * @param cpuShare the part of the cluster's computing time, above 0 and up to 1
 * @param mayGoStale the views that a rebuild may stop, even if not all may
 */
public record Budget(
        Optional<Long> windowMillis,
        Optional<Long> diskBytes,
        Optional<Long> memoryBytes,
        Optional<Double> cpuShare,
        Optional<Set<String>> mayGoStale) {
    public static final Budget UNLIMITED =
            new Budget(Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty());

    public Budget(
            Optional<Long> windowMillis,
            Optional<Long> diskBytes,
            Optional<Long> memoryBytes,
            Optional<Double> cpuShare) {
        this(windowMillis, diskBytes, memoryBytes, cpuShare, Optional.empty());
    }

    public static Budget ofDisk(long bytes) {
        return new Budget(Optional.empty(), Optional.of(bytes), Optional.empty(), Optional.empty());
    }

    public boolean isUnlimited() {
        return !limitsTimeOrSize() && cpuShare.isEmpty();
    }

    public boolean limitsTimeOrSize() {
        return windowMillis.isPresent() || limitsASize();
    }

    public boolean limitsASize() {
        return diskBytes.isPresent() || memoryBytes.isPresent();
    }

    public Budget withShare(double share) {
        return new Budget(windowMillis, diskBytes, memoryBytes, Optional.of(share), mayGoStale);
    }

    /** This budget, with the limits that it leaves open taken from another. */
    public Budget orElse(Budget other) {
        return new Budget(
                windowMillis.or(other::windowMillis),
                diskBytes.or(other::diskBytes),
                memoryBytes.or(other::memoryBytes),
                cpuShare.or(other::cpuShare),
                mayGoStale.or(other::mayGoStale));
    }
}
