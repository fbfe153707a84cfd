package dev.shunt.coordinator.migration;

import dev.shunt.admin.ColumnFill;
import dev.shunt.admin.Problem;
import dev.shunt.change.Budget;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.TableChange;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.Judge;
import dev.shunt.estimate.OriginSpeed;
import dev.shunt.estimate.SourceFillCost;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.ledger.FilledColumns;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.Plan;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Makes the {@link FilledColumns} a part of their migration: of its plan and estimate, and of what its swap waits for. */
final class SourceFills {
    private static final int SAMPLED_ROWS = 400;

    private final LeaderTerm term;
    /** By migration, a point that has all its columns' values. */
    private final Map<Long, CommitPoint> filledAt = new HashMap<>();

    SourceFills(LeaderTerm term) {
        this.term = term;
    }

    /** Judges a change again, with what sources would have to do for it. The views of a rebuild are not kept waiting for that. */
    CompletableFuture<Admission> include(Admission admission, Journal journal, Budget budget, Surveyor surveyor) {
        if (!(admission instanceof Admission.Admitted(PlannedChange planned, Forecast alone))
                || planned.plan().rebuild().isPresent()) {
            return CompletableFuture.completedFuture(admission);
        }
        Plan plan = withFills(planned.plan(), journal.live().catalog());
        List<Catalog.Writable> tables = FilledColumns.of(plan, journal.live().catalog());
        if (tables.isEmpty()) {
            return CompletableFuture.completedFuture(admission);
        }
        List<StoreId> stores = tables.stream().map(table -> table.store().id()).toList();
        return CompletableFuture.completedFuture(
                        Depth.onAllShards(SAMPLED_ROWS, term.shape().shardCount()))
                .thenComposeAsync(depth -> surveyor.survey(stores, depth), term.loop())
                .thenCombineAsync(
                        term.inBackground(() -> timeOrigins(tables)),
                        (survey, origins) -> {
                            if (!survey.complete() && !budget.isUnlimited()) {
                                throw new SqlException(
                                        SqlState.CLUSTER_UNAVAILABLE,
                                        "some shards give no samples, so the budget cannot be judged");
                            }
                            Forecast forecast = alone;
                            for (Catalog.Writable table : tables) {
                                forecast = SourceFillCost.addedTo(
                                        forecast,
                                        table,
                                        survey.observations(),
                                        origins.get(table),
                                        budget.cpuShare().orElse(1.0));
                            }
                            List<Judge.Objection> objections = Judge.objections(
                                    forecast, budget, survey.observations().freeDiskBytes());
                            return objections.isEmpty()
                                    ? new Admission.Admitted(planned.carriedOutBy(plan, journal.live()), forecast)
                                    : new Admission.Refused(
                                            new Problem(Problem.Kind.REFUSED, Judge.explain(objections, List.of())));
                        },
                        term.loop());
    }

    private Map<Catalog.Writable, OriginSpeed> timeOrigins(List<Catalog.Writable> tables) {
        return tables.stream().collect(Collectors.toMap(table -> table, term.sources()::timeOrigin));
    }

    Plan withFills(Plan plan, Catalog live) {
        return plan.withTables(plan.tables().stream()
                .map(change -> FilledColumns.widened(
                                change.name(), live, plan.next().catalog())
                        .flatMap(table -> term.sources().fillerOf(table))
                        .map(source -> new TableChange(
                                change.name(),
                                change.action(),
                                ChangeClass.BACKFILL,
                                "its source fills the new columns out of sight, while its stream goes on",
                                "only the origin has their values",
                                List.of("source " + source)))
                        .orElse(change))
                .toList());
    }

    void review(Journal journal) {
        filledAt.keySet().removeIf(id -> journal.running(id).isEmpty());
        for (RunningMigration running : journal.running()) {
            if (of(running).stream().allMatch(ColumnFill.Over.class::isInstance)) {
                filledAt.putIfAbsent(running.migration().id(), term.ledger().committed());
            } else {
                filledAt.remove(running.migration().id());
            }
        }
    }

    /** Whether the migration may swap, as far as sources go. Reads turn to the new columns at once, so those must be published. */
    boolean lets(RunningMigration running) {
        CommitPoint point = filledAt.get(running.migration().id());
        return of(running).isEmpty()
                || (point != null
                        && term.ledger()
                                .frontierFor(running.migration().footprint())
                                .point()
                                .covers(point));
    }

    /** For the first migration whose columns a source cannot fill. */
    Optional<Step> rollBack(Journal journal) {
        for (RunningMigration running : journal.running()) {
            for (ColumnFill fill : of(running)) {
                if (fill instanceof ColumnFill.Failed(String why)) {
                    return Optional.of(new Step.RollBack(
                            running.migration().id(), why, term.loop().wallMillis()));
                }
            }
        }
        return Optional.empty();
    }

    MigrationReport withProgress(MigrationReport report) {
        for (ColumnFill fill :
                term.state().journal().running(report.id()).map(this::of).orElse(List.of())) {
            if (fill instanceof ColumnFill.Running(String progress)) {
                return report.saying(progress);
            }
        }
        return report;
    }

    private List<ColumnFill> of(RunningMigration running) {
        return FilledColumns.of(running.plan(), term.state().journal().live().catalog()).stream()
                .map(table -> term.sources().fillOf(table))
                .toList();
    }
}
