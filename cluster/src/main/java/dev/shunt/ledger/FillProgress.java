package dev.shunt.ledger;

import dev.shunt.change.TableWork;
import dev.shunt.planner.Plan;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far a migration's fills have come. It is recorded with the checkpoint that holds their cursors and their output.
 *
 * @param undoing whether the fills are those that bring back what a rebuild stopped
 * @param finished every fill has reached its end on every shard
 * @param diskBytesByNode what the checkpoints have put on each disk for the stores that the migration writes
 */
public record FillProgress(
        long migration,
        boolean undoing,
        boolean finished,
        Map<Integer, Long> rowsScannedByFill,
        Map<Integer, Long> rowsWrittenByStore,
        Map<NodeId, Long> diskBytesByNode) {
    public static FillProgress none(long migration) {
        return new FillProgress(migration, false, false, Map.of(), Map.of(), Map.of());
    }

    /** A checkpoint from before a roll-back may be recorded after it, and must not count toward the way back. */
    public boolean isOfSameFills(FillProgress other) {
        return migration == other.migration && undoing == other.undoing;
    }

    FillProgress turnedBack() {
        return new FillProgress(migration, true, false, rowsScannedByFill, rowsWrittenByStore, diskBytesByNode);
    }

    public FillProgress savedIn(Map<NodeId, Long> diskBytes) {
        return new FillProgress(migration, undoing, finished, rowsScannedByFill, rowsWrittenByStore, diskBytes);
    }

    List<TableWork> byTable(Plan plan) {
        var work = new ArrayList<TableWork>();
        plan.work()
                .forEach((name, share) -> work.add(new TableWork(
                        name,
                        share.fills().stream()
                                .mapToLong(fill -> rowsScannedByFill.getOrDefault(fill, 0L))
                                .sum(),
                        share.stores().stream()
                                .mapToLong(store -> rowsWrittenByStore.getOrDefault(store.number(), 0L))
                                .sum())));
        return work;
    }

    /** On the fullest node. */
    public long diskBytes() {
        return diskBytesByNode.values().stream()
                .mapToLong(Long::longValue)
                .max()
                .orElse(0);
    }

    public FillProgress then(FillProgress later) {
        return new FillProgress(
                migration,
                undoing,
                finished || later.finished,
                sum(rowsScannedByFill, later.rowsScannedByFill),
                sum(rowsWrittenByStore, later.rowsWrittenByStore),
                sum(diskBytesByNode, later.diskBytesByNode));
    }

    private static <K extends Comparable<K>> Map<K, Long> sum(Map<K, Long> first, Map<K, Long> second) {
        var sum = new TreeMap<>(first);
        second.forEach((key, rows) -> sum.merge(key, rows, Long::sum));
        return sum;
    }
}
