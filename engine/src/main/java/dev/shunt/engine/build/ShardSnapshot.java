package dev.shunt.engine.build;

import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.storage.StateReader;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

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
    /** Where a shard's state keeps one store of {@link #now}. */
    public static Space nowSpace(BackfillId backfill, StoreId store) {
        return Space.frozen(new StoreId(backfill.store()), backfill.fill() + " snapshot " + store.number());
    }

    /** Likewise of {@link #before}. */
    public static Space beforeSpace(BackfillId backfill, StoreId store) {
        return Space.frozen(new StoreId(backfill.store()), backfill.fill() + " before " + store.number());
    }

    /** False for a checkpoint that was cut after the scan's end. A space that is missing would read as an empty store. */
    static boolean isSavedIn(StateReader checkpoint, ScanPlan plan) {
        return checkpoint
                        .heldSpaces()
                        .containsAll(spaces(plan, ShardSnapshot::nowSpace).values())
                && (plan.isWhole()
                        || checkpoint
                                .heldSpaces()
                                .containsAll(
                                        spaces(plan, ShardSnapshot::beforeSpace).values()));
    }

    /** For a follower to scan. It has no ranges, and makes no runs that last. */
    static ShardSnapshot savedIn(StateReader checkpoint, ScanPlan plan) {
        var now = new HashMap<StoreId, Map<String, Trace>>();
        var before = new HashMap<StoreId, Map<String, Trace>>();
        spaces(plan, ShardSnapshot::nowSpace).forEach((store, space) -> now.put(store, checkpoint.traces(space)));
        if (!plan.isWhole()) {
            spaces(plan, ShardSnapshot::beforeSpace)
                    .forEach((store, space) -> before.put(store, checkpoint.traces(space)));
        }
        RunStore runs = plan.backfills.getFirst().temporaryRuns();
        return new ShardSnapshot(now, before, new SavedRanges(List.of(), Map.of()), runs, runs);
    }

    /** Each store that a scan reads, as the first backfill that reads it has it. */
    private static Map<StoreId, Space> spaces(ScanPlan plan, BiFunction<BackfillId, StoreId, Space> naming) {
        var spaces = new HashMap<StoreId, Space>();
        for (ScanPlan.Member member : plan.members) {
            BackfillId backfill = member.backfill().backfill.id();
            member.pass().source().stores().forEach(store -> spaces.putIfAbsent(store, naming.apply(backfill, store)));
        }
        return spaces;
    }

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
