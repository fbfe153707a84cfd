package dev.shunt.planner.layout;

import dev.shunt.planner.form.Identity;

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
}
