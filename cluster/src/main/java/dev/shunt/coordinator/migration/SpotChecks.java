package dev.shunt.coordinator.migration;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.Timeline;
import dev.shunt.coordinator.term.Faults;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.PlanId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.Planner;
import dev.shunt.protocol.VersionReader;
import dev.shunt.rehearsal.SampleCheck;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.work.WorkFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a migration from its swap until the views that its rehearsal did not reach have been compared on real keys, and rolls
 * it back if one differs. Over large tables {@link SampleChecks} do most of that beside the build.
 * The rest starts with the first epoch that has the new state, and so runs while the checkpoint is
 * written that the swap waits for anyway. Passing is not logged: a new coordinator checks again.
 */
public final class SpotChecks {
    private static final Logger LOG = LoggerFactory.getLogger(SpotChecks.class);

    /** A check that keeps losing its point must not keep a change from ending. */
    private static final int MOST_ATTEMPTS = 5;

    /** An edit that builds nothing may be what lets the shards serve again, so it waits for them no longer than this. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final LeaderTerm term;
    private final Planner planner;
    private final LateRehearsals rehearsals;
    private final SampleChecks samples;
    private final Optional<VersionReader> reader;

    private final Set<PlanId> underWay = new HashSet<>();
    private final Map<PlanId, Thread> checking = new HashMap<>();
    private final Set<PlanId> passed = new HashSet<>();
    private final Map<PlanId, Integer> attempts = new HashMap<>();
    private final Map<PlanId, String> differences = new HashMap<>();
    private final Map<PlanId, List<String>> leftToASample = new HashMap<>();
    private final Map<PlanId, Duration> waitingSince = new HashMap<>();

    /** By migration, for as long as the history has it. */
    private final Map<Long, List<String>> undecided = new HashMap<>();

    /** As that, and no sample decides them. */
    private final Map<Long, List<String>> partial = new HashMap<>();

    public SpotChecks(
            LeaderTerm term,
            Planner planner,
            LateRehearsals rehearsals,
            Surveyor surveyor,
            Optional<VersionReader> reader) {
        samples = new SampleChecks(term, planner, surveyor);
        this.rehearsals = rehearsals;
        this.term = term;
        this.planner = planner;
        this.reader = reader;
    }

    /** Whether the migration may swap, as far as its rehearsal and these checks go. */
    boolean lets(RunningMigration running) {
        return rehearsals.hasPassed(running)
                && rehearsals
                        .unreached(running)
                        .filter(views -> hasPassed(running, views))
                        .isPresent();
    }

    private boolean hasPassed(RunningMigration running, List<String> views) {
        return views.isEmpty() || !needsCheck(running) || passed.contains(PlanId.of(running));
    }

    /** Tells whoever watches a migration which views neither its rehearsal nor its check has compared. */
    MigrationReport withUndecided(MigrationReport report) {
        List<String> views = Stream.of(undecided, partial)
                .flatMap(byMigration -> byMigration.getOrDefault(report.id(), List.of()).stream())
                .distinct()
                .toList();
        return views.isEmpty() || (report.phase() != Phase.DONE && report.phase() != Phase.HELD)
                ? report
                : report.saying("Neither rehearsed nor compared on real keys: %s. shunt verify compares all rows."
                        .formatted(String.join(", ", views)));
    }

    void review(Journal journal, boolean serving) {
        rehearsals.review(journal);
        stopNeedlessChecks(journal);
        undecided
                .keySet()
                .removeIf(id -> journal.running(id).isEmpty()
                        && journal.history().find(id).isEmpty());
        partial.keySet().retainAll(undecided.keySet());
        passed.removeIf(plan -> journal.running(plan.migration()).isEmpty());
        attempts.keySet().removeIf(plan -> journal.running(plan.migration()).isEmpty());
        differences.keySet().removeIf(plan -> journal.running(plan.migration()).isEmpty());
        leftToASample
                .keySet()
                .removeIf(plan -> journal.running(plan.migration()).isEmpty());
        waitingSince.keySet().removeIf(plan -> journal.running(plan.migration()).isEmpty());
        for (RunningMigration running : journal.running()) {
            PlanId plan = PlanId.of(running);
            Optional<List<String>> views = rehearsals.unreached(running);
            undecided.computeIfPresent(
                    plan.migration(),
                    (_, names) -> names.stream()
                            .filter(name -> !rehearsals.sought(running).contains(name))
                            .toList());
            if (views.isEmpty() || hasPassed(running, views.get()) || underWay.contains(plan)) {
                continue;
            }
            if (differences.containsKey(plan)) {
                // A rehearsal that finds the same mistake can have a safer plan made.
                if (rehearsals.hasPassed(running)) {
                    rollBack(plan);
                }
                continue;
            }
            if (!serving) {
                Duration since =
                        waitingSince.computeIfAbsent(plan, _ -> term.loop().now());
                if (running.migration().needsFilling()
                        || term.loop().since(since).compareTo(PATIENCE) < 0) {
                    continue;
                }
            }
            if (leftToASample.containsKey(plan)) {
                finishOnASample(journal, running, serving);
            } else {
                check(journal, running, views.get(), serving && waitingSince.containsKey(plan));
            }
        }
    }

