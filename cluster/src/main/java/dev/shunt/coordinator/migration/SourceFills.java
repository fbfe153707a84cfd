package dev.shunt.coordinator.migration;

import dev.shunt.admin.ColumnFill;
import dev.shunt.change.Budget;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.TableChange;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.OriginSpeed;
import dev.shunt.estimate.SourceFillCost;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.ledger.FilledColumns;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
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

    /** What sources would have to do for a plan. The views of a rebuild are not kept waiting for that. */
    CompletableFuture<SourceFillCost> costOf(Plan plan, Catalog live, Budget budget, Surveyor surveyor) {
        List<Catalog.Writable> tables = FilledColumns.of(withFills(plan, live), live);
        if (tables.isEmpty()) {
            return CompletableFuture.completedFuture(SourceFillCost.NONE);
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
                            return new SourceFillCost(tables.stream()
                                    .map(table ->
                                            new SourceFillCost.Fill(table, survey.observations(), origins.get(table)))
                                    .toList());
                        },
                        term.loop());
    }

    /** For a change that has been judged with this cost. */
    Admission addTo(Admission admission, SourceFillCost cost, Budget budget, GraphVersion live) {
        if (!(admission instanceof Admission.Admitted(PlannedChange planned, Forecast alone))) {
            return admission;
        }
        // A source that has begun to stream since it was asked has not been priced.
        Plan plan = withFills(
                planned.plan(),
                live.catalog(),
                table -> cost.fills().stream()
                        .anyMatch(fill -> fill.table().definition().name().equals(table)));
        return plan.tables().equals(planned.plan().tables())
                ? admission
                : new Admission.Admitted(planned.carriedOutBy(plan, live), cost.addedTo(alone, budget));
    }

    private Map<Catalog.Writable, OriginSpeed> timeOrigins(List<Catalog.Writable> tables) {
        return tables.stream().collect(Collectors.toMap(table -> table, term.sources()::timeOrigin));
    }

    /** The same plan, whose lines say what becomes of the columns that it adds to sources' tables. */
    Plan withFills(Plan plan, Catalog live) {
        return withFills(plan, live, _ -> plan.rebuild().isEmpty());
    }

    private Plan withFills(Plan plan, Catalog live, Predicate<String> mayBeFilled) {
        return plan.withTables(plan.tables().stream()
                .map(change -> FilledColumns.widened(
                                change.name(), live, plan.next().catalog())
                        .map(table -> describe(change, table, mayBeFilled.test(change.name())))
                        .orElse(change))
                .toList());
    }

    private TableChange describe(TableChange change, Catalog.Writable widened, boolean mayWait) {
        String expired = term.sources().declared().values().stream()
                .filter(spec -> spec.tables().containsKey(change.name()))
                .flatMap(spec -> spec.kafka().stream())
                .map(kafka -> "; rows whose records have expired from the topic get NULL, or the default"
                        + (kafka.followsOnlyTopics() ? "" : ", and stop the source unless the origin has that too"))
                .findFirst()
                .orElse("");
        return term.sources()
                .fillerOf(widened)
                .filter(_ -> mayWait)
                .map(source -> new TableChange(
                        change.name(),
                        change.action(),
                        ChangeClass.BACKFILL,
                        "its source fills the new columns out of sight, while its stream goes on" + expired,
                        "only the origin has their values",
                        List.of("source " + source)))
                .orElseGet(() -> new TableChange(
                        change.name(),
                        change.action(),
                        change.changeClass(),
                        change.reason() + expired,
                        change.obstacle(),
                        change.readsFrom()));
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
                                .loads()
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
