package dev.shunt.ledger;

import dev.shunt.admin.Milestone;
import dev.shunt.admin.Milestone.Kind;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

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
        boolean migrating = before.journal().running().isPresent()
                || after.journal().running().isPresent();
        List<Kind> kinds = time.isPresent() && migrating ? kinds(entry.step(), before, after) : List.of();
        if (kinds.isEmpty()) {
            return this;
        }
        List<MigrationReport> remembered = after.journal().reports(time.get());
        MigrationReport report = remembered.getLast();
        var own = new ArrayList<>(of(report.id()));
        kinds.forEach(kind -> add(own, new Milestone(kind, time.get(), entry.term(), 1, report.rowsDone(_ -> true))));
        var next = new TreeMap<>(steps);
        next.put(report.id(), own);
        next.headMap(remembered.getFirst().id()).clear();
        return new Chronicle(next);
    }

    private static Optional<Long> timeOf(Step step) {
        return switch (step) {
            case Step.BeginMigration begin -> Optional.of(begin.migration().startedAtMillis());
            case Step.RecordCheckpoint checkpoint -> Optional.of(checkpoint.atMillis());
            case Step.Publish publish -> Optional.of(publish.atMillis());
            case Step.Swap swap -> Optional.of(swap.atMillis());
            case Step.RollBack rollBack -> Optional.of(rollBack.atMillis());
            default -> Optional.empty();
        };
    }

    private static List<Kind> kinds(Step step, ClusterState before, ClusterState after) {
        if (before.journal().running().isEmpty()) {
            return List.of(Kind.BEGAN);
        }
        Journal.Running was = before.journal().running().orElseThrow();
        Optional<Journal.Running> now = after.journal().running();
        var kinds = new ArrayList<Kind>();
        if (after.published().epoch().generation() != before.published().epoch().generation()) {
            kinds.add(Kind.RESUMED);
        }
        if (step instanceof Step.Swap) {
            kinds.add(Kind.SWAPPED);
        }
        if (now.isEmpty()) {
            kinds.add(
                    after.journal().history().getLast().report().phase() == Phase.DONE ? Kind.LIVE : Kind.ROLLED_BACK);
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
