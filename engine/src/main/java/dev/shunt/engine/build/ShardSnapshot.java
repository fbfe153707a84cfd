package dev.shunt.engine.build;

import dev.shunt.dataflow.StoreId;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one shard hands to a backfill that starts, or goes on after a failover. The backfill closes the two stores of runs.
 *
 * @param now the states of the stores that it reads, and of its own if it stops that, before the epoch in which it first started
 * @param before those of the stores that its held inputs read, when the migration began or its store fell behind
 * @param temporaryRuns for runs that no checkpoint will hold
 */
public record ShardSnapshot(
        Map<StoreId, Map<String, Trace>> now,
        Map<StoreId, Map<String, Trace>> before,
        SavedRanges saved,
        RunStore runs,
        RunStore temporaryRuns) {
    /** The first, with the stores of all. They are those of backfills that share a scan. */
    static ShardSnapshot ofAll(List<ShardSnapshot> all) {
        var now = new HashMap<StoreId, Map<String, Trace>>();
        var before = new HashMap<StoreId, Map<String, Trace>>();
        for (ShardSnapshot each : all.reversed()) {
            now.putAll(each.now);
            before.putAll(each.before);
        }
        ShardSnapshot first = all.getFirst();
        return new ShardSnapshot(now, before, first.saved, first.runs, first.temporaryRuns);
    }
}
