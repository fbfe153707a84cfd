package dev.shunt.ledger;

import java.util.Map;
import java.util.TreeMap;

/**
 * How far a migration's fills have come. It is recorded with the checkpoint that holds their cursors and their output.
 *
 * @param finished every fill has reached its end on every shard
 */
public record FillProgress(
        long migration, boolean finished, Map<Integer, Long> rowsScannedByFill, Map<Integer, Long> rowsWrittenByStore) {
    public static FillProgress none(long migration) {
        return new FillProgress(migration, false, Map.of(), Map.of());
    }

    public FillProgress then(FillProgress later) {
        return new FillProgress(
                migration,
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
