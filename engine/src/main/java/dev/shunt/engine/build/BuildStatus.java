package dev.shunt.engine.build;

import dev.shunt.engine.program.BackfillId;
import java.util.Collections;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * How far some nodes are with the dataflow's backfills.
 *
 * @param computed those that are ready to be attached on all the nodes
 * @param done those that are attached, and have no change left to apply
 * @param computing whether any is running, so that a new generation would lose work
 * @param wantsEpoch whether any node has blocks to store, changes to apply or a failure to report
 */
public record BuildStatus(
        SortedSet<BackfillId> computed, SortedSet<BackfillId> done, boolean computing, boolean wantsEpoch) {
    public static final BuildStatus UNKNOWN =
            new BuildStatus(Collections.emptySortedSet(), Collections.emptySortedSet(), false, true);

    public BuildStatus and(BuildStatus other) {
        return new BuildStatus(
                both(computed, other.computed),
                both(done, other.done),
                computing || other.computing,
                wantsEpoch || other.wantsEpoch);
    }

    private static SortedSet<BackfillId> both(SortedSet<BackfillId> first, SortedSet<BackfillId> second) {
        var both = new TreeSet<>(first);
        both.retainAll(second);
        return both;
    }
}
