package dev.shunt.planner.layout;

import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Rows;

/**
 * What is left of a store's identity after the edits that can be patched: to filters anywhere, and to joins further up.
 * See {@link Identity} for the two hashes.
 *
 * @param outline is also the same after a join of the store's own has come or gone
 */
public record Likeness(long outline, long fringe) {
    /** Of a table or groups. */
    public static Likeness of(Identity atom) {
        return new Likeness(atom.outline(), 0);
    }

    /** Of some rows, by their {@link Rows#innerId}. */
    public static Likeness ofRows(Identity inner) {
        return new Likeness(inner.outline(), inner.fringe());
    }

    /** Of all the rows of a table or groups. */
    public static Likeness ofRowsOf(Identity atom) {
        long outline = Rows.outlineOfOnly(atom);
        return new Likeness(outline, outline);
    }
}
