package dev.shunt.upgrade;

import static dev.shunt.upgrade.OldRecords.as;

import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.Edits;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.ledger.Claim;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.MigrationHistory;
import dev.shunt.ledger.MigrationQueue;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Restart;
import dev.shunt.ledger.Submission;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.planner.Planner;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.DefinitionText;
import dev.shunt.sql.text.GraphText;
import dev.shunt.topology.Format;
import dev.shunt.upgrade.released.ReleasedGraph;
import dev.shunt.upgrade.released.ReleasedState;
import dev.shunt.upgrade.released.UnfinishedMigration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The old cluster's versions and migrations. Of each it keeps only the text, and no plan. */
final class CarriedJournal {
    /** The author of the migrations that a cluster starts by itself, in the old releases too. */
    private static final String THE_CLUSTER = "the cluster";

    private final ReleasedState old;

    /** For each statement that an old build misread, one that says what it did. */
    private final Map<String, String> mended = new HashMap<>();

    CarriedJournal(ReleasedState old) {
        this.old = old;
    }

    Journal journal() {
        List<SourceFile> written = OldRecords.files(old.live().sources());
        MisreadSql.Rewritten text = mend(written);
        Plan plan = new Planner(() -> Format.FIRST_FEATURE_LEVEL)
                .planOver(
                        OldRecords.tables(old.live()), text.graph(), old.live().number(), old.firstFreeNumber());
        var ended = new ArrayList<>(
                old.history().entries().stream().map(OldRecords::ended).toList());
        long lastMigration = old.lastMigration();
        if (!text.rewrites().isEmpty()) {
            ended.add(rewriting(++lastMigration, written, text));
        }
        List<QueuedMigration> queue = old.unfinished().stream()
                .filter(migration -> !onlyBuiltViewsAgain(migration))
                .map(this::queued)
                .toList();
        return new Journal(
                old.live().number() == 0 ? GraphVersion.EMPTY : plan.next(),
                old.prior().map(this::textOf),
                old.reverted(),
                List.of(),
                new MigrationQueue(queue),
                new MigrationHistory(List.copyOf(ended)),
                lastMigration,
                plan.nextFreeNumber(),
                old.graphId(),
                List.of());
    }

    private MisreadSql.Rewritten mend(List<SourceFile> graph) {
        MisreadSql.Rewritten text = MisreadSql.rewrite(graph);
        GraphText.editsBetween(graph, text.graph())
                .forEach(edit -> mended.put(
                        edit.sqlBefore().orElseThrow(), edit.sqlAfter().orElseThrow()));
        return text;
    }

    /** All that a revert needs. */
    private GraphVersion textOf(ReleasedGraph prior) {
        return new GraphVersion(
                prior.number(),
                mend(OldRecords.files(prior.sources())).graph(),
                new Catalog(OldRecords.tables(prior), Map.of()),
                Dataflow.EMPTY,
                List.of(),
                Map.of(),
                0);
    }

    private static boolean onlyBuiltViewsAgain(UnfinishedMigration migration) {
        return migration.submission().author().equals(THE_CLUSTER)
                && migration.footprint().edited().isEmpty();
    }

    private QueuedMigration queued(UnfinishedMigration migration) {
        List<SourceFile> sources = mend(OldRecords.files(migration.sources())).graph();
        var request = new PlanRequest(
                sources,
                as(PlanOptions.class, migration.options()),
                migration.edits().map(edits -> mended(as(Edits.class, edits))),
                migration.allowMassDrop());
        Restart restart = Restart.afterAConversion(migration.stage() == UnfinishedMigration.Stage.HELD);
        return new QueuedMigration(
                migration.id(),
                as(Submission.class, migration.submission()),
                request,
                migration
                        .expected()
                        .map(seen -> new Expectation(
                                seen.version(),
                                seen.fingerprint(),
                                seen.lastMigration(),
                                OldRecords.changes(seen.tables()))),
                OldRecords.changes(migration.tables()),
                claimOf(migration.footprint()),
                Optional.of(restart).filter(_ -> migration.stage() != UnfinishedMigration.Stage.QUEUED));
    }

    /** Its names keep it in its place in the queue, until it is planned again. */
    private static Claim claimOf(UnfinishedMigration.NamesReached names) {
        var footprint = new PlanFootprint(
                names.edited(),
                names.changed(),
                names.altered(),
                names.read(),
                names.inputs(),
                names.rebound(),
                Set.of(),
                Set.of(),
                Set.of());
        return new Claim(footprint, names.builds(), names.stopsViews(), Map.of());
    }

    private Edits mended(Edits edits) {
        List<DefinitionEdit> definitions = edits.definitions().stream()
                .map(edit -> new DefinitionEdit(
                        edit.name(),
                        edit.before().map(this::mended),
                        edit.after().map(this::mended)))
                .toList();
        return new Edits(definitions, edits.tracked(), edits.overwrite(), edits.ownMigrations());
    }

    private DefinitionText mended(DefinitionText text) {
        return new DefinitionText(
                text.path(), text.leading(), mended.getOrDefault(text.sql(), text.sql()), text.trailing());
    }

    private static MigrationHistory.Ended rewriting(long id, List<SourceFile> written, MisreadSql.Rewritten text) {
        List<DefinitionEdit> edits = GraphText.editsBetween(written, text.graph());
        List<TableChange> changes = edits.stream()
                .map(edit -> new TableChange(
                        edit.name(),
                        TableChange.Action.ALTER,
                        ChangeClass.METADATA,
                        "its text now says what the earlier release computed",
                        "",
                        List.of()))
                .toList();
        String message = text.rewrites().stream()
                .map(MisreadSql.Rewrite::describe)
                .collect(Collectors.joining("; ", "The upgrade rewrote SQL that the earlier release misread: ", ""));
        long now = System.currentTimeMillis();
        var report = new MigrationReport(
                id,
                THE_CLUSTER,
                Phase.DONE,
                "",
                changes,
                List.of(),
                List.of(),
                Estimate.OF_NOTHING,
                now,
                0,
                0,
                0,
                false,
                Optional.of(message),
                Optional.empty(),
                List.of(),
                0,
                List.of(),
                Optional.empty());
        return new MigrationHistory.Ended("upgrade", report, edits, now);
    }
}
