package dev.shunt.rehearsal;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SetOperator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.Lists;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The first test on the way from the tables to an empty view that no row passes.
 *
 * @param view the one whose SQL has the test
 * @param tested the rows that it tests
 * @param test TRUE if it is no condition, as in an intersection. Then any column may matter
 * @param place which input leads to it from each operator, and at last 2 more than the conjuncts before it
 * @param arriving how many rows get as far
 */
record Obstacle(String view, Relation tested, Expression test, List<Integer> place, int arriving) {
    /** Of the obstacles to one view, a later one is reached only by rows that pass the earlier. */
    static final Comparator<Obstacle> BY_PLACE = Comparator.comparing(
            obstacle -> obstacle.place.stream().mapToInt(Integer::intValue).toArray(), Arrays::compare);

    /** More than so many arriving rows count as no better. */
    private static final int ENOUGH_ROWS = 8;

    /** Empty if the view has rows. Its filters must have been pushed down, so that no product is computed. */
    static Optional<Obstacle> to(String view, Map<String, Relation> queries, DrawnGraph graph) {
        return new Finder(queries, graph).in(view);
    }

    private Obstacle behind(int input) {
        return new Obstacle(view, tested, test, Lists.concatenate(List.of(input), place), arriving);
    }

    private record Finder(Map<String, Relation> queries, DrawnGraph graph) {
        Optional<Obstacle> in(String name) {
            if (!graph.rowsOf(name).isEmpty()) {
                return Optional.empty();
            }
            Optional<Relation> query = Optional.ofNullable(queries.get(name));
            return query.flatMap(whole -> in(name, whole))
                    .or(() -> Optional.of(new Obstacle(
                            name,
                            query.orElse(new Relation.Values(List.of(), List.of())),
                            Expression.TRUE,
                            List.of(Integer.MAX_VALUE),
                            0)));
        }

        private Optional<Obstacle> in(String view, Relation part) {
            return switch (part) {
                case Relation.Scan scan -> in(scan.name());
                case Relation.Values _ -> Optional.empty();
                case Relation.Aggregate total when total.keys().isEmpty() -> Optional.empty();
                case Relation.Filter(Relation input, Expression condition) ->
                    inInput(view, part, 0)
                            .or(() -> among(view, input, condition, some -> new Relation.Filter(input, some)));
                case Relation.Join join -> in(view, join);
                case Relation.SetOperation set -> in(view, set);
                case Relation.Project _,
                        Relation.Aggregate _,
                        Relation.Rank _,
                        Relation.Window _,
                        Relation.Expand _,
                        Relation.Sort _ -> inInput(view, part, 0);
            };
        }

        private Optional<Obstacle> in(String view, Relation.Join join) {
            Function<Expression, Relation> on = some -> new Relation.Join(join.kind(), join.left(), join.right(), some);
            var pairs = new Relation.Join(JoinKind.INNER, join.left(), join.right(), Expression.TRUE);
            Optional<Obstacle> left = inInput(view, join, 0);
            return switch (join.kind()) {
                case LEFT -> left;
                case FULL -> left.filter(_ -> inInput(view, join, 1).isPresent());
                case INNER, SEMI ->
                    left.or(() -> inInput(view, join, 1)).or(() -> among(view, pairs, join.condition(), on));
                case ANTI -> left.or(() -> ifEmpty(view, join, pairs, join.condition()));
            };
        }

        private Optional<Obstacle> in(String view, Relation.SetOperation set) {
            Optional<Obstacle> left = inInput(view, set, 0);
            if (set.operator() == SetOperator.UNION) {
                return left.filter(_ -> inInput(view, set, 1).isPresent());
            }
            return left.or(() -> set.operator() == SetOperator.INTERSECT ? inInput(view, set, 1) : Optional.empty())
                    .or(() -> ifEmpty(view, set, set, Expression.TRUE));
        }

        private Optional<Obstacle> inInput(String view, Relation part, int input) {
            return in(view, part.inputs().get(input)).map(found -> found.behind(input));
        }

        private Optional<Obstacle> ifEmpty(String view, Relation part, Relation tested, Expression test) {
            return graph.count(view, part, 1) > 0
                    ? Optional.empty()
                    : Optional.of(new Obstacle(view, tested, test, List.of(2), 0));
        }

        /** The first conjunct that leaves no row, of those that pass the ones before it. */
        private Optional<Obstacle> among(
                String view, Relation tested, Expression condition, Function<Expression, Relation> passing) {
            if (graph.count(view, passing.apply(condition), 1) > 0) {
                return Optional.empty();
            }
            List<Expression> conjuncts = Expressions.conjuncts(condition);
            for (int passed = conjuncts.size() - 1; passed >= 0; passed--) {
                Relation arriving = passing.apply(Expressions.and(conjuncts.subList(0, passed)));
                int rows = graph.count(view, arriving, ENOUGH_ROWS);
                if (rows > 0 || passed == 0) {
                    return Optional.of(new Obstacle(view, tested, conjuncts.get(passed), List.of(2 + passed), rows));
                }
            }
            return Optional.empty();
        }
    }
}
