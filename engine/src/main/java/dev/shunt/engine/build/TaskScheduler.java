package dev.shunt.engine.build;

import dev.shunt.engine.guard.Trail;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the oldest tasks that are ready, no more at once than there are threads. So tasks end before new ones start, and few
 * hold buffers at a time. Migrations take turns, a step each, so that a short one does not wait for a long one.
 */
final class TaskScheduler {
    private final BuildResources resources;
    /** By migration. The one that was served last comes last. */
    private final SequencedMap<Integer, SequencedSet<BuildTask>> tasks = new LinkedHashMap<>();

    private final Set<BuildTask> running = new HashSet<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private boolean closed;

    TaskScheduler(BuildResources resources) {
        this.resources = resources;
    }

    void add(BuildTask task) {
        synchronized (this) {
            queueOf(task).addLast(task);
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

    private SequencedSet<BuildTask> queueOf(BuildTask task) {
        return tasks.computeIfAbsent(task.migration(), _ -> new LinkedHashSet<>());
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
            tasks.values().removeIf(Set::isEmpty);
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
        for (Set<BuildTask> own : tasks.values()) {
            for (Iterator<BuildTask> each = own.iterator(); each.hasNext(); ) {
                BuildTask task = each.next();
                if (running.contains(task)) {
                    continue;
                }
                if (closed || task.owners().stream().allMatch(RunningBackfill::hasEnded)) {
                    each.remove();
                    dropped.add(task);
                } else if (task.claimStep()) {
                    return Optional.of(task);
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
            more = task.step();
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
