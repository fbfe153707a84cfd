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
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the oldest tasks that are ready, no more at once than there are threads. So tasks end before new ones start, and few
 * hold buffers at a time. Migrations take turns, a step each, so that a short one does not wait for a long one.
 */
final class TaskScheduler {
    private final BuildResources resources;
    /** By migration. The one that was served last comes last. */
    private final SequencedMap<Integer, Set<BuildTask>> tasks = new LinkedHashMap<>();

    private final Set<BuildTask> running = new HashSet<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private boolean closed;

    TaskScheduler(BuildResources resources) {
        this.resources = resources;
    }

    void add(BuildTask task) {
        synchronized (this) {
            tasks.computeIfAbsent(task.migration(), _ -> new LinkedHashSet<>()).add(task);
        }
        wake();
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
                } else if (task.isReady()) {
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
                    task.owners().stream()
                            .map(owner -> owner.backfill.target().store().id())
                            .toList(),
                    true);
            more = !isClosed() && task.step();
        } catch (RuntimeException failure) {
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

    private synchronized boolean isClosed() {
        return closed;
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
