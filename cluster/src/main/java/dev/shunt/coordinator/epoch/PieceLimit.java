package dev.shunt.coordinator.epoch;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * What epochs that passed their limit have shown of the running migrations' pieces. Each overrun costs a generation, so the
 * pieces shrink quickly, and do not grow again.
 */
final class PieceLimit {
    private static final int PARTS = 8;

    private long mostRows = Long.MAX_VALUE;
    private long mostRowsBesideWrites = Long.MAX_VALUE;

    /** The migrations whose pieces have passed the limit. */
    private final Set<Long> overran = new HashSet<>();

    /** Those that wait for another plan. */
    private final SortedMap<Long, AwaitedPlan> awaitingPlan = new TreeMap<>();

    long mostRows() {
        return mostRows;
    }

    /** With none, the backfills stand still in epochs of writes. */
    long mostRowsBesideWrites() {
        return Math.min(mostRows, mostRowsBesideWrites);
    }

    /** One row is tried first, as an epoch that advances at all keeps the buffers from growing. */
    void shrinkBesideWrites(Collection<Long> migrations, long failedRows) {
        overran.addAll(migrations);
        mostRowsBesideWrites = failedRows > 1 ? 1 : 0;
    }

    /** All migrations have their pieces together, so none has any while one waits for a plan. */
    boolean allowsPieces() {
        return awaitingPlan.isEmpty();
    }

    boolean hasOverrun(long migration) {
        return overran.contains(migration);
    }

    void shrink(Collection<Long> migrations, long failedRows) {
        overran.addAll(migrations);
        mostRows = Math.min(mostRows, Math.max(1, failedRows / PARTS));
    }

    void awaitPlan(long migration, AwaitedPlan why) {
        awaitingPlan.put(migration, why);
    }

    SortedMap<Long, AwaitedPlan> awaitingPlan() {
        return new TreeMap<>(awaitingPlan);
    }

    /** Once it has ended, or has another plan. */
    void forget(LongPredicate migration) {
        overran.removeIf(migration::test);
        awaitingPlan.keySet().removeIf(migration::test);
        if (overran.isEmpty()) {
            mostRowsBesideWrites = Long.MAX_VALUE;
            mostRows = Long.MAX_VALUE;
        }
    }
}
