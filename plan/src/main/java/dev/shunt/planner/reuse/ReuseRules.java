package dev.shunt.planner.reuse;

import java.util.ArrayList;
import java.util.List;

/**
 * The rules, from the least work to the most. A store is placed by the first whose premises hold, and the last has none.
 * The planner knows no sizes, so where most rows differ, admission asks for a plan in which those stores are no forks.
 */
final class ReuseRules {
    static final List<ReuseRule<WantedGroups>> FOR_GROUPS =
            List.of(new KeepGroups(), new PatchGroups(), new RollUpGroups(), new RecomputeGroups(), new BuildGroups());

    /** For indexes, rankings and checks. */
    static final List<ReuseRule<WantedRows>> FOR_ROWS =
            List.of(new KeepRows(), new PatchRows(), new RecomputeRows(), new WidenRows(), new BuildRows());

    private ReuseRules() {}

    /** Places the store, and notes the premises that the shortcuts before its rule lacked. That nothing reads a store says nothing of the edit. */
    static <W> PlacedStore apply(List<ReuseRule<W>> rules, W wanted, ReuseState reuse) {
        var lacking = new ArrayList<String>();
        for (ReuseRule<W> rule : rules) {
            if (rule.shortcut().map(reuse::mayUse).orElse(true)) {
                switch (rule.consider(wanted)) {
                    case Proof.Proven<ReuseRule.Candidate>(ReuseRule.Candidate candidate) -> {
                        PlacedStore placed = candidate.place();
                        reuse.noteLacking(placed.store(), lacking);
                        return placed;
                    }
                    case Proof.Unproven<ReuseRule.Candidate>(String premise) ->
                        rule.shortcut()
                                .filter(shortcut -> shortcut != Shortcut.RECOMPUTE)
                                .ifPresent(_ -> lacking.add(premise));
                }
            }
        }
        throw new IllegalStateException("No rule places " + wanted);
    }
}
