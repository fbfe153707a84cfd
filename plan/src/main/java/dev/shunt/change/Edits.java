package dev.shunt.change;

import dev.shunt.sql.text.DefinitionEdit;
import java.util.List;

/**
 * What somebody has edited. The cluster makes these edits to the live graph, and keeps the rest of it.
 *
 * @param tracked whether each edit starts from a text that its author has seen. It is then refused if the live text is
 *     another. Otherwise it replaces whatever is live
 * @param overwrite whether the author's text wins wherever it does not go together with somebody else's change. A revert
 *     needs it to give back a right
 * @param ownMigrations those that the same folder started and has not seen end. What they change is no conflict
 */
public record Edits(List<DefinitionEdit> definitions, boolean tracked, boolean overwrite, List<Long> ownMigrations) {
    public static Edits tracked(List<DefinitionEdit> definitions) {
        return new Edits(definitions, true, false, List.of());
    }

    public static Edits untracked(List<DefinitionEdit> definitions) {
        return new Edits(definitions, false, false, List.of());
    }

    /** Whether they can never replace a change that their author has not seen. */
    public boolean spareUnseenChanges() {
        return tracked && !overwrite;
    }
}
