package dev.shunt.engine.build;

import java.util.Map;
import java.util.Optional;

/**
 * What one epoch does for the backfills. All nodes get the same, so they start and attach the same ones in the same epoch.
 *
 * @param agreed what all nodes last reported. The epoch attaches what is computed, and starts what waits only for what is done
 * @param changeRows how many built or buffered rows each shard may apply as changes. Migrations get equal parts. With none, the backfills stand still
 * @param surcharges for the fills whose rows fan out, how many times more they count as changes
 * @param endsRanges whether the scans are to pause, so that a later epoch can save what they have done. If it is empty, the
 *     backfills that start will save nothing
 */
public record BuildOrder(
        BuildStatus agreed,
        ScanGrant scans,
        long changeRows,
        Map<Integer, Integer> surcharges,
        Optional<Boolean> endsRanges) {
    public static final BuildOrder NONE = new BuildOrder(BuildStatus.UNKNOWN, 0, 0, Map.of());

    public BuildOrder(BuildStatus agreed, ScanGrant scans, long changeRows, Map<Integer, Integer> surcharges) {
        this(agreed, scans, changeRows, surcharges, Optional.empty());
    }

    /** For a dataflow with one migration. */
    public BuildOrder(BuildStatus agreed, long scanRows, long changeRows, Map<Integer, Integer> surcharges) {
        this(agreed, ScanGrant.of(scanRows), changeRows, surcharges);
    }

    public BuildOrder ofAtMost(long rows) {
        return new BuildOrder(agreed, scans, Math.min(rows, changeRows), surcharges, endsRanges);
    }

    public BuildOrder inRanges(boolean ending) {
        return new BuildOrder(agreed, scans, changeRows, surcharges, Optional.of(ending));
    }

    public boolean advances() {
        return changeRows > 0;
    }

    public int surchargeOf(int fill) {
        return surcharges.getOrDefault(fill, 1);
    }
}
