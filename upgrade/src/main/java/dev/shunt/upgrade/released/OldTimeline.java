package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.ReleasedHistory.Milepost;
import dev.shunt.upgrade.released.ReleasedHistory.Report;
import dev.shunt.upgrade.released.ReleasedHistory.ViewWork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** When each remembered migration took its steps. Nothing was ever decided by it. */
record OldTimeline(Map<Long, List<Milepost>> steps) {
    private static final int MOST_STEPS = 40;

    /** What a step is compared with. */
    record Before(Map<Long, OldRunning> running, Set<Long> queued, long publishedGeneration) {
        static Before of(OldJournal journal, OldEpoch published) {
            return new Before(
                    Map.copyOf(journal.running()),
                    Set.copyOf(journal.queued()),
                    published.epoch().generation());
        }
    }

    /** Empty for a step that leaves no mark here. */
    static Optional<Long> timeOf(OldStep step) {
        return switch (step) {
            case OldStep.Enqueue enqueue ->
                Optional.of(enqueue.entry().submission().atMillis());
            case OldStep.Dequeue dequeue -> Optional.of(dequeue.atMillis());
            case OldStep.BeginMigration begin -> Optional.of(begin.migration().startedAtMillis());
            case OldStep.RecordCheckpoint checkpoint -> Optional.of(checkpoint.atMillis());
            case OldStep.Publish publish -> Optional.of(publish.atMillis());
            case OldStep.PublishInterim publish -> Optional.of(publish.atMillis());
            case OldStep.Swap swap -> Optional.of(swap.atMillis());
            case OldStep.RollBack rollBack -> Optional.of(rollBack.atMillis());
            default -> Optional.empty();
        };
    }

    long latestTerm() {
        return steps.values().stream()
                .flatMap(List::stream)
                .mapToLong(Milepost::term)
                .max()
                .orElse(0);
    }

    void note(Before before, OldJournal journal, OldEpoch published, Optional<OldStep> step, long atMillis, long term) {
        var unfinished = new TreeSet<Long>();
        List.of(before.running.keySet(), before.queued, journal.running().keySet(), journal.queued())
                .forEach(unfinished::addAll);
        for (long id : unfinished) {
            var kinds = new ArrayList<String>();
            if (before.running.containsKey(id)) {
                if (published.epoch().generation() != before.publishedGeneration) {
                    kinds.add("RESUMED");
                }
                if (step.orElse(null) instanceof OldStep.Swap swap && swap.migration() == id) {
                    kinds.add("SWAPPED");
                }
                changeOf(before.running.get(id), journal).ifPresent(kinds::add);
            } else if (!journal.queued().contains(id)) {
                kinds.add(journal.isRunning(id) ? "BEGAN" : "LEFT_QUEUE");
            } else if (!before.queued.contains(id)) {
                kinds.add("QUEUED");
            }
            kinds.forEach(kind -> add(id, new Milepost(kind, atMillis, term, 1, rowsOf(id, journal))));
            if (!kinds.isEmpty()) {
                steps.keySet()
                        .removeIf(known -> !unfinished.contains(known)
                                && journal.report(known).isEmpty());
            }
        }
    }

    private static Optional<String> changeOf(OldRunning was, OldJournal journal) {
        OldRunning now = journal.running().get(was.id());
        if (now == null) {
            return Optional.of(
                    journal.report(was.id()).orElseThrow().phase().equals(OldJournal.DONE) ? "LIVE" : "ROLLED_BACK");
        } else if (now.isUndoing() != was.isUndoing()) {
            return Optional.of("TURNED_BACK");
        } else if (now.isHeld() && !was.isHeld()) {
            return Optional.of("HELD");
        } else if (!was.progress().finished() && !now.progress().equals(was.progress())) {
            return Optional.of(now.progress().finished() ? "FILLED" : "SAVED");
        }
        return Optional.empty();
    }

    private static long rowsOf(long id, OldJournal journal) {
        List<ViewWork> work = journal.isRunning(id)
                ? journal.running().get(id).work()
                : journal.report(id).map(Report::work).orElse(List.of());
        return work.stream()
                .mapToLong(view -> view.rowsRead() + view.rowsWritten())
                .sum();
    }

    private void add(long id, Milepost step) {
        List<Milepost> own = steps.computeIfAbsent(id, _ -> new ArrayList<>());
        int times = 1;
        if (!own.isEmpty()
                && own.getLast().kind().equals(step.kind())
                && own.getLast().term() == step.term()) {
            times += own.removeLast().times();
        } else if (own.size() == MOST_STEPS) {
            own.remove(MOST_STEPS / 2);
        }
        own.add(new Milepost(step.kind(), step.atMillis(), step.term(), times, step.rows()));
    }
}
