package dev.shunt.coordinator.epoch;

import dev.shunt.engine.build.ScanCount;
import dev.shunt.engine.build.ScanId;
import dev.shunt.ledger.FillProgress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells which of the rows that one migration scans in this generation an earlier one had scanned and lost. It goes by
 * each backfill's own position, as the backfills of one fill may run together, apart, or one after another.
 */
final class LostRows {
    /** How far the scans have come in this term's generations, whether or not a checkpoint has them. */
    static final class Marks {
        private final Map<ScanId, Long> byScan = new HashMap<>();

        void keepOnly(Set<Integer> fills) {
            byScan.keySet().removeIf(scan -> !fills.contains(scan.fill()));
        }
    }

    private final Marks marks;
    private final FillProgress recorded;
    private final Set<ScanId> seen = new HashSet<>();
    private final Map<Integer, Long> owedByFill = new HashMap<>();

    LostRows(Marks marks, FillProgress recorded) {
        this.marks = marks;
        this.recorded = recorded;
    }

    /** Takes note of an epoch's positions, before its rows are counted. */
    void positions(Map<ScanId, ScanCount> scans) {
        var lostTogether = new HashMap<Integer, Long>();
        scans.forEach((scan, count) -> {
            long before = Math.max(recorded.rowsReached(scan), marks.byScan.getOrDefault(scan, 0L));
            long lost = seen.add(scan) ? Math.max(0, before - count.kept()) : 0;
            // Those that start from nothing share one pass, and those that resume have one each.
            if (count.kept() == 0) {
                lostTogether.merge(scan.fill(), lost, Math::max);
            } else {
                owedByFill.merge(scan.fill(), lost, Long::sum);
            }
            marks.byScan.put(scan, Math.max(before, count.reached()));
        });
        lostTogether.forEach((fill, lost) -> owedByFill.merge(fill, lost, Long::sum));
    }

    /** Those of the scanned rows that were read before. */
    Map<Integer, Long> among(Map<Integer, Long> scanned) {
        var again = new TreeMap<Integer, Long>();
        scanned.forEach((fill, rows) -> {
            long owed = owedByFill.getOrDefault(fill, 0L);
            if (owed > 0) {
                again.put(fill, Math.min(rows, owed));
                owedByFill.put(fill, owed - again.get(fill));
            }
        });
        return again;
    }
}
