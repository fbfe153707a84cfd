package dev.shunt.sql.decorrelate;

import static dev.shunt.sql.decorrelate.LateralInputs.over;
import static dev.shunt.sql.decorrelate.Relations.width;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Narrows a subquery's tables to the rows that some outer row asks for by an equality, before anything can fail on the others.
 * PostgreSQL, which runs the subquery for one outer row at a time, applies such an equality as it reads the table.
 */
final class AskedRows {
    /** An equality that holds further up. It is {@code late} if something that can fail may come before it. */
    private record Key(Expression inner, Expression outer, boolean late) {
        Key on(Expression other) {
            return new Key(other, outer, late);
        }
    }

    private final Correlation correlation;
    private final boolean besideLifter;

    private AskedRows(Correlation correlation, boolean besideLifter) {
        this.correlation = correlation;
        this.besideLifter = besideLifter;
    }

    /** The same subquery, for the correlation's outer rows. */
    static Relation of(Relation query, Correlation correlation) {
        return new AskedRows(correlation, false).narrowed(query, List.of(), false);
    }

    /** Leaves to the {@link Lifter} what that guards itself: the filters, formulas and groupings above an equality. */
    static Relation besideLifter(Relation query, Correlation correlation) {
        return new AskedRows(correlation, true).narrowed(query, List.of(), false);
    }

    /** {@code exposed} says that something further up can fail, and that an equality found here would be lifted past it. */
    private Relation narrowed(Relation relation, List<Key> above, boolean exposed) {
        if (above.isEmpty() && !correlation.isUsedBy(relation)) {
            return relation;
        }
        boolean fails = canFail(relation, relation.expressions());
        boolean exposes = exposed || (fails && (!besideLifter || escapesLifter(relation)));
        List<Key> keys = above.stream()
                .map(key -> new Key(key.inner, key.outer, key.late || fails))
                .toList();
        return switch (relation) {
            case Relation.Scan _ -> joined(relation, keys);
            case Relation.Values _ -> relation;
            case Relation.Filter filter ->
                over(filter, narrowed(filter.input(), with(keys, filter, filter.condition(), exposes), exposes));
            case Relation.Project project ->
                over(project, narrowed(project.input(), through(keys, project.columns(), project), exposes));
            case Relation.Aggregate groups ->
                over(groups, narrowed(groups.input(), through(keys, groups.keys(), groups), exposes));
            case Relation.Join join -> narrowed(join, keys, exposes);
            case Relation.Expand expand ->
                over(expand, narrowed(expand.input(), before(keys, width(expand.input())), exposes));
            case Relation.Rank rank -> over(rank, narrowed(rank.input(), among(keys, rank.partition()), exposes));
            case Relation.Window window ->
                over(window, narrowed(window.input(), among(keys, window.partition()), exposes));
            case Relation.Sort sort ->
                over(
                        sort,
                        narrowed(
                                sort.input(),
                                sort.offset() == 0 && sort.limit().isEmpty() ? keys : List.of(),
                                exposes));
            case Relation.SetOperation set ->
                over(set, narrowed(set.left(), keys, exposes), narrowed(set.right(), keys, exposes));
        };
    }

    private Relation narrowed(Relation.Join join, List<Key> above, boolean exposed) {
        int width = width(join.left());
        List<Key> ofLeft = join.kind() == JoinKind.FULL ? List.of() : before(above, width);
        // Only an inner join's condition drops left rows, and only there is a missing right row the same as a dropped
        // one.
        boolean inner = join.kind() == JoinKind.INNER;
        List<Key> all = join.kind() == JoinKind.FULL
                ? List.of()
                : with(inner ? above : ofLeft, join, join.condition(), exposed);
        List<Key> ofRight = all.stream()
                .filter(key -> Expressions.columns(key.inner).nextSetBit(0) >= width)
                .map(key -> key.on(Expressions.shift(key.inner, -width)))
                .toList();
        return over(
                join,
                narrowed(join.left(), inner ? before(all, width) : ofLeft, exposed),
                narrowed(join.right(), ofRight, exposed));
    }

