package dev.shunt.planner.layout;

import dev.shunt.planner.form.Identity;
import java.util.List;

/**
 * Which rows an index holds, and under which key. A lookup neither drops nor repeats a row, so lookups are no part of
 * this: they only decide which columns the index can have.
 *
 * @param joined the rows' {@link dev.shunt.planner.form.Rows#innerId}
 * @param conditions the conjuncts that the rows pass
 */
public record IndexedRows(Identity joined, Identity key, List<Identity> conditions) {
    /** All of it but the conditions. */
    public Identity unfiltered() {
        return joined.and(key);
    }

    boolean isWiderThan(IndexedRows other) {
        return unfiltered().equals(other.unfiltered())
                && other.conditions.size() > conditions.size()
                && other.conditions.containsAll(conditions);
    }

    public Likeness likeness() {
        return new Likeness(unfiltered().outline(), joined.fringe());
    }
}
