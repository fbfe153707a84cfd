package dev.shunt.sql.decorrelate;

import static dev.shunt.sql.decorrelate.CarriedFailures.withoutFailures;
import static dev.shunt.sql.decorrelate.Relations.shift;
import static dev.shunt.sql.decorrelate.Relations.width;
import static dev.shunt.value.Lists.concatenate;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.rewrite.PruneColumns;
import dev.shunt.algebra.rewrite.PushDownFilters;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the places where a subquery can fail, and for each the rows that do, as further subqueries with the same outer references.
 *
 * <p>Conditions that cannot fail are moved down first, so an outer row is charged only with the rows that it selects. A formula is
 * evaluated no earlier than a grouping, a ranking or a join needs it. Each place's rows are right unless a place before it fails.
 */
final class FailingRows {
    /** Each place is joined with the outer rows, and an enclosing subquery repeats those joins for each of its own. */
    private static final int MOST_PLACES = 8;

    /**
     * @param rows which cannot fail
     * @param error over the rows, as from FAILURE_OF. If it reads no column, it counts only while there is a row
     */
    record Place(Relation rows, Expression error) {
        boolean isOfOuterRow() {
            return Expressions.columns(error).isEmpty();
        }
    }

    /** {@code SELECT columns FROM rows WHERE pending}, in which the rows cannot fail, and all of {@code pending} can. */
    private record Draft(Relation rows, List<Expression> columns, List<Expression> pending) {
        static Draft of(Relation rows) {
            return new Draft(rows, Relations.columns(rows), List.of());
        }

        List<Expression> over(List<Expression> expressions) {
            return expressions.stream()
                    .map(expression -> Expressions.substitute(expression, columns))
                    .toList();
        }

        Draft where(Expression condition) {
            List<Expression> conjuncts = Expressions.conjuncts(Expressions.substitute(condition, columns));
            return new Draft(
                    Relations.filter(
                            rows,
                            conjuncts.stream()
                                    .filter(each -> !Facts.canFail(each))
                                    .toList()),
                    columns,
                    concatenate(pending, failing(conjuncts)));
        }

        Draft times(Draft right) {
            int offset = width(rows);
            return new Draft(
                    new Relation.Join(JoinKind.INNER, rows, right.rows, Expression.TRUE),
                    concatenate(columns, shift(right.columns, offset)),
                    concatenate(pending, shift(right.pending, offset)));
        }
    }

    private final List<Place> places = new ArrayList<>();
    private boolean risksProduct;

    private FailingRows() {}

    /** Empty if there are too many, or if to find the rows of one could take a product where the subquery takes none. */
    static Optional<List<Place>> of(Relation query) {
        FailingRows asWritten = in(query);
        // A key whose outer side can fail moves down like any other, once that failure has been seen to.
        FailingRows byKeys = in(withSafeOuterKeys(query));
        List<Place> found = Stream.concat(
                        asWritten.places.stream().filter(Place::isOfOuterRow),
                        byKeys.places.stream().filter(place -> !place.isOfOuterRow()))
                .distinct()
                .toList();
        return asWritten.risksProduct || byKeys.risksProduct || found.size() > MOST_PLACES
                ? Optional.empty()
                : Optional.of(found);
    }

    private static FailingRows in(Relation query) {
        var finder = new FailingRows();
        finder.evaluate(finder.draft(rewritten(query)));
        return finder;
    }

    private static Relation withSafeOuterKeys(Relation query) {
        List<Relation> inputs =
                query.inputs().stream().map(FailingRows::withSafeOuterKeys).toList();
        return query.with(
                inputs,
                expression -> query instanceof Relation.Filter
                        ? Expressions.and(Expressions.conjuncts(expression).stream()
                                .map(each -> isOuterKey(each) ? withoutFailures(each) : each)
                                .toList())
                        : expression);
    }

    /** Whether it equates the row with an outer value, and only that can fail. */
    private static boolean isOuterKey(Expression condition) {
        return isKey(condition, Relations.ONE_EMPTY_ROW)
                && failing(((Call) condition).arguments()).stream().noneMatch(FailingRows::readsRow);
    }

    /** Whether all that can fail in it could wait until its rows have been joined with others. */
    static boolean failsOnlyAtItsTop(Relation query) {
        var finder = new FailingRows();
        var _ = finder.draft(rewritten(query));
        return finder.places.isEmpty();
    }

    private static Relation rewritten(Relation query) {
        return PruneColumns.apply(PushDownFilters.apply(query));
    }

