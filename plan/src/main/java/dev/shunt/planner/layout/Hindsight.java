package dev.shunt.planner.layout;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Rows;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What earlier attempts at a blueprint showed. Views are laid out one by one, and each knows only those before it.
 *
 * @param allowsSpareLookups whether rows may be read from a join or an index that has lookups which they do not need
 * @param laterIndexes indexes that a view will ask for after another has asked for a part of their rows
 * @param firstStages by the groups that they feed. Only the aggregates of all views tell which need one; see {@link TwoStageGroups}
 * @param factGroupings likewise
 */
record Hindsight(
        boolean allowsSpareLookups,
        List<IndexedRows> laterIndexes,
        Map<Identity, Atom.Group> firstStages,
        Map<Identity, FactGrouping> factGroupings) {
    static final Hindsight NONE = new Hindsight(true, List.of(), Map.of(), Map.of());

    /** The rows of the later indexes that would hold the request's, and more. */
    Stream<Rows> widerThan(IndexRequest request) {
        return laterIndexes.stream()
                .filter(later -> later.isWiderThan(request.indexed()))
                .map(later ->
                        request.rows().keeping(condition -> later.conditions().contains(condition.id())));
    }
}
