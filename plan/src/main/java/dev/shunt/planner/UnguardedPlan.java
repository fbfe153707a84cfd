package dev.shunt.planner;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.value.SqlException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A version's own text, planned again with no guards against failures.
 *
 * @param narrowed the views with a subquery that a guard narrows to the rows that ask for it
 * @param onDemand those with a subquery whose guard shows in their checks alone
 */
record UnguardedPlan(GraphVersion next, Set<String> narrowed, Set<String> onDemand) {
    /** {@code guarded} is that text as it is usually bound. */
    static Optional<UnguardedPlan> of(GraphVersion version, Graph guarded, int firstFreeNumber) {
        Planner planner = Planner.unguarded();
        try {
            Plan plan = planner.plan(version, version.sources(), OutdatedViews.OPTIONS, firstFreeNumber);
            Map<String, Relation> plain = planner.read(version.sources()).views().stream()
                    .collect(Collectors.toMap(ViewDefinition::name, ViewDefinition::query));
            return Optional.of(new UnguardedPlan(
                    plan.next(),
                    namesOf(guarded, view -> !view.query().equals(plain.get(view.name()))),
                    namesOf(guarded, view -> joinsOnDemand(view.query()))));
        } catch (Refusal | SqlException provesNothing) {
            return Optional.empty();
        }
    }

    private static Set<String> namesOf(Graph graph, Predicate<ViewDefinition> wanted) {
        return graph.views().stream().filter(wanted).map(ViewDefinition::name).collect(Collectors.toSet());
    }

    private static boolean joinsOnDemand(Relation relation) {
        return (relation instanceof Relation.Join join && join.isOnDemand())
                || relation.inputs().stream().anyMatch(UnguardedPlan::joinsOnDemand);
    }
}
