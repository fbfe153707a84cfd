package dev.shunt.change;

import java.util.List;
import java.util.Optional;

/**
 * What a change means to those who read the graph, beside what the plan must do for it.
 *
 * @param effects one for each table or view that the plan lists; inputs come first
 * @param reach how many views are edited or lie below an edit: those that a tool without proofs would recompute
 * @param untouched how many of those the plan does not list
 * @param recomputeSeconds what recomputing them all would take, if a cluster could estimate it
 */
public record Impact(List<Effect> effects, int reach, int untouched, Optional<Double> recomputeSeconds) {
    /**
     * @param diff its definition's unified diff, without file names; empty if it was not edited
     * @param otherRows whether it may gain or lose rows, in which case no column is listed as changed
     * @param through the columns of its inputs that carry the change to it
     * @param throughRowsOf the inputs that carry the change to it by gaining or losing rows
     */
    public record Effect(
            String name,
            List<String> diff,
            boolean otherRows,
            Columns columns,
            List<Lineage.Origin> through,
            List<String> throughRowsOf) {}

    /** {@code changed} are those that may hold other values. */
    public record Columns(List<String> added, List<String> dropped, List<String> changed) {
        public static final Columns SAME = new Columns(List.of(), List.of(), List.of());
    }

    public Impact withRecomputeSeconds(Optional<Double> seconds) {
        return new Impact(effects, reach, untouched, seconds);
    }

    public Effect on(String name) {
        return effects.stream()
                .filter(effect -> effect.name.equals(name))
                .findFirst()
                .orElseThrow();
    }
}