    /** Adds a condition's own keys, and those that follow from its equalities of columns. */
    private List<Key> with(List<Key> above, Relation operator, Expression condition, boolean late) {
        var keys = new ArrayList<>(above);
        List<Call> equalities = Expressions.conjuncts(condition).stream()
                .flatMap(each -> each instanceof Call call && call.function() == Function.EQUAL
                        ? call.arguments().stream()
                                .map(side -> new Call(
                                        Function.EQUAL,
                                        side.equals(call.argument(0))
                                                ? call.arguments()
                                                : call.arguments().reversed(),
                                        call.type()))
                        : null)
                .filter(call -> isPlain(call.argument(0), operator))
                .toList();
        for (Call equality : equalities) {
            Expression other = equality.argument(1);
            if (Expressions.columns(other).isEmpty() && correlation.isUsedBy(other)) {
                keys.add(new Key(equality.argument(0), other, late));
            }
        }
        for (int index = 0; index < keys.size(); index++) {
            Key key = keys.get(index);
            equalities.stream()
                    .filter(equality -> equality.argument(1).equals(key.inner))
                    .map(equality -> key.on(equality.argument(0)))
                    .filter(Predicate.not(keys::contains))
                    .forEach(keys::add);
        }
        return keys;
    }

    private List<Key> through(List<Key> keys, List<Expression> columns, Relation operator) {
        return before(keys, columns.size()).stream()
                .map(key -> key.on(Expressions.substitute(key.inner, columns)))
                .filter(key -> isPlain(key.inner, operator))
                .toList();
    }

    private static List<Key> before(List<Key> keys, int width) {
        return keys.stream()
                .filter(key -> Expressions.columns(key.inner).length() <= width)
                .toList();
    }

    private static List<Key> among(List<Key> keys, List<Expression> partition) {
        return keys.stream().filter(key -> partition.contains(key.inner)).toList();
    }

    /** A column, perhaps as a wider type. More could grow with each level, or tell apart values that one group holds. */
    private boolean isPlain(Expression value, Relation operator) {
        Expression column = value instanceof Call cast
                        && cast.function() == Function.CAST
                        && cast.argument(0).type().kind().integral()
                ? cast.argument(0)
                : value;
        return column instanceof Expression.Column && !canFail(operator, List.of(value));
    }

    /** What the lifter computes before it joins the outer values: joins, functions that give rows, and the keys themselves. */
    private boolean escapesLifter(Relation operator) {
        return operator instanceof Relation.Join
                || operator instanceof Relation.Expand
                || (operator instanceof Relation.Filter filter
                        && Expressions.conjuncts(filter.condition()).stream()
                                .anyMatch(each -> Relations.equatesColumns(each) && canFail(filter, List.of(each))))
                || (operator instanceof Relation.Filter filter
                        && Expressions.conjuncts(filter.condition()).stream()
                                .flatMap(each -> Keyed.of(List.of(each), correlation).stream())
                                .flatMap(keyed -> keyed.keys().stream())
                                .anyMatch(key -> canFail(filter, List.of(key.inner()))));
    }

    private static boolean canFail(Relation operator, List<Expression> expressions) {
        Relation input = switch (operator) {
            case Relation.Join join -> new Relation.Join(JoinKind.INNER, join.left(), join.right(), Expression.TRUE);
            case Relation other ->
                other.inputs().isEmpty() ? other : other.inputs().getFirst();
        };
        return expressions.stream().anyMatch(each -> Relations.canFailOver(input, each));
    }

    /** An inner join, which an enclosing subquery can lift. The outer values are distinct, so it repeats no row. */
    private Relation joined(Relation table, List<Key> keys) {
        List<Key> late = keys.stream().filter(Key::late).toList();
        if (late.isEmpty()) {
            return table;
        }
        List<Expression> values = late.stream().map(Key::outer).distinct().toList();
        Relation asked = correlation.distinct(values);
        List<Expression> columns = Relations.shift(Relations.columns(asked), width(table));
        List<Expression> equalities = late.stream()
                .<Expression>map(
                        key -> TypedCalls.test(Function.EQUAL, key.inner, columns.get(values.indexOf(key.outer))))
                .distinct()
                .toList();
        return Relations.firstColumns(
                new Relation.Join(JoinKind.INNER, table, asked, Expressions.and(equalities)), width(table));
    }
}
