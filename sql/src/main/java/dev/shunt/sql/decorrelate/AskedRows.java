package dev.shunt.sql.decorrelate;

import static dev.shunt.sql.decorrelate.LateralInputs.over;
import static dev.shunt.sql.decorrelate.Relations.width;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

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

    /**
     * @param exposed whether something further up can fail, and an equality found here would be lifted past it
     * @param guards the conditions further up that are on the outer row alone
     * @param isAlwaysRead whether it is read for every outer row that passes those, as the right of a left join need not be
     */
    private record Place(boolean exposed, List<Expression> guards, boolean isAlwaysRead) {
        static final Place TOP = new Place(false, List.of(), true);

        Place below(Relation operator, boolean exposes) {
            boolean filters = operator instanceof Relation.Filter
                    || (operator instanceof Relation.Join join && join.kind() == JoinKind.INNER);
            List<Expression> own = operator.expressions().stream()
                    .flatMap(condition -> Expressions.conjuncts(condition).stream())
                    .filter(each -> filters && Expressions.columns(each).isEmpty())
                    .toList();
            return new Place(exposed || exposes, Lists.concatenate(guards, own), isAlwaysRead);
        }
    }

    /** A key fails only if it has a row to meet, and a narrowed table may have none. So it is joined with the whole table too. */
    interface KeyChecks {
        /** Lets a key fail as the table is narrowed, also for outer rows that only a query further out drops. */
        KeyChecks NONE = (_, _) -> {};

        /** The condition is over the keys and the outer references, and no outer row has two matches. */
        void add(Relation keys, Expression condition);

        @SuppressWarnings("ReferenceEquality")
        default boolean areApart() {
            return this != NONE;
        }
    }

    private final Correlation correlation;
    private final boolean besideLifter;
    private final KeyChecks checks;

    /** The outer sides of the equalities that are always read. */
    private final Set<Expression> alwaysComputed = new HashSet<>();

    private AskedRows(Correlation correlation, boolean besideLifter, KeyChecks checks) {
        this.correlation = correlation;
        this.besideLifter = besideLifter;
        this.checks = checks;
    }

    /** The same subquery, for the correlation's outer rows. */
    static Relation of(Relation query, Correlation correlation, KeyChecks checks) {
        return new AskedRows(correlation, false, checks).narrowed(query);
    }

    /** Leaves to the {@link Lifter} what that guards itself: the filters, formulas and groupings above an equality. */
    static Relation besideLifter(Relation query, Correlation correlation, KeyChecks checks) {
        return new AskedRows(correlation, true, checks).narrowed(query);
    }

    private Relation narrowed(Relation query) {
        return UnaskedFailures.leftOutOf(narrowed(query, List.of(), Place.TOP), correlation);
    }

    private Relation narrowed(Relation relation, List<Key> above, Place outside) {
        if (above.isEmpty() && !correlation.isUsedBy(relation)) {
            return relation;
        }
        boolean fails = canFail(relation, relation.expressions());
        Place place = outside.below(relation, fails && (!besideLifter || escapesLifter(relation)));
        List<Key> keys = above.stream()
                .map(key -> new Key(key.inner, key.outer, key.late || fails))
                .toList();
        return switch (relation) {
            case Relation.Scan _ -> joined(relation, keys, place.guards);
            case Relation.Values _ -> relation;
            case Relation.Filter filter ->
                over(filter, narrowed(filter.input(), with(keys, filter, filter.condition(), place), place));
            case Relation.Project project ->
                over(project, narrowed(project.input(), through(keys, project.columns(), project), place));
            case Relation.Aggregate groups ->
                over(groups, narrowed(groups.input(), through(keys, groups.keys(), groups), place));
            case Relation.Join join -> narrowed(join, keys, place);
            case Relation.Expand expand ->
                over(expand, narrowed(expand.input(), before(keys, width(expand.input())), place));
            case Relation.Rank rank -> over(rank, narrowed(rank.input(), among(keys, rank.partition()), place));
            case Relation.Window window ->
                over(window, narrowed(window.input(), among(keys, window.partition()), place));
            case Relation.Sort sort ->
                over(
                        sort,
                        narrowed(
                                sort.input(), sort.offset() == 0 && sort.limit().isEmpty() ? keys : List.of(), place));
            case Relation.SetOperation set ->
                over(set, narrowed(set.left(), keys, place), narrowed(set.right(), keys, place));
        };
    }

    private Relation narrowed(Relation.Join join, List<Key> above, Place place) {
        int width = width(join.left());
        List<Key> ofLeft = join.kind() == JoinKind.FULL ? List.of() : before(above, width);
        // Only an inner join's condition drops left rows, and only there is a missing right row the same as a dropped
        // one.
        boolean inner = join.kind() == JoinKind.INNER;
        Place right = inner ? place : new Place(place.exposed, place.guards, false);
        List<Key> all =
                join.kind() == JoinKind.FULL ? List.of() : with(inner ? above : ofLeft, join, join.condition(), right);
        List<Key> ofRight = all.stream()
                .filter(key -> Expressions.columns(key.inner).nextSetBit(0) >= width)
                .map(key -> key.on(Expressions.shift(key.inner, -width)))
                .toList();
        return over(
                join,
                narrowed(join.left(), inner ? before(all, width) : ofLeft, place),
                narrowed(join.right(), ofRight, right));
    }

    /** Adds a condition's own keys, and those that follow from its equalities of columns. */
    private List<Key> with(List<Key> above, Relation operator, Expression condition, Place place) {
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
                if (place.isAlwaysRead) {
                    alwaysComputed.add(other);
                }
                if (alwaysComputed.contains(other) || !correlation.canFail(other)) {
                    keys.add(new Key(equality.argument(0), other, place.exposed));
                }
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
    private Relation joined(Relation table, List<Key> keys, List<Expression> guards) {
        List<Key> late = keys.stream().filter(Key::late).toList();
        if (late.isEmpty()) {
            return table;
        }
        UnaryOperator<Expression> guarded =
                value -> correlation.canFail(value) ? TypedCalls.onlyIf(Expressions.and(guards), value) : value;
        List<Expression> values = late.stream().map(Key::outer).distinct().toList();
        Relation asked = correlation.distinct(values.stream()
                .map(value -> correlation.canFail(value) && checks.areApart()
                        ? Expressions.unlessItFails(value)
                        : guarded.apply(value))
                .toList());
        if (checks.areApart() && values.stream().anyMatch(correlation::canFail)) {
            List<Expression> inner = late.stream().map(Key::inner).distinct().toList();
            var all = new Relation.Aggregate(table, inner, List.of());
            checks.add(
                    all,
                    equalities(
                            late,
                            key -> Relations.columns(all).get(inner.indexOf(key.inner)),
                            key -> guarded.apply(key.outer)));
        }
        List<Expression> columns = Relations.shift(Relations.columns(asked), width(table));
        Expression condition = equalities(late, Key::inner, key -> columns.get(values.indexOf(key.outer)));
        return Relations.firstColumns(new Relation.Join(JoinKind.INNER, table, asked, condition), width(table));
    }

    private static Expression equalities(
            List<Key> keys,
            java.util.function.Function<Key, Expression> left,
            java.util.function.Function<Key, Expression> right) {
        return Expressions.and(keys.stream()
                .map(key -> TypedCalls.test(Function.EQUAL, left.apply(key), right.apply(key)))
                .distinct()
                .toList());
    }
}
