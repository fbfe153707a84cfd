package dev.shunt.coordinator.epoch;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.program.BackfillId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells when a piece of a migration was too much because of a client's write. Writes that come during a backfill wait in a
 * buffer, and are applied in pieces once it is attached, in epochs that may have no writes of their own.
 */
final class BufferedWrites {
    /** Should attaching itself be too much, the migration must end all the same. */
    private static final int MOST_RESTARTS = 3;

    private final Set<BackfillId> attached = new HashSet<>();
    private final Map<Long, Integer> restarts = new HashMap<>();

    void attaching(Collection<BackfillId> backfills, Dataflow dataflow) {
        attached.addAll(backfills);
        attached.retainAll(BackfillId.allIn(dataflow));
    }

    /** If so, it counts a restart of these migrations. */
    boolean takeTheBlame(List<StoreId> stores, Dataflow dataflow, List<Long> migrations) {
        boolean onlyWrites = stores.stream()
                .allMatch(store -> BackfillId.ifPutUnder(store, dataflow)
                        .filter(attached::contains)
                        .isPresent());
        if (!onlyWrites || migrations.stream().anyMatch(id -> restarts.getOrDefault(id, 0) >= MOST_RESTARTS)) {
            return false;
        }
        migrations.forEach(id -> restarts.merge(id, 1, Integer::sum));
        return true;
    }
}
