package dev.shunt.coordinator.migration;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.MigrationApi.Undo;
import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.Renaming;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.TableChange;
import dev.shunt.ledger.Journal;
import dev.shunt.sql.parse.RenamingComments;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a revert from turning a view to a table that its source has given up, and whose rows are therefore old. The history does not
 * keep which tables a source had, so once one has been changed or removed, any table that no source feeds may be such a one.
 */
final class UnfollowedTables {
    private UnfollowedTables() {}

    static Optional<String> refusalOf(Undo undo, Journal journal, Collection<SourceSpec> sources) {
        return undo.migration()
                .flatMap(id -> firstToChangeASourceFrom(id, journal))
                .flatMap(change -> firstNewReadOfAnUnfedTable(undo, journal, sources)
                        .map(read ->
                                ("Cannot revert that: %s would read %s, which no source follows. Migration %d changed a source,"
                                                + " so its rows may be old, and a revert leaves sources as they are. Nothing was changed."
                                                + " Apply the earlier files with their shunt.toml.")
                                        .formatted(read.view(), read.table(), change.id())));
    }

    private record Read(String view, String table) {}

    /** Neither a new source nor a {@link Preparation} gives up a table. */
    private static Optional<MigrationReport> firstToChangeASourceFrom(long migration, Journal journal) {
        return LaterEdits.since(0, journal).stream()
                .dropWhile(report -> report.id() != migration)
                .filter(report -> !Preparation.wasOne(report, journal))
                .filter(report -> report.tables().stream()
                        .anyMatch(line ->
                                DeclarationEdit.isLineOfASource(line) && line.action() != TableChange.Action.CREATE))
                .findFirst();
    }

    private static Optional<Read> firstNewReadOfAnUnfedTable(
            Undo undo, Journal journal, Collection<SourceSpec> sources) {
        Set<String> fed = sources.stream()
                .flatMap(spec -> Stream.concat(spec.tables().keySet().stream(), spec.rejects().stream()))
                .collect(Collectors.toSet());
        var live = new GraphText(journal.live().sources());
        var reverted = new GraphText(live.with(undo.edits()));
        Map<String, String> liveNames = liveNamesOfRenamed(journal);
        return undo.edits().stream()
                .flatMap(edit -> {
                    Set<String> names = upstreamOf(edit, reverted);
                    Set<String> readNow = upstreamOf(edit.reversed(), live);
                    names.removeIf(name -> !reverted.isTable(name)
                            || fed.contains(name)
                            || Optional.of(liveNames.getOrDefault(name, name))
                                    .filter(now -> live.isTable(now) && readNow.contains(now) && !fed.contains(now))
                                    .isPresent());
                    return names.stream().map(table -> new Read(edit.name(), table));
                })
                .findFirst();
    }

    /** The live tables, by their former names. */
    static Map<String, String> liveNamesOfRenamed(Journal journal) {
        return RenamingComments.in(journal.live().sources()).stream()
                .filter(comment -> comment.kind() == Renaming.Kind.RENAMED
                        && comment.column().isEmpty())
                .filter(comment -> !journal.live().catalog().tables().containsKey(comment.formerName()))
                .collect(Collectors.toMap(Renaming::formerName, Renaming::table, (first, _) -> first));
    }

    /** All that the edit's new text reads, also through other views. */
    private static Set<String> upstreamOf(DefinitionEdit edit, GraphText graph) {
        var found = new TreeSet<String>();
        var open = new ArrayDeque<>(edit.namesReadAfter().toList());
        while (!open.isEmpty()) {
            String name = open.remove();
            if (found.add(name)) {
                open.addAll(graph.inputsOf(name));
            }
        }
        return found;
    }
}
