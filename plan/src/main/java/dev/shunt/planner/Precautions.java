package dev.shunt.planner;

import dev.shunt.planner.reuse.Shortcut;
import java.util.Set;

/**
 * What a plan must do without, because a plan that used it gave wrong rows in a rehearsal, or would cost more.
 *
 * @param rebuilt the views that keep none of their state, as if by a full refresh. The same goes for those below them
 * @param asWritten the views whose inputs, groups and rankings are stored as they stand, so that no rewrite reaches
 *     across them
 */
public record Precautions(Set<Shortcut> avoided, Set<String> rebuilt, Set<String> asWritten) {
    public static final Precautions NONE = avoiding();

    public static Precautions avoiding(Shortcut... shortcuts) {
        return new Precautions(Set.of(shortcuts), Set.of(), Set.of());
    }
}
