package dev.shunt.ledger;

import dev.shunt.change.TableWork;
import dev.shunt.engine.build.ScanCount;
import dev.shunt.engine.build.ScanId;
import dev.shunt.planner.Plan;
import dev.shunt.topology.NodeId;
import dev.shunt.value.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * @param reads which of the scanned rows a failover would keep. Without it, all count as kept
 */
public record FillProgress(
        long migration,
        boolean undoing,
        boolean finished,
        Map<Integer, Long> rowsScannedByFill,
        Map<Integer, Long> rowsRescannedByFill,
        Map<Integer, Long> rowsWrittenByStore,
        Map<NodeId, Long> diskBytesByNode,
        Map<ScanId, Long> rowsReachedByScan,
        @Since(Step.RecordScans.LEVEL) Optional<ReadCounts> reads) {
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
                Map.of(),
                Optional.empty());
    }

    public static FillProgress none(long migration) {
        return new FillProgress(migration, false, false, Map.of(), Map.of(), Map.of(), Map.of());
    }

    /** A checkpoint from before a roll-back may be recorded after it, and must not count toward the way back. */
    public boolean isOfSameFills(FillProgress other) {
        return migration == other.migration && undoing == other.undoing;
    }

    public FillProgress unfinished() {
        return new FillProgress(
                migration,
                undoing,
                false,
                rowsScannedByFill,
                rowsRescannedByFill,
                rowsWrittenByStore,
                diskBytesByNode,
                rowsReachedByScan,
                reads);
    }

    FillProgress turnedBack() {
        return new FillProgress(
                migration,
                true,
                false,
                rowsScannedByFill,
                rowsRescannedByFill,
                rowsWrittenByStore,
                diskBytesByNode,
                Map.of(),
                reads);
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
                rowsReachedByScan,
                reads);
    }

    /** Adds the part of an epoch's progress that no failover undoes. */
    FillProgress afterReading(FillProgress epoch) {
        ReadCounts before = counts();
        return new FillProgress(
                migration,
                undoing,
                finished,
                rowsScannedByFill,
                sum(rowsRescannedByFill, epoch.rowsRescannedByFill),
                rowsWrittenByStore,
                diskBytesByNode,
                most(rowsReachedByScan, epoch.rowsReachedByScan),
                Optional.of(new ReadCounts(
                        sum(before.allByFill(), epoch.rowsScannedByFill), before.keptByFill(), before.openByFill())));
    }

    /** The other part of an epoch's progress. */
    public FillProgress forACheckpoint(ReadCounts saved) {
        return new FillProgress(
                migration,
                undoing,
                finished,
                rowsScannedByFill,
                Map.of(),
                rowsWrittenByStore,
                diskBytesByNode,
                Map.of(),
                Optional.of(saved));
    }

    /** What had been read when the last checkpoint was cut, and that one may not hold. */
    Optional<FillProgress> unsaved() {
        return reads.map(ReadCounts::openByFill)
                .filter(open -> !open.isEmpty())
                .map(open -> new FillProgress(migration, undoing, false, open, Map.of(), Map.of(), Map.of()));
    }

    List<TableWork> byTable(Plan plan) {
        Map<Integer, Long> read = rowsReadByFill();
        var work = new ArrayList<TableWork>();
        plan.work()
                .forEach((name, share) -> work.add(new TableWork(
                        name,
                        total(read, share.fills()),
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
                total(rowsReadByFill(), fills),
                total(rowsWrittenByStore, stores),
                total(rowsRescannedByFill, fills)));
        return work;
    }

    private static long total(Map<Integer, Long> rowsByFill, Collection<Integer> fills) {
        return fills.stream()
                .mapToLong(fill -> rowsByFill.getOrDefault(fill, 0L))
                .sum();
    }

    /** Until the end, a row counts when it is kept, and each time that it is read again. So no failover lowers this. */
    private Map<Integer, Long> rowsReadByFill() {
        Map<Integer, Long> known = sum(counts().keptByFill(), rowsRescannedByFill);
        return finished ? most(known, counts().allByFill()) : known;
    }

    private ReadCounts counts() {
        return reads.orElseGet(() -> {
            var once = new TreeMap<>(rowsScannedByFill);
            once.replaceAll((fill, rows) -> rows - rowsRescannedByFill.getOrDefault(fill, 0L));
            return new ReadCounts(rowsScannedByFill, once, Map.of());
        });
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
                most(rowsReachedByScan, later.rowsReachedByScan),
                later.reads
                        .map(more -> new ReadCounts(
                                counts().allByFill(), sum(counts().keptByFill(), more.keptByFill()), more.openByFill()))
                        .or(() -> reads));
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
                most(rowsReachedByScan, reached),
                reads);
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