    private void check(Journal journal, RunningMigration running, List<String> views, boolean afterFailover) {
        PlanId plan = PlanId.of(running);
        boolean isBuilt = SpotCheckRun.canRead(term.ledger().latest(), journal, running);
        Optional<SampleCheck.Result> besideTheBuild = running.migration().needsFilling()
                ? samples.of(journal, running, views, reader.orElseThrow(), isBuilt)
                : Optional.of(SampleCheck.Result.NOTHING);
        besideTheBuild.ifPresent(sample -> {
            if (sample.wrong().isPresent()) {
                differences.put(plan, SpotCheckRun.inWords(sample.wrong().get()));
            } else if (isBuilt) {
                start(
                        plan,
                        new SpotCheckRun(
                                journal,
                                running,
                                views,
                                sample.examples(),
                                planner,
                                reader.orElseThrow(),
                                afterFailover,
                                term.loop().wallMillis()));
            }
        });
    }

    /** With no build to run beside, a sample is taken only of the views that real keys have left, as those are mostly quicker. */
    private void finishOnASample(Journal journal, RunningMigration running, boolean serving) {
        PlanId plan = PlanId.of(running);
        List<String> views = leftToASample.get(plan);
        Optional<SampleCheck.Result> result = serving
                ? samples.of(journal, running, views, reader.orElseThrow(), true)
                : Optional.of(SampleCheck.Result.NOTHING);
        result.ifPresent(sample -> {
            undecided.put(
                    plan.migration(),
                    views.stream()
                            .filter(view -> !sample.examples().containsKey(view)
                                    && !rehearsals.sought(running).contains(view))
                            .toList());
            sample.wrong()
                    .ifPresentOrElse(
                            wrong -> differences.put(plan, SpotCheckRun.inWords(wrong)), () -> passed.add(plan));
        });
    }

    /** A scan can take as long as a build, and pins the files of a migration that has been cancelled. */
    private void stopNeedlessChecks(Journal journal) {
        Set<PlanId> wanted = journal.running().stream()
                .filter(this::needsCheck)
                .map(PlanId::of)
                .collect(Collectors.toSet());
        samples.keepOnly(wanted);
        var needless = new HashSet<>(checking.keySet());
        needless.removeAll(wanted);
        needless.forEach(plan -> checking.remove(plan).interrupt());
    }

    /** New tables have no rows to compare, and the cluster's own rebuilds have no old rows that could be served instead. */
    private boolean needsCheck(RunningMigration running) {
        Migration migration = running.migration();
        return reader.isPresent()
                && !running.swapped()
                && !running.isUndoing()
                && !migration.footprint().readStores().isEmpty()
                && (!migration.edits().isEmpty() || migration.rebuiltOnRequest().isPresent());
    }

    private void start(PlanId plan, SpotCheckRun run) {
        underWay.add(plan);
        term.await(
                term.timelines()
                        .spansOf(plan.migration())
                        .timeAsync(
                                Timeline.Kind.CHECK,
                                () -> CompletableFuture.supplyAsync(
                                        run::check,
                                        check -> checking.put(
                                                plan, Thread.ofVirtual().start(check)))),
                result -> {
                    underWay.remove(plan);
                    undecided.put(plan.migration(), result.undecided());
                    partial.put(plan.migration(), result.partial());
                    if (result.difference().isPresent()) {
                        differences.put(plan, result.difference().get());
                    } else if (result.undecided().isEmpty()
                            || run.running().migration().needsFilling()) {
                        passed.add(plan);
                    } else {
                        leftToASample.put(plan, result.undecided());
                    }
                },
                failure -> {
                    LOG.warn("could not compare the views of migration {} on real keys", plan.migration(), failure);
                    if (attempts.merge(plan, 1, Integer::sum) == MOST_ATTEMPTS) {
                        giveUp(plan, run, failure);
                    }
                    term.loop().schedule(LeaderTerm.TICK, () -> underWay.remove(plan));
                });
    }

    /** A fault or a limit says nothing of the new views. Any other failure would also meet whoever reads them. */
    private void giveUp(PlanId plan, SpotCheckRun run, Throwable failure) {
        boolean isLimit = failure instanceof WorkFailure
                || (failure instanceof SqlException refusal && refusal.state() != SqlState.INTERNAL_ERROR);
        if (isLimit || Faults.mayPass(failure)) {
            undecided.put(plan.migration(), run.unsampled());
            passed.add(plan);
        } else {
            differences.put(
                    plan,
                    "reading the new %s keeps failing: %s. This is a bug in Shunt; please report it"
                            .formatted(String.join(", ", run.names()), failure));
        }
    }

    private void rollBack(PlanId plan) {
        underWay.add(plan);
        term.afterwards(
                term.append(new Step.RollBack(
                        plan.migration(), differences.get(plan), term.loop().wallMillis())),
                () -> underWay.remove(plan));
    }
}
