package dev.shunt.planner;

import dev.shunt.dataflow.StoreId;
import java.util.Collection;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a plan changes and what it reads, at any depth. Plans whose footprints do not overlap can be carried out at the
 * same time, and swapped in or rolled back in any order: see {@link Rebase}.
 *
 * @param edited the tables and views whose text it edits
 * @param changed those, and all that get other rows or columns, or are read from other state
 * @param altered those of them in which a reader could see a difference: in their rows, columns or errors
 * @param read the edited ones, all above them in either version, and the graph's time zone
 * @param inputs what the changed views read directly, and what new grants name. A change further up matters to them only if it alters one of these
 * @param rebound the views that directly read an altered one. Each of two plans may prove that such a
 *     view stays the same, and together they may still change it. Say, each drops one of two filters that say the same
 * @param changedStores live stores that it alters, stops or frees
 * @param addedStores its own. They take no part in overlaps, as a queued plan's numbers are not reserved
 * @param readStores all live stores that the changed and added ones, and the changed views, depend on
 */
public record PlanFootprint(
        Set<String> edited,
        Set<String> changed,
        Set<String> altered,
        Set<String> read,
        Set<String> inputs,
        Set<String> rebound,
        Set<StoreId> changedStores,
        Set<StoreId> addedStores,
        Set<StoreId> readStores) {
    public static PlanFootprint of(GraphVersion live, Plan plan, Set<String> edited) {
        return new FootprintFinder(live, plan).find(edited);
    }

    /** The same, if the edited texts mention these names too. They must go on binding, though no row may depend on them. */
    public PlanFootprint alsoReading(Collection<String> names) {
        var all = new TreeSet<>(read);
        all.addAll(names);
        return new PlanFootprint(
                edited, changed, altered, all, inputs, rebound, changedStores, addedStores, readStores);
    }

    /** The same, for a plan that changes an input of these too. */
    public PlanFootprint alsoRebinding(Collection<String> subjects) {
        var all = new TreeSet<>(rebound);
        all.addAll(subjects);
        return new PlanFootprint(edited, changed, altered, read, inputs, all, changedStores, addedStores, readStores);
    }

    /** How the other one is in this one's way, in words that complete "as ...". Empty if it is not. */
    public Optional<String> overlapWith(PlanFootprint other) {
        return sameEditAs(other)
                .or(() -> common(changed, other.changed).map("both change %s"::formatted))
                .or(() -> readOf(other).map("it changes %s, which this one reads"::formatted))
                .or(() -> other.readOf(this).map("it reads %s, which this one changes"::formatted))
                .or(() -> common(rebound, other.rebound).map("both change an input of %s"::formatted))
                .or(() -> Collections.disjoint(changedStores, other.readStores)
                                && Collections.disjoint(readStores, other.changedStores)
                        ? Optional.empty()
                        : Optional.of("one changes stored state that the other uses"));
    }

    public Optional<String> sameEditAs(PlanFootprint other) {
        return common(edited, other.edited).map("both edit %s"::formatted);
    }

    /** Whether the plan adds the store, or changes it. */
    public boolean owns(StoreId store) {
        return changedStores.contains(store) || addedStores.contains(store);
    }

    /** Whether a write to one of these tables can reach a store that the plan adds, changes or reads. */
    public boolean dependsOnAny(Collection<StoreId> tables) {
        return tables.stream().anyMatch(table -> owns(table) || readStores.contains(table));
    }

    /** Something that this plan reads, and the other changes. */
    private Optional<String> readOf(PlanFootprint other) {
        return common(read, other.changed).or(() -> common(inputs, other.altered));
    }

    private static Optional<String> common(Set<String> one, Set<String> other) {
        return one.stream().filter(other::contains).findFirst();
    }
}
