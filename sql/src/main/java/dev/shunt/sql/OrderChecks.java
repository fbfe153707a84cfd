package dev.shunt.sql;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.sql.bind.BoundQuery;
import dev.shunt.sql.bind.OrderedRows;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The keys of a view's ORDER BY that decide none of its rows. No store needs them, but one that fails must fail the view. */
final class OrderChecks {
    private OrderChecks() {}

    /** The values of those that can fail. */
    static List<Relation> of(BoundQuery view) {
        if (view.ordered().isEmpty()) {
            return List.of();
        }
        OrderedRows order = view.ordered().get();
        Relation rows = order.rows();
        Predicate<Expression> isShown = key -> isShown(key, rows, view.names().size());
        List<Expression> ofRows =
                ofRows(order).stream().filter(isShown.negate()).toList();
        List<Expression> ofTime = SortKey.values(order.keys()).stream()
                .filter(isShown.negate())
                .map(key -> Origin.of(rows, key).formula)
                .filter(Clock::decides)
                .map(formula -> Clock.at(new Column(0, Type.TIMESTAMPTZ), formula))
                .filter(Facts::canFail)
                .toList();
        var checks = new ArrayList<Relation>();
        if (!ofRows.isEmpty()) {
            checks.add(new Relation.Project(rows, ofRows));
        }
        // A graph gains no clock only for this.
        if (!ofTime.isEmpty() && ClockTables.isNeededBy(view.relation())) {
            checks.add(eachSecond(ofTime, rows));
        }
        return List.copyOf(checks);
    }

    /** The keys that can fail for some rows and not for others. */
    static List<Expression> ofRows(OrderedRows order) {
        return SortKey.values(order.keys()).stream()
                .filter(key -> {
                    Origin origin = Origin.of(order.rows(), key);
                    return !Clock.decides(origin.formula)
                            && Relations.canFailOver(origin.source, origin.formula)
                            && !origin.picksRows();
                })
                .toList();
    }

    /** Where a key is computed, and how. */
    private record Origin(Relation source, Expression formula) {
        static Origin of(Relation rows, Expression key) {
            return switch (rows) {
                case Relation.Filter filter -> of(filter.input(), key);
                case Relation.Project project
                when key instanceof Column -> of(project.input(), Expressions.substitute(key, project.columns()));
                case Relation _ -> new Origin(rows, key);
            };
        }

        boolean picksRows() {
            return (source instanceof Relation.Sort || source instanceof Relation.Rank)
                    && source.expressions().contains(formula);
        }
    }

    private static boolean isShown(Expression key, Relation rows, int width) {
        return rows instanceof Relation.Project(Relation _, List<Expression> columns)
                && columns.subList(0, width).contains(Expressions.substitute(key, columns));
    }

    /** Keys of the time alone are the same for all rows, so they are computed once, if there are any. */
    private static Relation eachSecond(List<Expression> keys, Relation rows) {
        var count = new AggregateCall(AggregateCall.Kind.COUNT, Expression.ONE, false, Expression.TRUE, Type.BIGINT);
        Relation counted =
                rows instanceof Relation.Project(Relation.Sort sort, List<Expression> _) ? sort.input() : rows;
        var total = new Relation.Aggregate(counted, List.of(), List.of(count));
        Expression some =
                Calls.of(Function.GREATER, new Column(1, Type.BIGINT), new Expression.Constant(0L, Type.BIGINT));
        return new Relation.Project(
                new Relation.Join(JoinKind.INNER, ClockTables.SCAN, total, some), List.copyOf(keys));
    }
}
