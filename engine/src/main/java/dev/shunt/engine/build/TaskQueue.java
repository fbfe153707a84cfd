package dev.shunt.engine.build;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One migration's tasks. Those that have begun go first, so few hold buffers at a time. Then come short scans, which hold nothing up for
 * long, and then the critical path. That leaves the other backfills for the times when it waits for a peer or an epoch.
 */
final class TaskQueue {
    private static final int SHORT_SCANS_IN_A_LONG_ONE = 16;

    /** One piece's. */
    private static final int ROWS_OF_ANY_SHORT_SCAN = PieceSize.FIRST_ROWS;

    private record Rank(boolean isShort, int priority) {
        static final Comparator<Rank> MOST_URGENT_FIRST = Comparator.comparing(Rank::isShort)
                .thenComparing(Rank::priority)
                .reversed();
    }

    private final int threads;
    private final SortedMap<Rank, SequencedSet<BuildTask>> byPriority = new TreeMap<>(Rank.MOST_URGENT_FIRST);
    private final SequencedSet<BuildTask> first = at(new Rank(true, Integer.MAX_VALUE));

    /** Of the longest scan since the queue was last empty. */
    private long mostRows;

    TaskQueue(int threads) {
        this.threads = threads;
    }

    static boolean isShort(long rows, long rowsOfALongScan) {
        return rows <= Math.max(ROWS_OF_ANY_SHORT_SCAN, rowsOfALongScan / SHORT_SCANS_IN_A_LONG_ONE);
    }

    private SequencedSet<BuildTask> at(Rank rank) {
        return byPriority.computeIfAbsent(rank, _ -> new LinkedHashSet<>());
    }

    void add(BuildTask task) {
        mostRows = Math.max(mostRows, task.rowsOfItsScan());
        at(new Rank(isShort(task.rowsOfItsScan(), mostRows), task.priority())).addLast(task);
    }

    void addFirst(BuildTask task) {
        first.addFirst(task);
    }

    /** The first that can claim a step. Unwanted ones that it meets on the way are taken out. */
    Optional<BuildTask> beginNext(Set<BuildTask> running, Predicate<BuildTask> isUnwanted, Consumer<BuildTask> drop) {
        for (Set<BuildTask> equals : byPriority.values()) {
            for (Iterator<BuildTask> each = equals.iterator(); each.hasNext(); ) {
                BuildTask task = each.next();
                if (running.contains(task)) {
                    continue;
                }
                if (isUnwanted.test(task)) {
                    each.remove();
                    drop.accept(task);
                } else if (task.claimStep()) {
                    if (first.add(task)) {
                        each.remove();
                    }
                    return Optional.of(task);
                }
            }
        }
        return Optional.empty();
    }

    /** The last few take turns. Otherwise the last merges of five shards on four threads would take as long as those of eight. */
    void stepEnded(BuildTask task, boolean hasMore) {
        if (!hasMore) {
            first.remove(task);
        } else if (first.size() < 2 * threads) {
            first.addLast(task);
        }
    }

    boolean isEmpty() {
        return byPriority.values().stream().allMatch(Set::isEmpty);
    }
}
