package dev.shunt.engine.build;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The rows that a node's scans have read, by fill and by backfill. The coordinator compares the two to find those that are read
 * again, so both are reported as of the same moment. Safe from any thread.
 */
final class ScanCounts {
    private final Map<ScanId, ScanCount> byScan = new TreeMap<>();
    private Map<Integer, Long> unreportedByFill = new TreeMap<>();
    private Map<ScanId, ScanCount> reported = Map.of();

    synchronized void add(ScanPlan plan, ScanCount more) {
        plan.ids().forEach(id -> byScan.merge(id, more, ScanCount::plus));
        if (more.read() > 0) {
            plan.fills.forEach(fill -> unreportedByFill.merge(fill, more.read(), Long::sum));
        }
    }

    /** Returns the rows since the last call, and then forgets the scans of all other stores than these. */
    synchronized Map<Integer, Long> report(Set<Integer> storesBeingFilled) {
        reported = new TreeMap<>(byScan);
        byScan.keySet().removeIf(scan -> !storesBeingFilled.contains(scan.store()));
        Map<Integer, Long> rows = unreportedByFill;
        unreportedByFill = new TreeMap<>();
        return rows;
    }

    /** As of that call. */
    synchronized Map<ScanId, ScanCount> reported() {
        return reported;
    }
}
