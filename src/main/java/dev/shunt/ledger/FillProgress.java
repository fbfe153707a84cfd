package dev.shunt.ledger;

import java.util.Map;
import java.util.TreeMap;

/**
 * How far a migration's fills have come. It is recorded with the checkpoint that holds their cursors and their output.
 *
 * @param undoing whether the fills are those that bring back what a rebuild stopped
 * @param finished every fill has reached its end on every shard
 */
public record FillProgress(
        long migration,
        boolean undoing,
        boolean finished,
        Map<Integer, Long> rowsScannedByFill,
        Map<Integer, Long> rowsWrittenByStore) {
    public static FillProgress none(long migration) {
        return new FillProgress(migration, false, false, Map.of(), Map.of());
    }

    /** A checkpoint from before a roll-back may be recorded after it, and must not count toward the way back. */
    public boolean isOfSameFills(FillProgress other) {
        return migration == other.migration && undoing == other.undoing;
    }

    FillProgress turnedBack() {
        return new FillProgress(migration, true, false, rowsScannedByFill, rowsWrittenByStore);
    }

    public FillProgress then(FillProgress later) {
        return new FillProgress(
                migration,
                undoing,
                finished || later.finished,
                sum(rowsScannedByFill, later.rowsScannedByFill),
                sum(rowsWrittenByStore, later.rowsWrittenByStore));
    }

    private static Map<Integer, Long> sum(Map<Integer, Long> first, Map<Integer, Long> second) {
        var sum = new TreeMap<>(first);
        second.forEach((key, rows) -> sum.merge(key, rows, Long::sum));
        return sum;
    }
}
