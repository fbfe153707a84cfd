package dev.shunt.engine.build;

import dev.shunt.engine.program.BackfillId;
import dev.shunt.value.Since;
import java.util.Optional;
import java.util.Set;

/**
 * What one epoch does for the backfills. All nodes get the same, so they start and attach the same ones in the same epoch.
 *
 * @param agreed what all nodes last reported. The epoch attaches what is computed, starts what has waited only for that, and saves the
 *     ranges that have ended
 * @param advances false if it is to do none of that
 * @param closingRanges the backfills that are to begin a new range, so that a later epoch can save what they have done
 * @param fallingBehind the backfills whose stores are to miss this epoch's writes, whether or not it advances. They catch up in the
 *     background, from an epoch on that does not name them
 */
public record BuildOrder(
        BuildStatus agreed,
        ScanGrant scans,
        boolean advances,
        Set<BackfillId> closingRanges,
        @Since(5) Optional<Set<BackfillId>> fallingBehind) {
    public static final BuildOrder NONE = new BuildOrder(BuildStatus.UNKNOWN, ScanGrant.NONE, false, Set.of());

    public BuildOrder(BuildStatus agreed, ScanGrant scans, boolean advances, Set<BackfillId> closingRanges) {
        this(agreed, scans, advances, closingRanges, Optional.empty());
    }

    public BuildOrder leavingBehind(Set<BackfillId> backfills) {
        return new BuildOrder(
                agreed, scans, advances, closingRanges, Optional.of(backfills).filter(some -> !some.isEmpty()));
    }

    /** For a dataflow with one migration, which stands still if it may scan nothing. */
    public static BuildOrder scanning(BuildStatus agreed, long rows) {
        return new BuildOrder(agreed, ScanGrant.of(rows), rows > 0, Set.of());
    }

    public BuildOrder inRanges(boolean ending) {
        return new BuildOrder(agreed, scans, advances, ending ? agreed.running() : Set.of(), fallingBehind);
    }
}
