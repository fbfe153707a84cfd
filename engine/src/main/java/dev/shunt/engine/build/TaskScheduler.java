package dev.shunt.engine.build;

import dev.shunt.engine.guard.Trail;
import dev.shunt.work.Credits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the tasks that are ready, no more at once than there are threads, in the order of each migration's {@link TaskQueue}.
 * Migrations take turns, a step each, so that a short one does not wait for a long one.
 */
final class TaskScheduler {
    final Efforts efforts;

    private final BuildResources resources;
    /** By migration. The one that was served last comes last. */
    private final SequencedMap<Integer, TaskQueue> tasks = new LinkedHashMap<>();

    private final Set<BuildTask> running = new HashSet<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private boolean closed;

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
        return tasks.computeIfAbsent(task.migration(), _ -> new TaskQueue(resources.threads()));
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
            Optional<BuildTask> next = own.beginNext(running, this::isUnwanted, dropped::add);
            if (next.isPresent()) {
                return next;
            }
        }
        return Optional.empty();
    }

    private boolean isUnwanted(BuildTask task) {
        return closed || task.owners().stream().allMatch(RunningBackfill::hasEnded);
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
            tasks.get(task.migration()).stepEnded(task, more);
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
