package dev.shunt.coordinator.epoch;

import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.ScanCount;
import dev.shunt.engine.build.ScanId;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.ledger.ReadCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Knows what work of a generation's backfills is not yet in the shards' state, so that a checkpoint would lack it. It follows the
 * epochs' orders as each node does: one epoch closes a backfill's range, and a later one saves it.
 */
final class OpenRanges {
    /** What a failover may cost a scan, besides the time in which a checkpoint is saved. */
    static final Duration RANGE = Duration.ofSeconds(1);

    /** One running backfill's open range, and the closed one before it, if the two epochs differ. */
    private static final class Ranges {
        private long unsavedFromEpoch;
        private long openFromEpoch;
        private Duration dueAt;

        Ranges(long epoch, Duration dueAt) {
            unsavedFromEpoch = epoch;
            openFromEpoch = epoch;
            this.dueAt = dueAt;
        }
    }

    /** Rows that an epoch reported, and the stores for which they were read. They lie in ranges that began in that epoch or earlier. */
    private record Read(long epoch, int fill, long rows, Set<Integer> stores) {}

    private final Map<BackfillId, Ranges> running = new TreeMap<>();
    private final List<Read> unsaved = new ArrayList<>();
    private List<Read> justSaved = List.of();
    private Map<ScanId, ScanCount> positions = Map.of();
    private long epoch;
    private long lastScanningEpoch;
    private boolean paused;

    /** The backfills whose ranges have been open for long enough. */
    Set<BackfillId> due(Duration now) {
        var due = new TreeSet<>(running.keySet());
        due.removeIf(backfill -> now.compareTo(running.get(backfill).dueAt) < 0);
        return areEmpty() ? Set.of() : due;
    }

    void epochStarted(BuildOrder order, Duration now) {
        epoch++;
        paused = order.advances() ? order.scans().pauses() : paused;
        lastScanningEpoch = paused ? lastScanningEpoch : epoch;
        running.forEach((backfill, ranges) -> {
            if (order.advances() && order.agreed().endedRanges().contains(backfill)) {
                ranges.unsavedFromEpoch = ranges.openFromEpoch;
            }
            if (order.closingRanges().contains(backfill)) {
                ranges.dueAt = now.plus(RANGE);
                // A node closes no range while the one before waits to be saved.
                if (ranges.unsavedFromEpoch == ranges.openFromEpoch) {
                    ranges.openFromEpoch = epoch;
                }
            }
        });
    }

    /** Both figures are those of all nodes together. */
    void epochEnded(BuildStatus status, Map<Integer, Long> rowsByFill, Duration firstRangesDueAt) {
        running.keySet().retainAll(status.running());
        status.running().forEach(backfill -> running.putIfAbsent(backfill, new Ranges(epoch, firstRangesDueAt)));
        rowsByFill.forEach((fill, rows) -> unsaved.add(new Read(epoch, fill, rows, storesThatRead(fill, status))));
        positions = status.scans();
        justSaved = unsaved.stream().filter(this::isSaved).toList();
        unsaved.removeIf(this::isSaved);
    }

    private Set<Integer> storesThatRead(int fill, BuildStatus status) {
        return status.scans().keySet().stream()
                .filter(scan -> scan.fill() == fill && !status.scans().get(scan).equals(positions.get(scan)))
                .map(ScanId::store)
                .collect(Collectors.toSet());
    }

    private boolean isSaved(Read read) {
        return running.entrySet().stream()
                .filter(backfill -> read.stores.contains(backfill.getKey().store()))
                .allMatch(backfill -> backfill.getValue().unsavedFromEpoch > read.epoch);
    }

    /** The rows of these fills that the last epoch saved, and all that are unsaved after it. */
    ReadCounts readsOf(Set<Integer> fills) {
        return new ReadCounts(Map.of(), byFill(justSaved, fills), byFill(unsaved, fills));
    }

    private static Map<Integer, Long> byFill(List<Read> reads, Set<Integer> fills) {
        return reads.stream()
                .filter(read -> fills.contains(read.fill))
                .collect(Collectors.toMap(Read::fill, Read::rows, Long::sum, TreeMap::new));
    }

    /** Whether the nodes have been told to begin no more pieces. */
    boolean scansArePaused() {
        return paused;
    }

    boolean areGrowing() {
        return !paused && !running.isEmpty();
    }

    /** Whether the scans are paused, and a checkpoint would hold all that they have done. */
    boolean areEmpty() {
        return paused
                && unsaved.isEmpty()
                && running.values().stream().allMatch(ranges -> ranges.unsavedFromEpoch > lastScanningEpoch);
    }
}
