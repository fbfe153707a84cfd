package dev.shunt.coordinator.epoch;

import dev.shunt.engine.build.ScanCount;
import dev.shunt.engine.build.ScanId;
import dev.shunt.ledger.FillProgress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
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

    /** The rows of a fill are not counted by store, so they pay its debts in this order. */
    private final SortedMap<ScanId, Long> owed;

    /** {@code checks} are the numbers of stores. They are charged only what the other backfills of their fills cannot be. */
    LostRows(Marks marks, FillProgress recorded, Set<Integer> checks) {
        this.marks = marks;
        this.recorded = recorded;
        owed = new TreeMap<>(Comparator.comparing((ScanId scan) -> checks.contains(scan.store()))
                .thenComparing(Comparator.naturalOrder()));
    }

    /** Takes note of an epoch's positions, before its rows are counted. */
    void positions(Map<ScanId, ScanCount> scans) {
        var lostTogether = new HashMap<Integer, Long>();
        for (ScanId scan : scans.keySet().stream().sorted(owed.comparator()).toList()) {
            ScanCount count = scans.get(scan);
            long before = Math.max(recorded.rowsReached(scan), marks.byScan.getOrDefault(scan, 0L));
            long lost = seen.add(scan) ? Math.max(0, before - count.kept()) : 0;
            // Those that start from nothing share one pass, and those that resume have one each.
            if (count.kept() == 0) {
                lost = Math.max(0, lost - lostTogether.getOrDefault(scan.fill(), 0L));
                lostTogether.merge(scan.fill(), lost, Long::sum);
            }
            owed.merge(scan, lost, Long::sum);
            marks.byScan.put(scan, Math.max(before, count.reached()));
        }
    }

    /** Those of the scanned rows that were read before, by the scan that had lost them. */
    Map<ScanId, Long> among(Map<Integer, Long> scannedByFill) {
        var left = new HashMap<>(scannedByFill);
        var again = new TreeMap<ScanId, Long>();
        owed.replaceAll((scan, debt) -> {
            long paid = Math.min(debt, left.getOrDefault(scan.fill(), 0L));
            if (paid > 0) {
                again.put(scan, paid);
                left.merge(scan.fill(), -paid, Long::sum);
            }
            return debt - paid;
        });
        return again;
    }

    static Map<Integer, Long> byFill(Map<ScanId, Long> rows) {
        var sums = new TreeMap<Integer, Long>();
        rows.forEach((scan, count) -> sums.merge(scan.fill(), count, Long::sum));
        return sums;
    }
}
