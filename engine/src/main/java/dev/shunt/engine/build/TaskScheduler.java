package dev.shunt.engine.build;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the oldest tasks that are ready, no more at once than there are threads. So tasks end before new ones start, and few
 * hold buffers at a time.
 */
final class TaskScheduler {
    private final BuildResources resources;
    private final Set<BuildTask> tasks = new LinkedHashSet<>();
    private final Set<BuildTask> running = new HashSet<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private boolean closed;

    TaskScheduler(BuildResources resources) {
        this.resources = resources;
    }

    void add(BuildTask task) {
        synchronized (this) {
            tasks.add(task);
        }
        wake();
    }

    void wake() {
        var starting = new ArrayList<BuildTask>();
        var dropped = new ArrayList<BuildTask>();
        boolean idle;
        synchronized (this) {
            for (Iterator<BuildTask> each = tasks.iterator();
                    each.hasNext() && running.size() < resources.threads(); ) {
                BuildTask task = each.next();
                if (running.contains(task)) {
                    continue;
                }
                if (closed || task.owners().stream().allMatch(RunningBackfill::hasEnded)) {
                    each.remove();
                    dropped.add(task);
                } else if (task.isReady()) {
                    running.add(task);
                    starting.add(task);
                }
            }
            idle = closed && running.isEmpty();
        }
        dropped.forEach(BuildTask::close);
        starting.forEach(task -> resources.executor().execute(() -> step(task)));
        if (idle) {
            drained.complete(null);
        }
    }

    private void step(BuildTask task) {
        boolean more = false;
        try {
            more = !isClosed() && task.step();
        } catch (RuntimeException failure) {
            task.owners().forEach(owner -> owner.fail(failure));
        }
        if (!more) {
            task.close();
        }
        synchronized (this) {
            running.remove(task);
            if (!more) {
                tasks.remove(task);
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
