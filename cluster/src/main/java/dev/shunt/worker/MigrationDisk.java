package dev.shunt.worker;

import dev.shunt.dataflow.AddedState;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.PartShape;
import dev.shunt.storage.state.HeldRun;
import dev.shunt.trace.Space;
import dev.shunt.trace.files.SavedRun;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Follows one shard's checkpoints, and weighs the runs that are there only for a migration. What a fork shares with its origin is not among them,
 * nor is a live run that a backfill's snapshot keeps after a merge.
 */
final class MigrationDisk {
    private Map<Long, Set<SavedRun>> earlier = Map.of();

    /** The bytes of each migration, by its number. The checkpoint before stays until this one is recorded, so its runs count too. */
    synchronized Map<Long, Long> weigh(Map<Long, AddedState> migrations, Supplier<List<HeldRun>> checkpoint) {
        var runs = new HashMap<Long, Set<SavedRun>>();
        var bytes = new TreeMap<Long, Long>();
        migrations.forEach((migration, added) -> {
            Set<SavedRun> before = earlier.getOrDefault(migration, Set.of());
            Set<SavedRun> now = runsOf(added, checkpoint.get(), before);
            runs.put(migration, now);
            bytes.put(
                    migration,
                    Stream.concat(before.stream(), now.stream())
                            .distinct()
                            .mapToLong(SavedRun::bytes)
                            .sum());
        });
        earlier = runs;
        return bytes;
    }

    /** The same for the runs of the last checkpoint alone. */
    synchronized Map<Long, Long> kept() {
        var bytes = new TreeMap<Long, Long>();
        earlier.forEach((migration, runs) ->
                bytes.put(migration, runs.stream().mapToLong(SavedRun::bytes).sum()));
        return bytes;
    }

    private static Set<SavedRun> runsOf(AddedState added, List<HeldRun> checkpoint, Set<SavedRun> before) {
        var own = new HashSet<SavedRun>();
        var others = new HashSet<SavedRun>();
        for (HeldRun held : checkpoint) {
            if (!isIn(added, held)) {
                others.add(held.run());
            } else if (held.space().role() == Space.Role.STATE || held.isNew() || before.contains(held.run())) {
                own.add(held.run());
            }
        }
        own.removeAll(others);
        return own;
    }

    private static boolean isIn(AddedState added, HeldRun held) {
        StoreId store = held.space().store();
        List<Integer> accumulators = added.accumulators().get(store);
        return added.stores().contains(store)
                || (accumulators != null
                        && (held.space().role() != Space.Role.STATE
                                || !Collections.disjoint(accumulators, PartShape.accumulatorsIn(held.part()))));
    }
}
