package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.ReleasedHistory.ViewWork;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** How far a migration's backfills had come at a checkpoint. {@code undoing} if they bring back what a rebuild stopped. */
record OldProgress(
        long migration,
        boolean undoing,
        boolean finished,
        Map<Integer, Long> rowsScannedByFill,
        Map<Integer, Long> rowsRescannedByFill,
        Map<Integer, Long> rowsWrittenByStore,
        Map<Integer, Long> diskBytesByNode,
        Optional<Map<Scanned, Long>> rowsReachedByScan) {

    record Scanned(int fill, int store) {}

    static OldProgress none(long migration) {
        return new OldProgress(migration, false, false, Map.of(), Map.of(), Map.of(), Map.of(), Optional.empty());
    }

    OldProgress turnedBack() {
        return new OldProgress(
                migration,
                true,
                false,
                rowsScannedByFill,
                rowsRescannedByFill,
                rowsWrittenByStore,
                diskBytesByNode,
                Optional.empty());
    }

    OldProgress then(OldProgress later) {
        var reached = new HashMap<>(rowsReachedByScan.orElse(Map.of()));
        later.rowsReachedByScan.ifPresent(scans -> scans.forEach((scan, rows) -> reached.merge(scan, rows, Math::max)));
        return new OldProgress(
                migration,
                undoing,
                finished || later.finished,
                sum(rowsScannedByFill, later.rowsScannedByFill),
                sum(rowsRescannedByFill, later.rowsRescannedByFill),
                sum(rowsWrittenByStore, later.rowsWrittenByStore),
                sum(diskBytesByNode, later.diskBytesByNode),
                reached.isEmpty() ? Optional.empty() : Optional.of(reached));
    }

    /** On the fullest node. */
    long diskBytes() {
        return diskBytesByNode.values().stream()
                .mapToLong(Long::longValue)
                .max()
                .orElse(0);
    }

    ViewWork workOf(String view, OldMigration.Share share) {
        return new ViewWork(
                view,
                total(rowsScannedByFill, share.fills()),
                total(rowsWrittenByStore, share.stores()),
                total(rowsRescannedByFill, share.fills()));
    }

    OldMigration.Share allBut(Collection<OldMigration.Share> shares) {
        var rest = new OldMigration.Share(
                new HashSet<>(rowsScannedByFill.keySet()), new HashSet<>(rowsWrittenByStore.keySet()));
        for (OldMigration.Share share : shares) {
            rest.fills().removeAll(share.fills());
            rest.stores().removeAll(share.stores());
        }
        return rest;
    }

    private static long total(Map<Integer, Long> rows, Set<Integer> keys) {
        return keys.stream().mapToLong(key -> rows.getOrDefault(key, 0L)).sum();
    }

    private static Map<Integer, Long> sum(Map<Integer, Long> first, Map<Integer, Long> second) {
        var sum = new HashMap<>(first);
        second.forEach((key, rows) -> sum.merge(key, rows, Long::sum));
        return sum;
    }
}