    private Draft draft(Relation relation) {
        return switch (relation) {
            case Relation.Scan scan -> Draft.of(scan);
            case Relation.Values values -> {
                values.rows().forEach(row -> watch(Relations.ONE_EMPTY_ROW, row));
                yield Draft.of(withoutFailures(values));
            }
            case Relation.Filter filter -> draft(filter.input()).where(filter.condition());
            case Relation.Project project -> {
                Draft input = draft(project.input());
                yield new Draft(input.rows, input.over(project.columns()), input.pending);
            }
            case Relation.Join join
            when join.kind() == JoinKind.INNER ->
                draft(join.left()).times(draft(join.right())).where(join.condition());
            case Relation.Join join when join.kind() != JoinKind.FULL -> attached(join);
            case Relation.Join join -> {
                join.inputs().forEach(side -> evaluate(draft(side)));
                var _ = filtered(Draft.of(withoutFailures(join.left()))
                        .times(Draft.of(withoutFailures(join.right())))
                        .where(join.condition()));
                yield Draft.of(withoutFailures(join));
            }
            case Relation.Aggregate aggregate -> {
                Draft input = draft(aggregate.input());
                List<Expression> arguments = aggregate.calls().stream()
                        .map(call -> TypedCalls.onlyIf(call.filter(), call.argument()))
                        .toList();
                watch(filtered(input), input.over(concatenate(aggregate.keys(), arguments)));
                yield Draft.of(withoutFailures(aggregate));
            }
            case Relation.Sort sort when sort.limit().isEmpty() && sort.offset() == 0 -> draft(sort.input());
            case Relation.Sort _, Relation.Rank _, Relation.Window _, Relation.Expand _, Relation.SetOperation _ -> {
                for (Relation each : relation.inputs()) {
                    Draft input = draft(each);
                    watch(filtered(input), concatenate(input.columns, input.over(relation.expressions())));
                }
                yield Draft.of(withoutFailures(relation));
            }
        };
    }

    /** A left, semi or anti join. What can fail on the right side does so only for a row that is matched. */
    private Draft attached(Relation.Join join) {
        Draft left = draft(join.left());
        Draft right = draft(join.right());
        Draft pairs = new Draft(left.rows, left.columns, List.of()).times(right).where(join.condition());
        if (!pairs.pending.isEmpty()) {
            left = new Draft(filtered(left), left.columns, List.of());
            var _ = filtered(left.times(right).where(join.condition()));
        }
        int offset = width(left.rows);
        Expression condition = Expressions.substitute(join.condition(), pairs.columns);
        // The columns that the join gives are computed below it, as an unmatched row has NULL whatever their formulas.
        List<Expression> own = Relations.columns(right.rows);
        var computed = new ArrayList<>(own);
        var columns = new ArrayList<>(left.columns);
        for (Expression column : join.kind().keepsRightColumns() ? right.columns : List.<Expression>of()) {
            Expression value = added(computed, withoutFailures(column), offset);
            columns.add(CarriedFailures.unlessFailed(
                    Facts.canFail(column) ? List.of(added(computed, TypedCalls.failureOf(column), offset)) : List.of(),
                    value));
        }
        var joined = new Relation.Join(
                join.kind(),
                left.rows,
                new Relation.Project(right.rows, computed),
                withoutFailures(Expressions.and(concatenate(List.of(condition), shift(right.pending, offset)))));
        return new Draft(joined, columns, left.pending);
    }

    private static Expression added(List<Expression> columns, Expression column, int offset) {
        if (!columns.contains(column)) {
            columns.add(column);
        }
        return new Expression.Column(offset + columns.indexOf(column), column.type());
    }

    private void evaluate(Draft draft) {
        watch(filtered(draft), draft.columns);
    }

    /** The rows that pass. Keys come first, or the other conditions would be tried on a product. */
    private Relation filtered(Draft draft) {
        List<Call> keys = draft.pending.stream()
                .filter(condition -> isKey(condition, draft.rows))
                .map(Call.class::cast)
                .sorted(Comparator.comparing(key -> !isOuterKey(key)))
                .toList();
        List<Expression> others =
                draft.pending.stream().filter(each -> !keys.contains(each)).toList();
        Relation rows = draft.rows;
        for (Call key : keys) {
            watchKey(
                    Relations.filter(
                            rows, others.stream().map(FailingRows::unlessFalse).toList()),
                    key);
            rows = new Relation.Filter(rows, withoutFailures(key));
        }
        watch(rows, List.of(Expressions.and(others)));
        return Relations.filter(rows, List.of(withoutFailures(Expressions.and(others))));
    }

