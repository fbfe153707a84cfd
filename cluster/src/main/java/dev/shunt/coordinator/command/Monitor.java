package dev.shunt.coordinator.command;

import dev.shunt.admin.StatusApi;
import dev.shunt.admin.Vitals;
import dev.shunt.change.MigrationReport;
import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.epoch.Pace;
import dev.shunt.coordinator.term.LagMeter;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.Ledger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.function.Supplier;

/** Keeps the last minutes of lag and ingest, so that somebody who comes to look can see what has just happened. */
public final class Monitor {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final int SAMPLES_KEPT = 900;

    private final LeaderTerm term;
    private final Roster roster;
    private final Generations generations;
    private final Pace pace;
    private final LagMeter lag;
    /** That of the tables which a large load is being applied to. Without one it is the same. */
    private final LagMeter loadLag;

    private final StatusReporter reporter;
    private final Deque<Vitals.Sample> samples = new ArrayDeque<>();
    private Duration sampledAt;
    private double worstLagSeconds;

    public Monitor(
            LeaderTerm term,
            Roster roster,
            Generations generations,
            Pace pace,
            Supplier<StatusApi.Writes> writes,
            Supplier<Set<String>> outdatedViews) {
        this.term = term;
        this.roster = roster;
        this.generations = generations;
        this.pace = pace;
        lag = new LagMeter(term, term.ledger()::committed, term.ledger()::latest);
        loadLag =
                new LagMeter(term, term.ledger()::committed, () -> term.state().published());
        reporter = new StatusReporter(term, roster, generations, lag, loadLag, writes, outdatedViews);
        sampledAt = term.loop().now();
    }

    public void review() {
        loadLag.review();
        worstLagSeconds = Math.max(worstLagSeconds, lag.seconds());
        if (term.loop().since(sampledAt).compareTo(INTERVAL) < 0) {
            return;
        }
        if (samples.size() == SAMPLES_KEPT) {
            samples.removeFirst();
        }
        samples.add(new Vitals.Sample(
                term.loop().wallMillis(),
                worstLagSeconds,
                term.ledger().writes().committedRows()));
        sampledAt = term.loop().now();
        worstLagSeconds = 0;
    }

    StatusApi.Status status() {
        return reporter.report();
    }

    Vitals vitals(Vitals.Request request) {
        Ledger ledger = term.ledger();
        ClusterState state = term.state();
        long now = term.loop().wallMillis();
        return new Vitals(
                status(),
                now,
                generations.readable().isPresent(),
                state.journal().lastMigration(),
                state.journal().reports(now).stream()
                        .mapToLong(MigrationReport::refusedSteps)
                        .sum(),
                state.published().failures().size(),
                new Vitals.Flow(
                        ledger.writes().committedRows(),
                        ledger.writes().unpublishedRows(),
                        ledger.writes().heldBytes(),
                        state.published().epoch().number(),
                        pace.plainEpoch().toNanos() / 1e9),
                roster.reports().entrySet().stream()
                        .map(report -> new Vitals.Disk(
                                report.getKey().number(),
                                report.getValue().pressure().freeDiskBytes()))
                        .toList(),
                samples.stream()
                        .filter(sample -> sample.atMillis() > request.sinceMillis())
                        .toList());
    }
}
