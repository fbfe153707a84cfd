package dev.shunt.merge;

import com.github.difflib.DiffUtils;
import com.github.difflib.UnifiedDiffUtils;
import dev.shunt.algebra.Renaming;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Says why a merge is refused: who changed what, when, and how it differs from the author's text. */
record ConflictMessages(GraphText live, Optional<GraphText> folder, Authorship authorship) {
    private static final int MOST_DIFFS = 5;
    private static final int LINES_OF_CONTEXT = 2;

    String ofSameDefinitions(List<DefinitionEdit> edits) {
        var text = new StringJoiner("\n\n");
        text.add((folder.isPresent()
                        ? "You and somebody else have both edited %s."
                        : "A later migration has edited %s again.")
                .formatted(
                        Authorship.some(edits.stream().map(DefinitionEdit::name).toList())));
        edits.stream()
                .limit(MOST_DIFFS)
                .forEach(edit -> text.add(describe(edit.name(), "live", edit.sqlBefore(), "yours", edit.sqlAfter())));
        return text.add(advice()).toString();
    }

    String ofUndoing(List<DefinitionEdit> edits, String author) {
        var text = new StringJoiner("\n\n");
        text.add("This would undo what somebody else did to %s."
                .formatted(
                        Authorship.some(edits.stream().map(DefinitionEdit::name).toList())));
        edits.stream()
                .limit(MOST_DIFFS)
                .forEach(edit -> text.add(describe(
                        edit.name(),
                        authorship.colleaguesUndoneBy(edit, author, folder),
                        "live",
                        edit.sqlBefore(),
                        "yours",
                        edit.sqlAfter())));
        return text.add(
                        "Nothing was changed. The folder has no base, so it cannot tell your edits from changes that it lacks."
                                + " Bring theirs into your files (shunt export shows the live text), or name the text that you"
                                + " started from with --base. To undo them, apply with --overwrite.")
                .toString();
    }

    String ofMissingTable(String former, String name) {
        return ("%s is to be renamed from %s, but that table was renamed or dropped%s. So %1$s would be empty.\n\n"
                        + "Nothing was changed. Put the table's live name into the comment (shunt export shows it), or delete the comment to get a new table.")
                .formatted(
                        name,
                        former,
                        authorship
                                .lastToEdit(former)
                                .map(last -> " in " + last.inWords())
                                .orElse(""));
    }

    String ofMissingValues(Renaming move, List<String> columns) {
        String other = move.formerName();
        return ("%s would have no values for %s: it is to be %s %s, but %s.%s\n\n"
                        + "Nothing was changed. Use the live names of the table and its columns (shunt export shows them), and rename them in"
                        + " another apply. Or delete the comment, to go without those values.")
                .formatted(
                        move.table(),
                        Authorship.some(columns),
                        move.kind().words(),
                        other,
                        live.isTable(other) ? "the live table has no such column" : "no live table has that name",
                        authorship
                                .lastToEdit(other)
                                .map(last -> " It was last changed in %s.".formatted(last.inWords()))
                                .orElse(""));
    }

    String ofRevokingOnMissing(String relation) {
        return ("You revoke a right on %s, but that was renamed or dropped%s.\n\nNothing was changed. Make the edit in a new shunt export, under the live name.")
                .formatted(
                        relation,
                        authorship
                                .lastToEdit(relation)
                                .map(last -> " in " + last.inWords())
                                .orElse(""));
    }

    String ofRevokingRenamed(List<Right> rights) {
        return "You revoke rights on what seems to have been renamed since, so these would stay:\n  %s\n\nNothing was changed. Make the edit in a new shunt export, under the live name."
                .formatted(linesOf(rights));
    }

    String ofRevoked(List<Right> rights) {
        return "This would give back rights that somebody else has revoked:\n  %s\n\nNothing was changed. Take them out of your grants, or apply with --overwrite."
                .formatted(linesOf(rights));
    }

    private static String linesOf(List<Right> rights) {
        return rights.stream().map(Right::inWords).sorted().collect(Collectors.joining("\n  "));
    }

    String ofInvalidGraph(SqlException error, List<String> suspects) {
        var text = new StringJoiner("\n\n");
        text.add((folder.isPresent()
                        ? "Your edits do not make a valid graph with the rest of the live one:\n  "
                        : "The graph would not be valid, as something later depends on that migration:\n  ")
                + error.getMessage());
        suspects.stream().limit(MOST_DIFFS).map(this::describe).forEach(text::add);
        return text.add(advice()).toString();
    }

    private String describe(String name) {
        if (folder.isPresent()) {
            return describe(
                    name, "live", live.sqlOf(name), "yours", folder.get().sqlOf(name));
        }
        Optional<String> before =
                authorship.lastToEdit(name).flatMap(last -> last.editOf(name)).flatMap(DefinitionEdit::sqlBefore);
        return describe(name, "before", before, "live", live.sqlOf(name));
    }

    private String describe(String name, String fromLabel, Optional<String> from, String toLabel, Optional<String> to) {
        return describe(name, authorship.lastToEdit(name), fromLabel, from, toLabel, to);
    }

    private static String describe(
            String name,
            Optional<PastMigration> migration,
            String fromLabel,
            Optional<String> from,
            String toLabel,
            Optional<String> to) {
        var text = new StringJoiner("\n  ");
        text.add(migration
                .map(last -> "%s was %s in %s:"
                        .formatted(name, verbOf(last.editOf(name).orElseThrow()), last.inWords()))
                .orElse(name + " differs, and no remembered migration has edited it:"));
        List<String> old = from.orElse("").lines().toList();
        UnifiedDiffUtils.generateUnifiedDiff(
                        fromLabel,
                        toLabel,
                        old,
                        DiffUtils.diff(old, to.orElse("").lines().toList()),
                        LINES_OF_CONTEXT)
                .forEach(text::add);
        return text.toString();
    }

    private String advice() {
        return folder.isPresent()
                ? "Nothing was changed. Bring their change into your files (shunt export shows the live text), and then"
                        + " apply with --overwrite. That flag makes your text win wherever the two do not go together."
                : "Nothing was changed. Revert the later migration first.";
    }

    private static String verbOf(DefinitionEdit edit) {
        if (edit.after().isEmpty()) {
            return "dropped";
        }
        return edit.before().isEmpty() ? "created" : "changed";
    }
}
