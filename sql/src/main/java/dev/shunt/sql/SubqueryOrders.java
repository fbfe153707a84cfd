package dev.shunt.sql;

import static dev.shunt.sql.decorrelate.Relations.width;
import static dev.shunt.value.Lists.concatenate;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.bind.OrderedRows;
import dev.shunt.sql.decorrelate.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the rows for which PostgreSQL is sure to compute the keys of the ORDER BYs in a view's FROM, whatever its plan. Those are
 * the rows that pass all conditions and joins, up to a grouping, window or set operation into which no condition can be moved.
 */
final class SubqueryOrders {
    private final Map<Relation, OrderedRows> orders;
    private final List<Relation> checks = new ArrayList<>();

    private SubqueryOrders(Map<Relation, OrderedRows> orders) {
        this.orders = orders;
    }

    /** The values of the keys that can fail. {@code orders} has each subquery as the object that it is in the view. */
    static List<Relation> of(Relation view, Map<Relation, OrderedRows> orders) {
        var found = new SubqueryOrders(orders);
        if (orders.values().stream()
                .anyMatch(order -> !OrderChecks.ofRows(order).isEmpty())) {
            found.check(view);
        }
        return found.checks;
    }

    /** All of the relation is computed. */
    private void check(Relation relation) {
        withKeys(relation).ifPresent(rows -> checks.add(new Relation.Project(rows, keysIn(rows, relation))));
        checkBelow(relation);
    }

    private void checkBelow(Relation relation) {
        switch (relation) {
            case Relation.Scan _, Relation.Values _ -> {}
            case Relation.Project project -> checkBelow(project.input());
            case Relation.Filter filter -> {
                if (testsOnlyAggregates(filter)) {
                    checkBelow(filter.input());
                }
            }
            case Relation.Join join -> {
                if (join.kind() == JoinKind.LEFT) {
                    checkBelow(join.left());
                }
            }
            case Relation.Aggregate _, Relation.Rank _, Relation.Window _, Relation.Expand _ ->
                check(relation.inputs().getFirst());
            case Relation.SetOperation _, Relation.Sort _ -> relation.inputs().forEach(this::check);
        }
    }

    private static boolean testsOnlyAggregates(Relation.Filter filter) {
        return filter.input() instanceof Relation.Aggregate groups
                && Expressions.conjuncts(filter.condition()).stream()
                        .allMatch(test -> Expressions.columns(test).nextSetBit(0)
                                >= groups.keys().size());
    }

    /** The relation with the keys after its columns. Empty if it has none. */
    private Optional<Relation> withKeys(Relation relation) {
        OrderedRows order = orders.get(relation);
        List<Expression> own = order == null ? List.of() : OrderChecks.ofRows(order);
        if (own.isEmpty()) {
            return withKeysOfInputs(relation);
        }
        Relation rows = withKeysOfInputs(order.rows()).orElse(order.rows());
        List<Expression> keys = concatenate(own, keysIn(rows, order.rows()));
        return Optional.of(new Relation.Project(rows, concatenate(Relations.columns(relation), keys)));
    }

    private Optional<Relation> withKeysOfInputs(Relation relation) {
        return switch (relation) {
            case Relation.Filter filter ->
                withKeys(filter.input()).map(rows -> new Relation.Filter(rows, filter.condition()));
            case Relation.Project project ->
                withKeys(project.input())
                        .map(rows -> new Relation.Project(
                                rows, concatenate(project.columns(), keysIn(rows, project.input()))));
            case Relation.Join join when join.kind() != JoinKind.FULL -> withKeysOfSides(join);
            case Relation _ -> Optional.empty();
        };
    }

    /** PostgreSQL may leave out the right side of a left join, and the order in an EXISTS. */
    private Optional<Relation> withKeysOfSides(Relation.Join join) {
        Optional<Relation> left = withKeys(join.left());
        Optional<Relation> right = join.kind() == JoinKind.INNER ? withKeys(join.right()) : Optional.empty();
        if (left.isEmpty() && right.isEmpty()) {
            return Optional.empty();
        }
        int end = width(join.left());
        int added = width(left.orElse(join.left())) - end;
        var joined = new Relation.Join(
                join.kind(),
                left.orElse(join.left()),
                right.orElse(join.right()),
                Expressions.remap(join.condition(), column -> column < end ? column : column + added));
        List<Expression> all = Relations.columns(joined);
        List<Expression> others = concatenate(all.subList(0, end), all.subList(end + added, all.size()));
        return Optional.of(new Relation.Project(joined, concatenate(others, all.subList(end, end + added))));
    }

    private static List<Expression> keysIn(Relation rows, Relation without) {
        return List.copyOf(Relations.columns(rows).subList(width(without), width(rows)));
    }
}