    /** Whether it may be what finds the rows for an outer row, or what joins two tables. */
    private static boolean isKey(Expression condition, Relation rows) {
        if (!CarriedFailures.isEquality(condition)) {
            return false;
        }
        List<Expression> sides = ((Call) condition).arguments();
        return sides.stream().allMatch(FailingRows::readsRow)
                ? Relations.operators(rows).stream().anyMatch(Relation.Join.class::isInstance)
                : sides.stream().anyMatch(FailingRows::readsRow)
                        && Relations.leaves(condition).anyMatch(Expression.Parameter.class::isInstance);
    }

    /** As in a hash join, each side is evaluated for its own rows. A formula of the outer row is, if it has any row to meet. */
    private void watchKey(Relation rows, Call key) {
        // Without the key, the rows would meet all outer values on their way to such a join.
        risksProduct |= Relations.operators(rows).stream()
                .anyMatch(operator -> operator instanceof Relation.Join join
                        && join.kind() != JoinKind.INNER
                        && Relations.parameters(join.right()).stream().anyMatch(FailingRows::isOuterReference));
        for (int side = 0; side < 2; side++) {
            Expression value = key.argument(side);
            Expression other = key.argument(1 - side);
            if (Facts.canFail(value)) {
                List<Expression> anchor = List.of(readsRow(value) ? value : other);
                // Without that key, one failing row would reach all outer rows, and fails for them all in any case.
                risksProduct |= readsRow(value) && !readsRow(other);
                // If other keys tie the two sides, such as a tenant, each failing row would meet all that those leave
                // it.
                var tables = new TiedTables(rows);
                risksProduct |= tables.partsOf(anchor) > 1
                        || (readsRow(value) && readsRow(other) && tables.partsOf(key.arguments()) <= 1);
                watch(JoinedPart.of(rows, anchor), List.of(value));
            }
        }
    }

    private void watch(Relation rows, List<Expression> values) {
        List<Expression> risky = failing(values).stream().distinct().toList();
        for (boolean ofRow : List.of(false, true)) {
            List<Expression> some =
                    risky.stream().filter(value -> readsRow(value) == ofRow).toList();
            if (some.isEmpty()) {
                continue;
            }
            Expression error = CarriedFailures.firstOf(
                    some.stream().map(TypedCalls::failureOf).toList());
            Expression fails = Expressions.not(TypedCalls.isNull(error));
            if (ofRow) {
                places.add(new Place(new Relation.Filter(rows, fails), error));
            } else {
                // Whether it has a row to meet is not known after another failure. An overflow is too rare to be worth
                // a store for that.
                boolean asks = !rows.equals(Relations.ONE_EMPTY_ROW)
                        && places.stream().allMatch(Place::isOfOuterRow)
                        && some.stream().anyMatch(Facts::canFailOnBadInput);
                places.add(new Place(asks ? onlyFor(fails, rows) : Relations.ONE_EMPTY_ROW, error));
            }
        }
    }

    /**
     * Has a row if these do and the outer row passes. A change to them reaches no other outer row: that has NULL for its keys, and
     * where there are no keys, only whether there is a row goes any further.
     */
    private static Relation onlyFor(Expression condition, Relation rows) {
        if (Relations.parameters(rows).stream().noneMatch(FailingRows::isOuterReference)) {
            var any = new Relation.Aggregate(rows, List.of(), List.of(CarriedFailures.least(Expression.ONE)));
            Expression some =
                    Expressions.not(TypedCalls.isNull(Relations.columns(any).getFirst()));
            return Relation.Sort.fence(Relations.firstColumns(new Relation.Filter(any, some), 0));
        }
        Relation keyed = rows.rewrite(expression -> Expressions.replaceLeaves(
                expression, leaf -> isOuterReference(leaf) ? TypedCalls.onlyIf(condition, leaf) : leaf));
        return new Relation.Filter(keyed, condition);
    }

    private static boolean isOuterReference(Expression leaf) {
        return leaf instanceof Expression.Parameter parameter && parameter.index() < 0;
    }

    /** True also where the condition fails. */
    private static Expression unlessFalse(Expression condition) {
        return new Call(
                Function.CASE,
                List.of(TypedCalls.isNull(TypedCalls.failureOf(condition)), condition, Expression.TRUE),
                Type.BOOLEAN);
    }

    private static List<Expression> failing(List<Expression> expressions) {
        return expressions.stream().filter(Facts::canFail).toList();
    }

    private static boolean readsRow(Expression expression) {
        return !Expressions.columns(expression).isEmpty();
    }
}
