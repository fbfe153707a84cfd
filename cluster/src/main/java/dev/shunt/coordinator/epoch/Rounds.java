package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.ledger.Ledger;
import dev.shunt.ledger.LoadRound;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker.EpochReport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the rounds in which live stores catch up, for one generation, and ends each once a recorded checkpoint has all of it. */
final class Rounds {
    private static final Logger LOG = LoggerFactory.getLogger(Rounds.class);

    private final LeaderTerm term;
    private final GenerationWorkers workers;
    private final Map<Integer, List<BackfillId>> backfills = new TreeMap<>();
    private final Set<Integer> attached = new HashSet<>();
    private final Set<Integer> saved = new TreeSet<>();
    private boolean ending;

    private Optional<LoadRound> ofLoad = Optional.empty();
    private Optional<Duration> ofLoadRunsSince = Optional.empty();

    /** After the last epoch. */
    private Set<BackfillId> done = Set.of();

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
                            round.number(),
                            backfillsOf(
                                    round.number(),
                                    round.stores(),
                                    work.journal().dataflow())));
        }
        ofLoad = work.loadRound();
        ofLoadRunsSince = Optional.empty();
        ofLoad.ifPresent(round -> backfills.put(
                round.number(),
                backfillsOf(round.number(), round.stores(), work.journal().dataflow())));
        attached.retainAll(backfills.keySet());
        saved.retainAll(backfills.keySet());
    }

    boolean follows(Optional<LoadRound> round) {
        return ofLoad.equals(round);
    }

    private static List<BackfillId> backfillsOf(int round, List<StoreId> stores, Dataflow dataflow) {
        return stores.stream()
                .filter(dataflow.storesById()::containsKey)
                .map(store -> new BackfillId(store.number(), round))
                .toList();
    }

    Set<Integer> numbers() {
        return Set.copyOf(backfills.keySet());
    }

    boolean haveWorkAt(CommitPoint point) {
        return attached.size() + (waitingAt(point).isEmpty() ? 0 : 1) < backfills.size();
    }

    /** Those that an epoch from this point on must not start. None of them has started. */
    List<BackfillId> waitingAt(CommitPoint point) {
        return ofLoad.filter(round -> round.waitsAt(point))
                .map(round -> backfills.get(round.number()))
                .orElse(List.of());
    }

    /** Returns whether the epoch has completed one, which then waits only for a checkpoint. */
    boolean epochEnded(List<EpochReport> reports) {
        int before = attached.size();
        done = reports.stream()
                .map(EpochReport::builds)
                .reduce(BuildStatus::and)
                .orElseThrow()
                .done();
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

    void review(CommitPoint computed) {
        ofLoad.filter(round -> !ending && !round.waitsAt(computed) && !attached.contains(round.number()))
                .ifPresent(this::limitTimeOf);
        saved.stream()
                .filter(round -> !ending && term.ledger().canEndRound(round))
                .findFirst()
                .ifPresent(round -> {
                    ending = true;
                    workers.await(term.append(new Step.EndRound(round)), () -> ending = false);
                });
    }

    /** Nobody sees the load until its round has ended. So the stores that are still being computed are set aside at last, with those below. */
    private void limitTimeOf(LoadRound round) {
        ofLoadRunsSince = ofLoadRunsSince.or(() -> Optional.of(term.loop().now()));
        if (term.loop().since(ofLoadRunsSince.orElseThrow()).toMillis() > round.patienceMillis()) {
            List<StoreId> late = backfills.get(round.number()).stream()
                    .filter(backfill -> !done.contains(backfill))
                    .map(backfill -> new StoreId(backfill.store()))
                    .toList();
            LOG.warn("the stores {} take too long to catch up with a large transaction, and are built again", late);
            ending = true;
            workers.await(
                    term.append(LoadRound.givingUp(
                            late,
                            "a large transaction took too long in it",
                            term.loop().wallMillis())),
                    () -> ending = false);
        }
    }
}
