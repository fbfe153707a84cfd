package dev.shunt.storage.state;

import dev.shunt.storage.memory.ShardMemory;
import dev.shunt.storage.run.Run;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Accounts for one state's runs without counting references, which would cost each snapshot a step for every layer. A
 * run is unsaved while the newest view has it. After that it is charged to the newest open snapshot, if that is young
 * enough to have it, and passed on to the next older one in the same way when that closes.
 */
final class RunLedger {
    private final ShardMemory budget;
    /** For each open snapshot's epoch, the bytes charged to it, by the epoch of the first snapshot that has them. */
    private final TreeMap<Long, Long2LongOpenHashMap> snapshots = new TreeMap<>();

    RunLedger(ShardMemory budget) {
        this.budget = budget;
    }

    void added(Run run) {
        budget.unsaved().add(run.heapBytes());
    }

    synchronized void retired(Run run) {
        budget.unsaved().add(-run.heapBytes());
        charge(snapshots.lastEntry(), run.lastEpoch(), run.heapBytes());
    }

    synchronized void snapshotOpened(long epoch) {
        snapshots.put(epoch, new Long2LongOpenHashMap(2));
    }

    synchronized void snapshotClosed(long epoch) {
        Map.Entry<Long, Long2LongOpenHashMap> older = snapshots.lowerEntry(epoch);
        for (var charged : snapshots.remove(epoch).long2LongEntrySet()) {
            budget.pinned().add(-charged.getLongValue());
            charge(older, charged.getLongKey(), charged.getLongValue());
        }
    }

    private void charge(Map.Entry<Long, Long2LongOpenHashMap> snapshot, long firstSeen, long bytes) {
        if (snapshot != null && snapshot.getKey() >= firstSeen) {
            snapshot.getValue().addTo(firstSeen, bytes);
            budget.pinned().add(bytes);
        }
    }
}
