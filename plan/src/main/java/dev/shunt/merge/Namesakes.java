package dev.shunt.merge;

import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;

/** Tells an edit of somebody's new view from another view that has got the same name, as on two branches. */
final class Namesakes {
    private Namesakes() {}

    /**
     * Its text cannot tell, however like the other it is. So it is another unless the folder has something else of that migration.
     *
     * @param edit of the live graph
     */
    static boolean replacesOneCreatedIn(PastMigration migration, DefinitionEdit edit, GraphText folder) {
        boolean created = migration
                .editOf(edit.name())
                .filter(earlier -> earlier.before().isEmpty())
                .isPresent();
        boolean isInFolder = migration.edits().stream()
                .anyMatch(other -> other.after().isPresent()
                        && !GrantMerge.isOfAGrant(other)
                        && other.sqlAfter().equals(folder.sqlOf(other.name())));
        boolean isView = edit.sqlBefore().stream()
                .flatMap(sql -> DefinitionParser.parse(sql).stream())
                .anyMatch(Definition.View.class::isInstance);
        return created && isView && !isInFolder;
    }
}
