package dev.shunt.engine.build;

import dev.shunt.engine.guard.Trail;
import dev.shunt.work.Credits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the tasks that are ready, no more at once than there are threads. Those that have begun go first, so few hold buffers at a
 * time. Then come short scans, which hold nothing up for long, and then the critical path. That leaves the other backfills for the times
 * when it waits for a peer or an epoch.
 * Migrations take turns, a step each, so that a short one does not wait for a long one.
 */
final class TaskScheduler {
    private static final int SHORT_SCANS_IN_A_LONG_ONE = 16;

    /** One piece's. */
    private static final int ROWS_OF_ANY_SHORT_SCAN = PieceSize.FIRST_ROWS;

    final Efforts efforts;

    private final BuildResources resources;
    /** By migration. The one that was served last comes last. */
    private final SequencedMap<Integer, TaskQueue> tasks = new LinkedHashMap<>();

    private final Set<BuildTask> running = new HashSet<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private boolean closed;

    private record Rank(boolean isShort, int priority) {
        static final Comparator<Rank> MOST_URGENT_FIRST = Comparator.comparing(Rank::isShort)
                .thenComparing(Rank::priority)
                .reversed();
    }

    /** One migration's tasks. */
    private static final class TaskQueue {
        private final SortedMap<Rank, SequencedSet<BuildTask>> byPriority = new TreeMap<>(Rank.MOST_URGENT_FIRST);
        private final SequencedSet<BuildTask> first = at(new Rank(true, Integer.MAX_VALUE));

        /** Of the longest scan since the queue was last empty. */
        private long mostRows;

        private SequencedSet<BuildTask> at(Rank rank) {
            return byPriority.computeIfAbsent(rank, _ -> new LinkedHashSet<>());
        }

        void add(BuildTask task) {
            mostRows = Math.max(mostRows, task.rowsOfItsScan());
            boolean isShort =
                    task.rowsOfItsScan() <= Math.max(ROWS_OF_ANY_SHORT_SCAN, mostRows / SHORT_SCANS_IN_A_LONG_ONE);
            at(new Rank(isShort, task.priority())).addLast(task);
        }

        void addFirst(BuildTask task) {
            first.addFirst(task);
        }

        void begin(BuildTask task) {
            if (first.add(task)) {
                at(new Rank(true, task.priority())).remove(task);
                at(new Rank(false, task.priority())).remove(task);
            }
        }

        /** One that has begun. */
        void remove(BuildTask task) {
            first.remove(task);
        }

        boolean isEmpty() {
            return byPriority.values().stream().allMatch(Set::isEmpty);
        }
    }

    TaskScheduler(BuildResources resources) {
        this.resources = resources;
        efforts = new Efforts(resources.limit().meter());
    }

    void add(BuildTask task) {
        synchronized (this) {
            queueOf(task).add(task);
        }
        wake();
    }

    /** For tasks that free memory, or that are all that a backfill still needs. */
    void addFirst(List<BuildTask> urgent) {
        synchronized (this) {
            urgent.forEach(task -> queueOf(task).addFirst(task));
        }
        wake();
    }

    private TaskQueue queueOf(BuildTask task) {
        return tasks.computeIfAbsent(task.migration(), _ -> new TaskQueue());
    }

    void wake() {
        var starting = new ArrayList<BuildTask>();
        var dropped = new ArrayList<BuildTask>();
        boolean idle;
        synchronized (this) {
            while (running.size() < resources.threads()) {
                Optional<BuildTask> next = next(dropped);
                if (next.isEmpty()) {
                    break;
                }
                running.add(next.get());
                starting.add(next.get());
                tasks.putLast(next.get().migration(), tasks.get(next.get().migration()));
            }
            tasks.values().removeIf(TaskQueue::isEmpty);
            idle = closed && running.isEmpty();
        }
        dropped.forEach(BuildTask::close);
        starting.forEach(task -> resources.executor().execute(() -> step(task)));
        if (idle) {
            drained.complete(null);
        }
    }

    /** Tasks that it meets on the way and that are no longer wanted go to {@code dropped}. */
    private Optional<BuildTask> next(List<BuildTask> dropped) {
        for (TaskQueue own : tasks.values()) {
            for (Set<BuildTask> equals : own.byPriority.values()) {
                for (Iterator<BuildTask> each = equals.iterator(); each.hasNext(); ) {
                    BuildTask task = each.next();
                    if (running.contains(task)) {
                        continue;
                    }
                    if (closed || task.owners().stream().allMatch(RunningBackfill::hasEnded)) {
                        each.remove();
                        dropped.add(task);
                    } else if (task.claimStep()) {
                        own.begin(task);
                        return Optional.of(task);
                    }
                }
            }
        }
        return Optional.empty();
    }

    private void step(BuildTask task) {
        Trail trail = resources.limit().trail();
        boolean more = false;
        try {
            trail.mark(
                    task.owners().stream().map(owner -> owner.backfill.store()).toList(), true);
            Credits.OF_NODE.giveWay();
            more = efforts.measure(task.owners(), task::step);
        } catch (RuntimeException | StackOverflowError | AssertionError failure) {
            task.owners().forEach(owner -> owner.fail(failure));
        } finally {
            trail.mark(List.of(), true);
        }
        if (!more) {
            task.close();
        }
        synchronized (this) {
            running.remove(task);
            if (!more) {
                tasks.get(task.migration()).remove(task);
            }
        }
        wake();
    }

    /** Completes once every task is closed. */
    CompletableFuture<Void> close() {
        synchronized (this) {
            closed = true;
        }
        wake();
        return drained;
    }
}
