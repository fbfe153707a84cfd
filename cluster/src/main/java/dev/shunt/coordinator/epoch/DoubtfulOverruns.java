package dev.shunt.coordinator.epoch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * A patched store and those below it get changes of built rows and of writes together, so no node can say which was too much.
 * If it was a write, the migration only has to begin again. That is tried a few times, as otherwise it must end all the same.
 */
final class DoubtfulOverruns {
    private static final int MOST_RESTARTS = 3;

    private final Map<Long, Integer> restarts = new HashMap<>();

    /** If so, it counts a restart of these migrations. */
    boolean allowRestartOf(List<Long> migrations) {
        migrations.forEach(id -> restarts.merge(id, 1, Integer::sum));
        return migrations.stream().allMatch(id -> restarts.get(id) <= MOST_RESTARTS);
    }

    void forget(LongPredicate migration) {
        restarts.keySet().removeIf(migration::test);
    }
}
