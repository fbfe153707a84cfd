package dev.shunt.coordinator.epoch;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tracks the large transactions whose cost no price can be trusted for, until they show. Such a one gets an epoch of its own, with a
 * limit on its time, and neither it nor a write behind it is acknowledged at once.
 */
final class UntriedWrites {
    /** No transaction with so few rows of a table is untried. */
    private static final long SMALL_ROWS = 1_000;

    /** The rest of the 10 s is for a failover, or for processors that other work takes. */
    private static final double MOST_SECONDS = 4;

    /**
     * The next large transaction may cost far more for each row than the last. So after a rest it is untried again, as TCP starts slowly
     * after one. The rest must be so many times the last one's lag, which keeps the wait a small part of its writer's time.
     */
    private static final int LAGS_IN_A_REST = 10;

    private static final Duration SHORTEST_REST = Duration.ofSeconds(1);

    /** @param tables those of which it has many rows, and of them those that are {@code untried} */
    private record Large(
            CommitPoint previous, CommitPoint point, Duration at, List<StoreId> tables, List<StoreId> untried) {}

    private final RowPrices prices;
    private final Deque<Large> unseen = new ArrayDeque<>();
    private final Map<StoreId, Duration> restedFrom = new HashMap<>();

    UntriedWrites(RowPrices prices) {
        this.prices = prices;
    }

    void committed(CommitPoint previous, CommitPoint point, WriteSize size, Duration now) {
        List<StoreId> tables = largeIn(size).toList();
        if (!tables.isEmpty()) {
            unseen.addLast(
                    new Large(previous, point, now, tables, untriedIn(size, now).toList()));
        }
    }

    void published(CommitPoint point, Duration now) {
        while (!unseen.isEmpty() && point.covers(unseen.getFirst().point)) {
            Large shown = unseen.removeFirst();
            Duration rest =
                    Collections.max(List.of(SHORTEST_REST, now.minus(shown.at).multipliedBy(LAGS_IN_A_REST)));
            shown.tables.forEach(table -> restedFrom.put(table, now.plus(rest)));
        }
    }

    void keepOnly(Predicate<StoreId> tables) {
        restedFrom.keySet().removeIf(tables.negate());
    }

    boolean anyUpTo(CommitPoint point) {
        return untried().anyMatch(write -> point.covers(write.point));
    }

    /**
     * The tables of the untried transactions that end between the two points.
     *
     * @param unanswered those that an epoch may have found in the ledger before the log has answered for them
     */
    List<StoreId> tablesBetween(CommitPoint from, CommitPoint to, Collection<WriteSize> unanswered, Duration now) {
        return Stream.concat(
                        untried()
                                .filter(write -> to.covers(write.point) && !from.covers(write.point))
                                .flatMap(write -> write.untried.stream()),
                        unanswered.stream().flatMap(size -> untriedIn(size, now)))
                .distinct()
                .toList();
    }

    /** Where an epoch from this point should end, so that writes which have been acknowledged do not wait for an untried one. */
    Optional<CommitPoint> endBefore(CommitPoint from) {
        return untried()
                .filter(write -> !from.covers(write.point))
                .findFirst()
                .map(Large::previous)
                .filter(end -> !from.covers(end));
    }

    private Stream<Large> untried() {
        return unseen.stream().filter(write -> !write.untried.isEmpty());
    }

    private Stream<StoreId> untriedIn(WriteSize size, Duration now) {
        return largeIn(size)
                .filter(table ->
                        size.rows().get(table) > prices.rowsKnownToFit(table, MOST_SECONDS) || hasRested(table, now));
    }

    private boolean hasRested(StoreId table, Duration now) {
        return now.compareTo(restedFrom.getOrDefault(table, Duration.ZERO)) >= 0
                && unseen.stream().noneMatch(write -> write.tables.contains(table));
    }

    private static Stream<StoreId> largeIn(WriteSize size) {
        return size.rows().keySet().stream().filter(table -> size.rows().get(table) > SMALL_ROWS);
    }
}
