package dev.shunt.ledger;

import dev.shunt.change.TableWork;
import dev.shunt.engine.build.ScanCount;
import dev.shunt.engine.build.ScanId;
import dev.shunt.planner.Plan;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How far a migration's fills have come. It is recorded with the checkpoint that holds their output.
 *
 * @param undoing whether the fills are those that bring back what a rebuild stopped
 * @param finished every fill has reached its end on every shard
 * @param rowsRescannedByFill those of the scanned rows that a backfill read again, as a failover had lost its work
 * @param diskBytesByNode the most that the migration's runs have taken of each disk at any checkpoint
 * @param rowsReachedByScan the furthest that each backfill has come in each of its sources, saved or not
 */
public record FillProgress(
        long migration,
        boolean undoing,
        boolean finished,
        Map<Integer, Long> rowsScannedByFill,
        Map<Integer, Long> rowsRescannedByFill,
        Map<Integer, Long> rowsWrittenByStore,
        Map<NodeId, Long> diskBytesByNode,
        Map<ScanId, Long> rowsReachedByScan) {
    public FillProgress(
            long migration,
            boolean undoing,
            boolean finished,
            Map<Integer, Long> rowsScannedByFill,
            Map<Integer, Long> rowsRescannedByFill,
            Map<Integer, Long> rowsWrittenByStore,
            Map<NodeId, Long> diskBytesByNode) {
        this(
                migration,
                undoing,
                finished,
                rowsScannedByFill,
                rowsRescannedByFill,
                rowsWrittenByStore,
                diskBytesByNode,
                Map.of());
    }

    public static FillProgress none(long migration) {
        return new FillProgress(migration, false, false, Map.of(), Map.of(), Map.of(), Map.of());
    }

    /** A checkpoint from before a roll-back may be recorded after it, and must not count toward the way back. */
    public boolean isOfSameFills(FillProgress other) {
        return migration == other.migration && undoing == other.undoing;
    }

    FillProgress unfinished() {
        return new FillProgress(
                migration,
                undoing,
                false,
                rowsScannedByFill,
                rowsRescannedByFill,
                rowsWrittenByStore,
                diskBytesByNode,
                rowsReachedByScan);
    }

    FillProgress turnedBack() {
        return new FillProgress(
                migration, true, false, rowsScannedByFill, rowsRescannedByFill, rowsWrittenByStore, diskBytesByNode);
    }

    /** One for each migration. What a migration did on its way forward is dropped once it has turned back. */
    public static List<FillProgress> combine(List<FillProgress> earlier, List<FillProgress> later) {
        var all = new TreeMap<Long, FillProgress>();
        Stream.concat(earlier.stream(), later.stream())
                .forEach(more ->
                        all.merge(more.migration, more, (old, _) -> old.isOfSameFills(more) ? old.then(more) : more));
        return List.copyOf(all.values());
    }

    public FillProgress taking(Map<NodeId, Long> diskBytes) {
        return new FillProgress(
                migration,
                undoing,
                finished,
                rowsScannedByFill,
                rowsRescannedByFill,
                rowsWrittenByStore,
                diskBytes,
                rowsReachedByScan);
    }

    List<TableWork> byTable(Plan plan) {
        var work = new ArrayList<TableWork>();
        plan.work()
                .forEach((name, share) -> work.add(new TableWork(
                        name,
                        total(rowsScannedByFill, share.fills()),
                        share.stores().stream()
                                .mapToLong(store -> rowsWrittenByStore.getOrDefault(store.number(), 0L))
                                .sum(),
                        total(rowsRescannedByFill, share.fills()))));
        return work;
    }

    /** The same, and on the first stopped view's account all else that was done: the way back, whose plan names no views. */
    List<TableWork> byTableWithWayBack(Plan plan) {
        String view = plan.rebuild().orElseThrow().views().getFirst();
        var fills = new HashSet<>(rowsScannedByFill.keySet());
        var stores = new HashSet<>(rowsWrittenByStore.keySet());
        plan.work().forEach((name, share) -> {
            if (!name.equals(view)) {
                share.fills().forEach(fills::remove);
                share.stores().forEach(store -> stores.remove(store.number()));
            }
        });
        var work = new ArrayList<>(byTable(plan));
        work.removeIf(table -> table.name().equals(view));
        work.add(new TableWork(
                view,
                total(rowsScannedByFill, fills),
                total(rowsWrittenByStore, stores),
                total(rowsRescannedByFill, fills)));
        return work;
    }

    private static long total(Map<Integer, Long> rowsByFill, Collection<Integer> fills) {
        return fills.stream()
                .mapToLong(fill -> rowsByFill.getOrDefault(fill, 0L))
                .sum();
    }

    /** How far a fill has ever come. Whatever it scans after a failover, up to so many rows, it scans again. */
    public long rowsScannedOnce(int fill) {
        return rowsScannedByFill.getOrDefault(fill, 0L) - rowsRescannedByFill.getOrDefault(fill, 0L);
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
                sum(rowsRescannedByFill, later.rowsRescannedByFill),
                sum(rowsWrittenByStore, later.rowsWrittenByStore),
                most(diskBytesByNode, later.diskBytesByNode),
                most(rowsReachedByScan, later.rowsReachedByScan));
    }

    public FillProgress at(Map<ScanId, ScanCount> scans) {
        var reached = new TreeMap<ScanId, Long>();
        scans.forEach((scan, count) -> reached.put(scan, count.reached()));
        return new FillProgress(
                migration,
                undoing,
                finished,
                rowsScannedByFill,
                rowsRescannedByFill,
                rowsWrittenByStore,
                diskBytesByNode,
                most(rowsReachedByScan, reached));
    }

    public long rowsReached(ScanId scan) {
        return rowsReachedByScan.getOrDefault(scan, 0L);
    }

    private static <K extends Comparable<K>> Map<K, Long> most(Map<K, Long> first, Map<K, Long> second) {
        var most = new TreeMap<>(first);
        second.forEach((key, amount) -> most.merge(key, amount, Math::max));
        return most;
    }

    private static <K extends Comparable<K>> Map<K, Long> sum(Map<K, Long> first, Map<K, Long> second) {
        var sum = new TreeMap<>(first);
        second.forEach((key, rows) -> sum.merge(key, rows, Long::sum));
        return sum;
    }
}
