package dev.shunt.merge;

import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges a part of a folder's edits by {@link Right}. Statements are sent whole, so the part is refused if they would give
 * a right that was not selected, or keep one whose revocation was.
 *
 * @param edits all of the folder's, selected or not
 */
public record GrantSelection(GraphText folder, List<DefinitionEdit> edits) {
    /**
     * The selected edits, with the statements that take over a right of one that goes. Without those, the base would lose a
     * right that stays live.
     *
     * @param selected names of tables, views and grants
     */
    public List<DefinitionEdit> of(Set<String> selected) {
        List<DefinitionEdit> asked =
                edits.stream().filter(edit -> selected.contains(edit.name())).toList();
        Set<String> edited = edits.stream().map(DefinitionEdit::name).collect(Collectors.toSet());
        Set<Right> unedited = Right.in(folder, name -> !edited.contains(name));
        Set<Right> askedFor = Right.after(asked);
        var lost = new HashSet<>(Right.before(asked));
        lost.removeAll(askedFor);
        lost.removeAll(unedited);
        var isSent = edits.stream()
                .collect(Collectors.partitioningBy(edit -> selected.contains(edit.name())
                        || Right.in(edit.name(), edit.sqlAfter()).anyMatch(lost::contains)));
        List<DefinitionEdit> sent = isSent.getOrDefault(true, List.of());

        Set<Right> before = Right.before(edits);
        requireNone(
                Right.after(sent).stream()
                        .filter(right -> !before.contains(right) && !unedited.contains(right))
                        .filter(right ->
                                !askedFor.contains(right) || (right.isOnAny(edited) && !right.isOnAny(selected))),
                "The selection needs a GRANT that also gives rights on what it leaves out",
                "Select those too, or give these rights in a GRANT of their own.");
        requireNone(
                notInFolder(Right.before(isSent.getOrDefault(false, List.of())))
                        .filter(right -> right.isOnAny(selected)),
                "You revoke rights that would stay, as their GRANT is excluded",
                "Exclude none of the tables and views that this GRANT names.");
        return List.copyOf(sent);
    }

    /** Without a base, a right that is only live may be a colleague's, or one that the author took out of an edited grant. */
    public void requireNoneOnlyLive(GraphText live, List<DefinitionEdit> sent) {
        Set<Right> given = Right.after(sent);
        requireNone(
                notInFolder(Right.in(live, _ -> true))
                        .filter(right -> given.stream().anyMatch(right::hasTargetOf)),
                "The folder has no base, so it cannot tell whether you revoke these live rights, which it lacks",
                "To keep them, add them to your files. To revoke them, name the text that you started from with --base,"
                        + " or apply the whole folder.");
    }

    private Stream<Right> notInFolder(Set<Right> rights) {
        Set<Right> inFolder = Right.in(folder, _ -> true);
        return rights.stream().filter(right -> !inFolder.contains(right));
    }

    private static void requireNone(Stream<Right> rights, String cause, String remedy) {
        List<String> lines = rights.map(Right::inWords).sorted().toList();
        if (!lines.isEmpty()) {
            throw new IllegalArgumentException(
                    "%s:\n  %s\n\nNothing was changed. %s".formatted(cause, String.join("\n  ", lines), remedy));
        }
    }
}
