package dev.shunt.coordinator.migration;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.MigrationApi.Undo;
import dev.shunt.admin.RestoreTable;
import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.MigrationHistory.Ended;
import dev.shunt.merge.PastMigration;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the edits that undo a migration. They are merged like any others, which finds what later ones depend on. */
public final class Reversals {
    private Reversals() {}

    /** Without a number, they lead back to the version before the live one. */
    public static Undo of(Journal journal, Optional<Long> migration, Collection<SourceSpec> sources) {
        Optional<MigrationReport> declaredOnly = migration
                .map(id -> journal.history().find(id).map(Ended::report))
                .orElseGet(
                        () -> LaterEdits.since(0, journal).reversed().stream().findFirst())
                .filter(report -> report.phase() == Phase.DONE
                        && !report.tables().isEmpty()
                        && report.tables().stream().allMatch(DeclarationEdit::isLineOfOne));
        if (declaredOnly.isPresent()) {
            return Undo.refused(
                    ("Migration %d changed only sources or sinks, which a revert leaves as they are. Nothing was changed."
                                    + " Apply the earlier shunt.toml, or give the number of another migration.")
                            .formatted(declaredOnly.get().id()));
        }
        Undo undo = migration.map(id -> ofMigration(journal, id)).orElseGet(() -> ofLastSwap(journal));
        Undo checked = unlessItOrphansATable(unlessItReopensARestore(undo), journal);
        return UnfollowedTables.refusalOf(checked, journal, sources)
                .map(Undo::refused)
                .orElse(checked);
    }

    /**
     * A table that was dropped along with a change of sources would come back empty, and stay so, as a revert leaves those as they are.
     */
    private static Undo unlessItOrphansATable(Undo undo, Journal journal) {
        boolean changedASource = undo.migration().flatMap(journal.history()::find).stream()
                .flatMap(ended -> ended.report().tables().stream())
                .anyMatch(DeclarationEdit::isLineOfASource);
        if (!changedASource) {
            return undo;
        }
        Set<String> renamed = UnfollowedTables.liveNamesOfRenamed(journal).keySet();
        return firstTableCreatedBy(undo.edits().stream().filter(edit -> !renamed.contains(edit.name())))
                .map(table -> Undo.refused(
                        ("Cannot revert that: %s would come back empty, and a revert leaves sources as they are. Nothing was changed."
                                        + " Apply the earlier files with their shunt.toml.")
                                .formatted(table)))
                .orElse(undo);
    }

    private static Optional<String> firstTableCreatedBy(Stream<DefinitionEdit> edits) {
        return edits.filter(edit -> edit.before().isEmpty())
                .filter(edit -> edit.after()
                        .filter(text ->
                                new GraphText(List.of(new SourceFile(text.path(), text.sql()))).isTable(edit.name()))
                        .isPresent())
                .map(DefinitionEdit::name)
                .findFirst();
    }

    /** A restore that finds its marker carries on, and would load its rows over all that has been written since. */
    private static Undo unlessItReopensARestore(Undo undo) {
        return undo.edits().stream()
                .filter(edit -> edit.after()
                        .filter(text -> RestoreTable.MARKER.isDefinedBy(edit.name(), text.sql()))
                        .isPresent())
                .findFirst()
                .map(marker -> Undo.refused(
                        "Cannot revert that: it would bring back %s, which marks a restore as unfinished. Nothing was changed."
                                .formatted(marker.name())))
                .orElse(undo);
    }

    private static Undo ofLastSwap(Journal journal) {
        List<PastMigration> past = journal.wentLive();
        return journal.revertSources()
                .map(earlier -> new Undo(
                        Optional.empty(),
                        past.reversed().stream().findFirst().map(PastMigration::id),
                        editsBackTo(earlier, journal)))
                .orElseGet(() -> Undo.refused("There is no earlier version. Nothing was changed."));
    }

    /** That text has the comments of all tables' earlier renames marked as done. Those that the last swap did not edit stay as they are. */
    private static List<DefinitionEdit> editsBackTo(List<SourceFile> earlier, Journal journal) {
        List<SourceFile> live = journal.live().sources();
        Set<String> edited = resultsOf(GraphText.editsBetween(
                        live, journal.prior().orElse(journal.live()).sources()))
                .keySet();
        return GraphText.editsBetween(live, earlier).stream()
                .filter(edit -> edited.contains(edit.name()))
                .toList();
    }

    private static Undo ofMigration(Journal journal, long id) {
        Optional<Ended> ended = journal.history().find(id);
        if (ended.isEmpty()) {
            boolean unfinished =
                    journal.running(id).isPresent() || journal.queue().find(id).isPresent();
            return Undo.refused(
                    unfinished
                            ? "Migration %d has not ended. To stop it, run shunt cancel %<d.".formatted(id)
                            : "The history has no migration %d. Nothing was changed.".formatted(id));
        }
        boolean wentLive = ended.get().report().phase() == Phase.DONE
                && !ended.get().report().tables().isEmpty();
        if (!wentLive || ended.get().edits().isEmpty()) {
            return Undo.refused("Migration %d %s. Nothing was changed."
                    .formatted(id, wentLive ? "has no definitions in the history any more" : "changed nothing"));
        }
        return unlessEditedSince(
                journal,
                id,
                ended.get().edits().stream().map(DefinitionEdit::reversed).toList());
    }

    /** A merge compares only texts, and a table with the same text may be another, with somebody else's rows. */
    private static Undo unlessEditedSince(Journal journal, long id, List<DefinitionEdit> undoing) {
        List<Later> later = Stream.concat(
                        journal.wentLive().stream()
                                .dropWhile(past -> past.id() != id)
                                .skip(1)
                                .map(past -> new Later(past.id(), past.author(), past.edits(), true)),
                        Unfinished.in(journal)
                                .map(other ->
                                        new Later(other.id(), other.submission().author(), other.edits(), false)))
                .filter(other -> other.firstOf(undoing).isPresent())
                .toList();
        if (later.isEmpty()) {
            return new Undo(Optional.empty(), Optional.of(id), undoing);
        }
        Later last = later.getLast();
        // It is this very revert, run again. If that has not ended, the same edits attach to it.
        if (later.size() == 1 && resultsOf(last.edits).equals(resultsOf(undoing))) {
            return new Undo(Optional.empty(), Optional.of(id), last.isLive ? List.of() : undoing);
        }
        return Undo.refused("Cannot revert migration %d: %s %s changed in migration %d by %s. Nothing was changed."
                .formatted(
                        id,
                        last.firstOf(undoing).orElseThrow(),
                        last.isLive ? "was" : "is being",
                        last.id,
                        last.author));
    }

    private static Map<String, Optional<String>> resultsOf(List<DefinitionEdit> edits) {
        return edits.stream()
                .collect(Collectors.toMap(DefinitionEdit::name, DefinitionEdit::sqlAfter, (_, second) -> second));
    }

    private record Later(long id, String author, List<DefinitionEdit> edits, boolean isLive) {
        /** A name that both edit. */
        Optional<String> firstOf(List<DefinitionEdit> others) {
            Set<String> names = resultsOf(others).keySet();
            return edits.stream()
                    .map(DefinitionEdit::name)
                    .filter(names::contains)
                    .findFirst();
        }
    }
}
