package dev.shunt.sql.decorrelate;

import static dev.shunt.sql.decorrelate.Relations.width;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * Drops the rows that a later join would, by looking their key up among the table's distinct keys. That neither repeats a row
 * nor fails, so it can come first where the join cannot.
 *
 * <p>Safety: a row stays if its key fails, and all do if one of the table's does. So the join still meets every failure of its keys.
 */
final class JoinGuard {
    private final Relation rows;
    private final Expression atRisk;
    private final Relation table;
    private final List<Expression> ownKeys = new ArrayList<>();
    private final List<Expression> tableKeys = new ArrayList<>();
    private final List<Expression> filters = new ArrayList<>();

    private JoinGuard(Relation rows, Expression atRisk, Relation table) {
        this.rows = rows;
        this.atRisk = atRisk;
        this.table = table;
    }

    /**
     * The conditions are over the rows and then the table. Gives the rows themselves if none is of use.
     *
     * @param atRisk the rows to guard. The others stay, and look nothing up
     */
    static Relation applied(Relation rows, Expression atRisk, Relation table, List<Expression> conditions) {
        // A failure in the table would take keys from it.
        if (atRisk.equals(Expression.FALSE)
                || Relations.canFail(table)
                || JoinedPart.hasProduct(table)
                || ClockTables.isNeededBy(table)
                || !Relations.parameters(table).isEmpty()) {
            return rows;
        }
        var guard = new JoinGuard(rows, atRisk, table);
        conditions.stream()
                .filter(condition -> Relations.leaves(condition).noneMatch(Expression.Parameter.class::isInstance))
                .forEach(guard::add);
        return guard.ownKeys.isEmpty() ? rows : guard.guarded();
    }

    static Expression anyFails(List<Expression> keys, Relation rows) {
        return Expressions.or(failures(keys, rows));
    }

    private void add(Expression condition) {
        if (isOfTable(condition)) {
            filters.add(TimeGuards.unlessFalse(Expressions.shift(condition, -width(rows)), table));
        } else if (Relations.equatesColumns(condition)) {
            List<Expression> sides = ((Expression.Call) condition).arguments();
            for (int own = 0; own < 2; own++) {
                if (Expressions.columns(sides.get(own)).length() <= width(rows) && isOfTable(sides.get(1 - own))) {
                    ownKeys.add(sides.get(own));
                    tableKeys.add(Expressions.shift(sides.get(1 - own), -width(rows)));
                }
            }
        }
    }

    private boolean isOfTable(Expression value) {
        return Expressions.columns(value).nextSetBit(0) >= width(rows);
    }

    private Relation guarded() {
        Relation filtered = Relations.filter(table, filters);
        var keys = new Relation.Aggregate(
                filtered, tableKeys.stream().map(key -> lenient(key, table)).toList(), List.of());
        // Each query further out takes the FROM apart again.
        if (Relations.operators(rows).contains(keys)) {
            return rows;
        }
        List<Expression> found = Relations.shift(Relations.columns(keys), width(rows));
        var equalities = new ArrayList<Expression>();
        for (int i = 0; i < found.size(); i++) {
            equalities.add(TypedCalls.test(Function.EQUAL, ifAtRisk(lenient(ownKeys.get(i), rows)), found.get(i)));
        }
        Relation joined = new Relation.Join(JoinKind.LEFT, rows, keys, Expressions.and(equalities));
        var stays = new ArrayList<>(List.of(Expressions.not(TypedCalls.isNull(found.getFirst()))));
        stays.addAll(failures(ownKeys, rows));
        if (!atRisk.equals(Expression.TRUE)) {
            stays.add(Expressions.not(atRisk));
        }
        List<Expression> ofTable = failures(tableKeys, table);
        if (ofTable.isEmpty()) {
            return Relations.firstColumns(new Relation.Filter(joined, Expressions.or(stays)), width(rows));
        }
        var any = new AggregateCall(AggregateCall.Kind.BOOL_OR, Expression.TRUE, false, Expression.TRUE, Type.BOOLEAN);
        var fails =
                new Relation.Aggregate(new Relation.Filter(filtered, Expressions.or(ofTable)), List.of(), List.of(any));
        stays.add(new Expression.Column(width(joined), Type.BOOLEAN));
        return Relations.firstColumns(
                new Relation.Join(JoinKind.INNER, joined, fails, Expressions.or(stays)), width(rows));
    }

    private Expression ifAtRisk(Expression key) {
        return atRisk.equals(Expression.TRUE)
                ? key
                : new Expression.Call(
                        Function.CASE, List.of(atRisk, key, new Expression.Constant(null, key.type())), key.type());
    }

    private static Expression lenient(Expression key, Relation input) {
        return Relations.canFailOver(input, key) ? Expressions.unlessItFails(key) : key;
    }

    private static List<Expression> failures(List<Expression> keys, Relation input) {
        return keys.stream()
                .filter(key -> Relations.canFailOver(input, key))
                .map(key -> Expressions.not(
                        TypedCalls.isNull(new Expression.Call(Function.FAILURE_OF, List.of(key), Type.TEXT))))
                .toList();
    }
}
