package dev.shunt.engine.build;

import dev.shunt.engine.program.BackfillId;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * How far some nodes are with the ranges of the running backfills.
 *
 * @param paused those whose scans stand still on all the nodes, with all that they sent arrived
 * @param scanning those that any of the nodes has a scan left of, so that none can have begun to sort
 */
public record RangeStatus(SortedSet<BackfillId> paused, SortedSet<BackfillId> scanning, Map<ScanId, ScanCount> scans) {
    /** With the same backfills on other nodes. */
    RangeStatus and(RangeStatus other) {
        RangeStatus all = plus(other);
        all.paused.removeIf(backfill -> !paused.contains(backfill) || !other.paused.contains(backfill));
        return all;
    }

    /** With other backfills on the same node. */
    RangeStatus plus(RangeStatus other) {
        var all = new RangeStatus(new TreeSet<>(paused), new TreeSet<>(scanning), new TreeMap<>(scans));
        all.paused.addAll(other.paused);
        all.scanning.addAll(other.scanning);
        other.scans.forEach((scan, count) -> all.scans.merge(scan, count, ScanCount::plus));
        return all;
    }
}
