package dev.shunt.ledger;

import dev.shunt.admin.Milestone;
import dev.shunt.admin.Milestone.Kind;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** When each remembered migration took its steps. It is only for show: nothing is ever decided by it. */
public record Chronicle(Map<Long, List<Milestone>> steps) {
    static final Chronicle EMPTY = new Chronicle(Map.of());

    /** A migration that is held for weeks may see any number of failovers. */
    private static final int MOST_STEPS = 40;

    public List<Milestone> of(long migration) {
        return steps.getOrDefault(migration, List.of());
    }

    /** Takes note of an entry that has taken effect. */
    Chronicle after(Entry entry, ClusterState before, ClusterState after) {
        Optional<Long> time = timeOf(entry.step());
        Chronicle chronicle = this;
        for (long migration : time.isPresent() ? unfinished(before, after) : Set.<Long>of()) {
            List<Kind> kinds = kinds(migration, entry.step(), before, after);
            if (!kinds.isEmpty()) {
                chronicle = chronicle.with(migration, kinds, time.get(), entry.term(), after.journal());
            }
        }
        return chronicle;
    }

    private Chronicle with(long migration, List<Kind> kinds, long atMillis, long term, Journal journal) {
        Map<Long, MigrationReport> remembered =
                journal.reports(atMillis).stream().collect(Collectors.toMap(MigrationReport::id, report -> report));
        long rows = remembered.get(migration).rowsDone(_ -> true);
        var own = new ArrayList<>(of(migration));
        kinds.forEach(kind -> add(own, new Milestone(kind, atMillis, term, 1, rows)));
        var next = new TreeMap<>(steps);
        next.put(migration, own);
        next.keySet().retainAll(remembered.keySet());
        return new Chronicle(next);
    }

    /** Those that were running or queued before the step, or are after it. */
    private static Set<Long> unfinished(ClusterState before, ClusterState after) {
        var migrations = new TreeSet<Long>();
        for (Journal journal : List.of(before.journal(), after.journal())) {
            journal.running()
                    .forEach(running -> migrations.add(running.migration().id()));
            journal.queue().entries().forEach(queued -> migrations.add(queued.id()));
        }
        return migrations;
    }

    private static Optional<Long> timeOf(Step step) {
        return switch (step) {
            case Step.Enqueue enqueue ->
                Optional.of(enqueue.entry().submission().atMillis());
            case Step.Dequeue dequeue -> Optional.of(dequeue.atMillis());
            case Step.BeginMigration begin -> Optional.of(begin.migration().startedAtMillis());
            case Step.RecordCheckpoint checkpoint -> Optional.of(checkpoint.atMillis());
            case Step.Publish publish -> Optional.of(publish.atMillis());
            case Step.PublishInterim publish -> Optional.of(publish.atMillis());
            case Step.Swap swap -> Optional.of(swap.atMillis());
            case Step.EndPromotion end -> Optional.of(end.atMillis());
            case Step.RollBack rollBack -> Optional.of(rollBack.atMillis());
            default -> Optional.empty();
        };
    }

    private static List<Kind> kinds(long migration, Step step, ClusterState before, ClusterState after) {
        Optional<RunningMigration> now = after.journal().running(migration);
        if (before.journal().running(migration).isEmpty()) {
            if (after.journal().queue().find(migration).isPresent()) {
                return before.journal().queue().find(migration).isPresent() ? List.of() : List.of(Kind.QUEUED);
            }
            return List.of(now.isPresent() ? Kind.BEGAN : Kind.LEFT_QUEUE);
        }
        RunningMigration was = before.journal().running(migration).orElseThrow();
        var kinds = new ArrayList<Kind>();
        if (after.published().epoch().generation() != before.published().epoch().generation()) {
            kinds.add(Kind.RESUMED);
        }
        if (step instanceof Step.Swap swap && swap.migration() == migration) {
            kinds.add(Kind.SWAPPED);
        }
        if (now.isEmpty()) {
            kinds.add(
                    after.journal()
                                            .history()
                                            .find(migration)
                                            .orElseThrow()
                                            .report()
                                            .phase()
                                    == Phase.DONE
                            ? Kind.LIVE
                            : Kind.ROLLED_BACK);
        } else if (now.get().isUndoing() != was.isUndoing()) {
            kinds.add(Kind.TURNED_BACK);
        } else if (now.get().phase() == Phase.HELD && was.phase() != Phase.HELD) {
            kinds.add(Kind.HELD);
        } else if (!was.progress().finished() && !now.get().progress().equals(was.progress())) {
            kinds.add(now.get().progress().finished() ? Kind.FILLED : Kind.SAVED);
        }
        return kinds;
    }

    private static void add(List<Milestone> steps, Milestone step) {
        int times = 1;
        if (!steps.isEmpty()
                && steps.getLast().kind() == step.kind()
                && steps.getLast().term() == step.term()) {
            times += steps.removeLast().times();
        } else if (steps.size() == MOST_STEPS) {
            steps.remove(MOST_STEPS / 2);
        }
        steps.add(new Milestone(step.kind(), step.atMillis(), step.term(), times, step.rows()));
    }
}
