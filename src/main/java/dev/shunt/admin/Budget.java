package dev.shunt.admin;

import java.util.Optional;

/**
 * What a migration may take. The sizes are on top of what is in use, on the fullest node.
 *
 * @param cpuShare the part of the cluster's computing time, above 0 and up to 1
 */
public record Budget(
        Optional<Long> windowMillis, Optional<Long> diskBytes, Optional<Long> memoryBytes, Optional<Double> cpuShare) {
    public static final Budget UNLIMITED =
            new Budget(Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty());

    /** This budget, with the limits that it leaves open taken from another. */
    public Budget orElse(Budget other) {
        return new Budget(
                windowMillis.or(other::windowMillis),
                diskBytes.or(other::diskBytes),
                memoryBytes.or(other::memoryBytes),
                cpuShare.or(other::cpuShare));
    }
}
