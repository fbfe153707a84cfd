package dev.shunt.engine.build;

import dev.shunt.engine.program.BackfillId;
import java.util.Collections;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How far some nodes are with the dataflow's backfills.
 *
 * @param computed those that are ready to be attached on all the nodes
 * @param done those that are attached
 * @param endedRanges those that have a range to save on all the nodes
 * @param running those that have started, and are not attached
 * @param wantsEpoch whether any node has a failure to report
 */
public record BuildStatus(
        SortedSet<BackfillId> computed,
        SortedSet<BackfillId> done,
        SortedSet<BackfillId> endedRanges,
        SortedSet<BackfillId> running,
        boolean wantsEpoch,
        Map<ScanId, ScanCount> scans) {
    private static final SortedSet<BackfillId> NONE = Collections.emptySortedSet();
    public static final BuildStatus UNKNOWN = new BuildStatus(NONE, NONE, NONE, NONE, true, Map.of());

    public BuildStatus and(BuildStatus other) {
        var allRunning = new TreeSet<>(running);
        allRunning.addAll(other.running);
        var allScans = new TreeMap<>(scans);
        other.scans.forEach((scan, count) -> allScans.merge(scan, count, ScanCount::plus));
        return new BuildStatus(
                both(computed, other.computed),
                both(done, other.done),
                both(endedRanges, other.endedRanges),
                allRunning,
                wantsEpoch || other.wantsEpoch,
                allScans);
    }

    public boolean computing() {
        return !running.isEmpty();
    }

    /** How many things wait for an epoch. Between two epochs it only grows. */
    public int waiting() {
        return computed.size() + endedRanges.size() + (wantsEpoch ? 1 : 0);
    }

    private static SortedSet<BackfillId> both(SortedSet<BackfillId> first, SortedSet<BackfillId> second) {
        var both = new TreeSet<>(first);
        both.retainAll(second);
        return both;
    }
}
