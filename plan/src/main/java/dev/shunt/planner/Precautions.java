package dev.shunt.planner;

import dev.shunt.planner.form.Identity;
import dev.shunt.planner.reuse.Shortcut;
import java.util.EnumSet;
import java.util.Set;

/**
 * What a plan must do without, because a plan that used it gave wrong rows in a rehearsal, or would cost more.
 *
 * @param rebuilt the views that keep none of their state, as if by a full refresh. The same goes for those below them
 * @param asWritten the views whose inputs, groups and rankings are stored as they stand, so that no rewrite reaches
 *     across them
 * @param onlyIndexes whether every join moves both its sides into indexes by its key, as many-to-many joins do. A scan of
 *     the joined rows is then quicker. It is off, as it copies the facts for each join and sends a hot key's to one shard. Turn it on
 *     to time the two layouts, or to test the rules for binary joins on plain SQL. See journal/lookups.md
 * @param notForked the stores in which so many rows differ that they are built from nothing
 */
public record Precautions(
        Set<Shortcut> avoided,
        Set<String> rebuilt,
        Set<String> asWritten,
        boolean onlyIndexes,
        Set<Identity> notForked) {
    public static final Precautions NONE = avoiding();

    public static final Precautions ONLY_INDEXES = new Precautions(Set.of(), Set.of(), Set.of(), true);

    public Precautions(Set<Shortcut> avoided, Set<String> rebuilt, Set<String> asWritten) {
        this(avoided, rebuilt, asWritten, false);
    }

    public Precautions(Set<Shortcut> avoided, Set<String> rebuilt, Set<String> asWritten, boolean onlyIndexes) {
        this(avoided, rebuilt, asWritten, onlyIndexes, Set.of());
    }

    public Precautions withoutForksOf(Set<Identity> stores) {
        return new Precautions(avoided, rebuilt, asWritten, onlyIndexes, stores);
    }

    Precautions alsoAvoiding(Shortcut shortcut) {
        var all = EnumSet.of(shortcut);
        all.addAll(avoided);
        return new Precautions(all, rebuilt, asWritten, onlyIndexes, notForked);
    }

    public static Precautions avoiding(Shortcut... shortcuts) {
        return new Precautions(Set.of(shortcuts), Set.of(), Set.of());
    }
}
