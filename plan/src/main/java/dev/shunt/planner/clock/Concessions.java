package dev.shunt.planner.clock;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.bind.Subqueries;
import dev.shunt.value.Type;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives up, a step at a time, what a view would store only to follow PostgreSQL where SQL leaves the answer open, or to notice a
 * bad escape in a JSON. A view whose state would change every second is otherwise refused, although it may be live.
 * A subquery's order is given up only to learn that nothing else is in the way.
 */
final class Concessions {
    private record Step(Subqueries subqueries, boolean checksJson) {}

    private static final List<Step> STEPS = List.of(
            new Step(Subqueries.CARRYING_FAILURES, true),
            new Step(Subqueries.KEEPING_WITNESSES, true),
            new Step(Subqueries.UNGUARDED, true),
            new Step(Subqueries.UNGUARDED, false),
            new Step(Subqueries.UNORDERED, false));

    private final List<SourceFile> sources;
    private final Map<Subqueries, Map<String, Relation>> readings = new EnumMap<>(Subqueries.class);
    private final Map<String, Integer> stepsTaken = new HashMap<>();
    private final Map<String, Relation> queries = new HashMap<>();
    private final Set<String> unordered = new HashSet<>();

    Concessions(List<SourceFile> sources) {
        this.sources = sources;
    }

    ViewDefinition appliedTo(ViewDefinition view) {
        Relation query = queries.get(view.name());
        return query == null ? view : view.with(query);
    }

    /** False if no step is left that changes the view. */
    boolean makeFor(ViewDefinition view) {
        Relation before = queries.getOrDefault(view.name(), view.query());
        for (int taken = stepsTaken.getOrDefault(view.name(), 0); taken < STEPS.size(); taken++) {
            stepsTaken.put(view.name(), taken + 1);
            Step step = STEPS.get(taken);
            Relation read =
                    readings.computeIfAbsent(step.subqueries, this::read).get(view.name());
            Relation after = step.checksJson ? read : read.rewrite(Concessions::withUncheckedJson);
            if (!after.equals(before)) {
                queries.put(view.name(), after);
                if (step.subqueries == Subqueries.UNORDERED) {
                    unordered.add(view.name());
                }
                return true;
            }
        }
        return false;
    }

    /** Takes back all that the views without their order have given up. False if there are none. */
    boolean restoreOrders() {
        return queries.keySet().removeAll(unordered);
    }

    private Map<String, Relation> read(Subqueries subqueries) {
        return new GraphReader(subqueries)
                .read(sources).views().stream().collect(Collectors.toMap(ViewDefinition::name, ViewDefinition::query));
    }

    private static Expression withUncheckedJson(Expression expression) {
        if (!(expression instanceof Expression.Call call)) {
            return expression;
        }
        var rewritten = new Expression.Call(
                call.function(),
                call.arguments().stream().map(Concessions::withUncheckedJson).toList(),
                call.type());
        boolean takesText = call.function() == Function.JSON_CHILD_TEXT || call.function() == Function.JSON_PATH_TEXT;
        // A failure in the arguments must still be seen.
        return takesText
                        && call.argument(0).type().kind() == Type.Kind.JSON
                        && call.arguments().stream().noneMatch(Facts::canFail)
                ? Expressions.unlessItFails(rewritten)
                : rewritten;
    }
}
