package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.ledger.Ledger;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker.EpochReport;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Follows the rounds in which live stores catch up, for one generation, and ends each once a recorded checkpoint has all of it. */
final class Rounds {
    private final LeaderTerm term;
    private final GenerationWorkers workers;
    private final Map<Integer, List<BackfillId>> backfills = new TreeMap<>();
    private final Set<Integer> attached = new HashSet<>();
    private final Set<Integer> saved = new TreeSet<>();
    private boolean ending;

    Rounds(LeaderTerm term, GenerationWorkers workers) {
        this.term = term;
        this.workers = workers;
    }

    /** For each new dataflow. */
    void follow(Ledger.Work work) {
        backfills.clear();
        for (SetAside group : work.setAside().all()) {
            group.round()
                    .ifPresent(round -> backfills.put(
                            round.number(), backfillsOf(round, work.journal().dataflow())));
        }
        attached.retainAll(backfills.keySet());
        saved.retainAll(backfills.keySet());
    }

    private static List<BackfillId> backfillsOf(SetAside.Round round, Dataflow dataflow) {
        return round.stores().stream()
                .filter(dataflow.storesById()::containsKey)
                .map(store -> new BackfillId(store.number(), round.number()))
                .toList();
    }

    Set<Integer> numbers() {
        return Set.copyOf(backfills.keySet());
    }

    boolean haveWorkLeft() {
        return attached.size() < backfills.size();
    }

    /** Returns whether the epoch has completed one, which then waits only for a checkpoint. */
    boolean epochEnded(List<EpochReport> reports) {
        int before = attached.size();
        backfills.forEach((round, own) -> {
            if (reports.stream().allMatch(report -> report.builds().done().containsAll(own))) {
                attached.add(round);
            }
        });
        return attached.size() > before;
    }

    /** For a checkpoint that is cut now. The result is to be run once that is recorded. */
    Runnable checkpointCut() {
        Set<Integer> held = Set.copyOf(attached);
        return () -> saved.addAll(held);
    }

    void review() {
        saved.stream()
                .filter(round -> !ending && term.ledger().canEndRound(round))
                .findFirst()
                .ifPresent(round -> {
                    ending = true;
                    workers.await(term.append(new Step.EndRound(round)), () -> ending = false);
                });
    }
}
