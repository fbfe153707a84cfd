package dev.shunt.coordinator.migration;

import dev.shunt.change.Timeline;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.PlanId;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.loop.Urgency;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.protocol.VersionReader;
import dev.shunt.rehearsal.SampleCheck;
import dev.shunt.rehearsal.SampleCheck.Result;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link SampleCheck} for a change over large tables, so that the views which it compares need no scan afterwards.
 * One that fails or is given up has compared nothing, which leaves all views to {@link SpotChecks}.
 */
final class SampleChecks {
    private static final Logger LOG = LoggerFactory.getLogger(SampleChecks.class);

    /** To scan so many takes a shard some tens of milliseconds, which is less than a sample takes, and shows more. */
    private static final long ROWS_OF_A_SMALL_SHARD = 50_000;

    /** Once the state is built. A join of many to many can be endless on a few thousand rows. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Each may lose its point to a change of leaders. */
    private static final int MOST_ATTEMPTS = 5;

    private static final class Attempts {
        private int count;
        private Duration startedAt = Duration.ZERO;
        private Optional<Thread> thread = Optional.empty();
        private Optional<Result> result = Optional.empty();
    }

    private final LeaderTerm term;
    private final Planner planner;
    private final Surveyor surveyor;
    private final Map<PlanId, Attempts> byPlan = new HashMap<>();

    SampleChecks(LeaderTerm term, Planner planner, Surveyor surveyor) {
        this.term = term;
        this.planner = planner;
        this.surveyor = surveyor;
    }

    /** Empty until the check, which this begins, has ended. */
    Optional<Result> of(
            Journal journal, RunningMigration running, List<String> views, VersionReader reader, boolean isBuilt) {
        if (!term.ledger().setAside().all().isEmpty()) {
            return Optional.of(Result.NOTHING);
        }
        Attempts attempts = byPlan.computeIfAbsent(PlanId.of(running), _ -> new Attempts());
        if (attempts.result.isEmpty() && attempts.thread.isEmpty()) {
            start(attempts, running.migration().id(), () -> check(journal, running, views, reader));
        } else if (attempts.result.isEmpty()
                && isBuilt
                && term.loop().since(attempts.startedAt).compareTo(PATIENCE) > 0) {
            attempts.thread.ifPresent(Thread::interrupt);
            attempts.result = Optional.of(Result.NOTHING);
        }
        return attempts.result;
    }

    void keepOnly(Set<PlanId> wanted) {
        byPlan.forEach((plan, attempts) ->
                attempts.thread.filter(_ -> !wanted.contains(plan)).ifPresent(Thread::interrupt));
        byPlan.keySet().retainAll(wanted);
    }

    private void start(Attempts attempts, long migration, Supplier<Result> check) {
        attempts.count++;
        attempts.startedAt = term.loop().now();
        Executor ownThread = work -> {
            attempts.thread = Optional.of(Urgency.BULK.daemons("sample-check-").newThread(work));
            attempts.thread.get().start();
        };
        term.await(
                term.timelines()
                        .spansOf(migration)
                        .timeAsync(Timeline.Kind.CHECK, () -> CompletableFuture.supplyAsync(check, ownThread)),
                result -> attempts.result = attempts.result.or(() -> Optional.of(result)),
                failure -> {
                    LOG.info("could not try migration {} on a sample: {}", migration, failure.toString());
                    if (attempts.count == MOST_ATTEMPTS || !(failure instanceof SqlException)) {
                        attempts.result = Optional.of(Result.NOTHING);
                    }
                    term.loop().schedule(LeaderTerm.TICK, () -> attempts.thread = Optional.empty());
                });
    }

    private Result check(Journal journal, RunningMigration running, List<String> names, VersionReader reader) {
        GraphVersion live = journal.live();
        Plan plan = LateRehearsals.rebased(running, journal);
        var check = new SampleCheck(live, plan, SpotCheckRun.definitionsOf(names, plan.next(), planner));
        if (areSmall(List.copyOf(check.tables()))) {
            return Result.NOTHING;
        }
        try (Snapshot snapshot = reader.read(live, epoch -> epoch.version() == live.number())
                .orElseThrow(() -> new SqlException(SqlState.SERIALIZATION_FAILURE, "the cluster has moved on"))) {
            Result result = check.run(snapshot);
            LOG.info(
                    "migration {}: compared {} of {} unrehearsed views on a sample",
                    running.migration().id(),
                    result.examples().size(),
                    names.size());
            return result;
        }
    }

    private boolean areSmall(List<StoreId> tables) {
        int shards = term.shape().shardCount();
        Surveyor.Survey survey = CompletableFuture.supplyAsync(
                        () -> surveyor.survey(tables, Depth.onAllShards(shards, shards)), term.loop())
                .thenCompose(Function.identity())
                .join();
        return survey.observations().samples().values().stream()
                .allMatch(runs ->
                        runs.stream().mapToDouble(SampledRows::storedRows).sum() <= ROWS_OF_A_SMALL_SHARD * shards);
    }
}
