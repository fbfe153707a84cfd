package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.AggregateCall.Kind;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Joins one subquery to the rows that enclose it. Methods that return an expression add the columns that it needs and
 * drop no row.
 *
 * <p>The {@code test} of ANY is a comparison, or an AND of them, of an outer value with a column of the subquery.
 */
public final class Subquery {
    private static final Constant UNKNOWN_TRUTH = new Constant(null, Type.BOOLEAN);

    private final RelationBuilder enclosing;
    private final Relation query;
    private final Map<Parameter, Expression> meanings;
    private final Map<Parameter, List<Parameter>> standIns = new LinkedHashMap<>();
    private final Expression needed;

    /** {@code meanings} gives each outer reference as an expression over the enclosing rows. */
    public Subquery(RelationBuilder enclosing, Relation query, Map<Parameter, Expression> meanings) {
        this(enclosing, query, meanings, Expression.TRUE);
    }

    /** For a value that is right only in the enclosing rows that pass {@code needed}, and that fails for no others. */
    public Subquery(RelationBuilder enclosing, Relation query, Map<Parameter, Expression> meanings, Expression needed) {
        this.enclosing = enclosing;
        this.query = query;
        this.meanings = new LinkedHashMap<>(meanings);
        enclosing
                .standIns()
                .ifPresent(keys -> keys.of(query, meanings, enclosing.relation())
                        .forEach((value, key) -> {
                            standIns.put(value, List.copyOf(key.keySet()));
                            this.meanings.putAll(key);
                        }));
        // It is tested for every row here, and still fails where it is written.
        Expression guard = Ages.asCutoffs(needed);
        this.needed = Relations.canFailOver(enclosing.relation(), guard) ? Expressions.unlessItFails(guard) : guard;
    }

    public Expression scalar() {
        Optional<SingleRow> single = attachSingleRow(query);
        if (single.isPresent()) {
            return TypedCalls.onlyIf(
                    single.get().present(), single.get().columns().getFirst());
        }
        Expression value = Relations.columns(query).getFirst();
        List<Expression> countAndValue =
                attach(query, call(Kind.COUNT, Expression.ONE, Type.BIGINT), extreme(false, value));
        var checked = new Call(Function.SINGLE_VALUE, countAndValue, value.type());
        return enclosing.carrying().coversValue(carries(query)) ? CarriedFailures.singleValue(checked) : checked;
    }

    public Expression exists() {
        return exists(query);
    }

    public Expression any(Expression test) {
        if (carriesSearch()) {
            // As one, or a match would decide it although the rows that are searched fail.
            Expression value =
                    new Subquery(enclosing, CarriedFailures.withoutFailures(query), meanings, needed).any(test);
            return CarriedFailures.unlessFailed(errorsOf(query, () -> {}), value);
        }
        Expression matched = extremeMatches(test).orElseGet(() -> exists(new Relation.Filter(searched(test), test)));
        return Expressions.or(List.of(matched, Expressions.and(List.of(undecided(test), UNKNOWN_TRUTH))));
    }

    /** Keeps the rows for which EXISTS has the wanted value. */
    public void keepExists(boolean wanted) {
        if (isPlain(query)) {
            keepExists(query, wanted);
        } else if (carriesSearch()) {
            keep(exists(), wanted);
        } else {
            keepExists(asked(), wanted);
        }
    }

    /** Keeps the rows for which ANY has the wanted value, and is not NULL. */
    public void keepAny(Expression test, boolean wanted) {
        if ((!isPlain(query) || !wanted) && carriesSearch()) {
            keep(any(test), wanted);
            return;
        }
        Optional<Expression> matched = extremeMatches(test);
        if (matched.isPresent()) {
            keep(matched.get(), wanted);
        } else if (!wanted && failsApart(test)) {
            // First, as the rows that have a match ask for the subquery too.
            enclosing.keep(List.of(Expressions.not(undecided(test))));
            keepExists(new Relation.Filter(searched(test), test), false);
            return;
        } else {
            keepExists(new Relation.Filter(asked(), test), wanted);
        }
        if (!wanted) {
            enclosing.keep(List.of(Expressions.not(undecided(test))));
        }
    }

    private void keep(Expression condition, boolean wanted) {
        enclosing.keep(List.of(wanted ? condition : Expressions.not(condition)));
    }

    /** Whether the query, or an aggregate over it, carries its failures in place of a guard. */
    private boolean carries(Relation part) {
        if (!Relations.canFail(part)) {
            return false;
        }
        boolean fallsShort = Relations.canFailOnBadInput(part) && guardFallsShort(part);
        if (fallsShort) {
            enclosing.carrying().want(Carrying.Kind.VALUES);
        }
        return enclosing.carrying().coversValue(fallsShort);
    }

    /** ANY finds its rows by the test, and a semi join may be made on read. Their errors are stored, so they need a key of their own. */
    private boolean carriesSearch() {
        boolean carries = carries(query);
        if (carries && isTiedWithoutKey(query)) {
            throw new Carrying.Declined();
        }
        return carries;
    }

    private boolean isTiedWithoutKey(Relation part) {
        Correlation correlation = correlation(part);
        return !correlation.references().isEmpty() && !Keyed.findsRowsByKey(part, correlation);
    }

    /** A guard follows only equalities, between the enclosing tables and from those to the subquery, and no LATERAL join in that. */
    private boolean guardFallsShort(Relation part) {
        Correlation correlation = correlation(part);
        return enclosing.hasUntiedTables()
                || (!correlation.references().isEmpty()
                        && (enclosing.carrying().awaitsJoin()
                                || !Keyed.findsRowsByKey(part, correlation)
                                || LateralInputs.isIn(part)));
    }

    /** PostgreSQL makes a join of such an EXISTS, and then its plan decides on which rows it fails. */
    private static boolean isPlain(Relation query) {
        return switch (query) {
            case Relation.Project project -> isPlain(project.input());
            case Relation.Filter filter -> isPlain(filter.input());
            case Relation.Sort sort -> sort.offset() == 0 && isPlain(sort.input());
            case Relation other -> other instanceof Relation.Scan || other instanceof Relation.Join;
        };
    }

    private Correlation correlation(Relation part) {
        return Correlation.of(part, meanings, standIns, enclosing);
    }

    /** The query, for a join with the enclosing rows. */
    private Relation asked() {
        return asking().map(asking -> AskedRows.of(query, asking, this::checkKeys))
                .orElse(query);
    }

    /** Empty if there is no failure to guard against, or no room to. */
    private Optional<Correlation> asking() {
        return enclosing.guardsSubqueries() && Relations.canFail(query)
                ? Optional.of(correlation(query).ofValue(needed, enclosing)).filter(Correlation::guardsFailures)
                : Optional.empty();
    }

    /** Nothing reads the columns that this adds, so a view keeps only the check. */
    private void checkKeys(Relation keys, Expression condition) {
        enclosing.addColumns(JoinKind.LEFT, keys, whereNeeded(Expressions.shift(condition, enclosing.width())));
    }

    /** Whether {@link #undecided} computes all of the query once a row asks, and so has all its failures. */
    private boolean failsApart(Expression test) {
        return enclosing.guardsSubqueries()
                && test instanceof Call call
                && call.function().comparison()
                && Relations.canFail(query)
                && Relations.parameters(query).stream().allMatch(parameter -> parameter.index() >= 0);
    }

    /** The rows in which ANY looks for a match. They are indexed whether or not a row asks, so they must not fail. */
    private Relation searched(Expression test) {
        return failsApart(test) ? query.rewrite(Subquery::withoutFailure) : query;
    }

    /** Equalities stay such, as they may be the keys of a join. */
    private static Expression withoutFailure(Expression expression) {
        if (!(expression instanceof Call call) || !Facts.canFail(call)) {
            return expression;
        }
        return call.function() == Function.AND || call.function() == Function.EQUAL
                ? new Call(
                        call.function(),
                        call.arguments().stream().map(Subquery::withoutFailure).toList(),
                        call.type())
                : Expressions.unlessItFails(call);
    }

    /** An INNER or LEFT join with a LATERAL subquery. The condition sees the enclosing columns, then the subquery's. */
    public void joinLaterally(JoinKind kind, Expression condition) {
        if (Relations.canFailOnBadInput(query) && !FailingRows.failsOnlyAtItsTop(query)) {
            enclosing.carrying().noteFailingLateral();
            if (enclosing.carrying().covers(Carrying.Kind.LATERALS)) {
                joinCarryingFailures(kind, condition);
                return;
            }
        }
        var lifter = new Lifter(correlation(query));
        Lifted lifted = lifter.materialized(lifter.lift(
                asking().map(asking -> askedLaterally(asking, lifter)).orElse(query)));
        int width = enclosing.width();
        Expression both = Expressions.and(List.of(overEnclosingRow(lifted.conditionAfter(width)), condition));
        var joined = new Relation.Join(kind, enclosing.relation(), lifted.rows(), both);
        enclosing.replace(Relations.firstColumns(joined, width + Relations.width(query)));
    }

    /** A left row for which the subquery fails is kept, so that it fails unless a later condition or join drops it. */
    private void joinCarryingFailures(JoinKind kind, Expression condition) {
        Correlation correlation = correlation(query);
        // As an inner join it may be all that ties its tables together, or be made on read without any key.
        if (new TiedTables(enclosing.relation()).partsOf(correlation.values()) > 1
                || !Keyed.findsRowsByKey(query, correlation)
                || hasSubquery(query)) {
            throw new Carrying.Declined();
        }
        List<Expression> columns = new ArrayList<>(Relations.columns(enclosing.relation()));
        // Each join has a mark of its own, by which the WHERE will reach the outer values that it reads.
        Runnable mark = () -> enclosing.replace(LateralInputs.marked(enclosing.relation()));
        List<Expression> errors = errorsOf(query, mark);
        if (errors.isEmpty()) {
            throw new Carrying.Declined();
        }
        mark.run();
        int width = enclosing.width();
        List<Expression> own = Relations.shift(Relations.columns(query), width);
        var conditions = new ArrayList<Expression>();
        if (kind == JoinKind.LEFT) {
            conditions.add(Expressions.substitute(condition, Lists.concatenate(columns, own)));
        }
        var lifter = new Lifter(correlation(query));
        Lifted lifted = lifter.materialized(lifter.lift(new Relation.Project(
                CarriedFailures.withoutFailures(query),
                Lists.concatenate(Relations.columns(query), List.of(Expression.TRUE)))));
        conditions.addFirst(overEnclosingRow(lifted.conditionAfter(width)));
        enclosing.addColumns(JoinKind.LEFT, LateralInputs.marked(lifted.rows()), Expressions.and(conditions));
        Expression matched = new Expression.Column(width + own.size(), Type.BOOLEAN);
        enclosing.keep(
                List.of(CarriedFailures.unlessFailed(errors, kind == JoinKind.LEFT ? Expression.TRUE : matched)));
        own.forEach(column -> columns.add(CarriedFailures.unlessFailed(errors, column)));
        enclosing.replace(Relations.filter(
                new Relation.Project(enclosing.relation(), columns),
                kind == JoinKind.LEFT ? List.of() : List.of(condition)));
    }

    /** Or else a join with some groups. The guard of the query around it narrows such a one too. */
    private static boolean hasSubquery(Relation query) {
        return Relations.operators(query).stream()
                .anyMatch(operator -> operator instanceof Relation.Join join
                        && (!join.kind().keepsRightColumns() || join.right() instanceof Relation.Aggregate));
    }

    /** Adds, for each place where the relation can fail, the error that it has for the enclosing row. */
    private List<Expression> errorsOf(Relation relation, Runnable beforeEachJoin) {
        Optional<List<FailingRows.Place>> places = FailingRows.of(relation);
        // Only its guard keeps a subquery that refers past the enclosing query, or has no key, from meeting all rows of
        // that.
        boolean refersFurtherOut = Relations.parameters(relation).stream()
                .anyMatch(parameter -> parameter.index() < 0 && !meanings.containsKey(parameter));
        // Such an error would reach all outer rows at once, where a change of the value reaches few.
        boolean losesItsTie = !correlation(relation).references().isEmpty()
                && places.orElse(List.of()).stream()
                        .anyMatch(place -> !place.isOfOuterRow()
                                && correlation(place.rows()).references().isEmpty());
        if (places.isEmpty()
                || (losesItsTie && enclosing.guardsSubqueries())
                || refersFurtherOut
                || enclosing.carrying().isInLateral()
                || (enclosing.carrying().isNarrowedFromOutside() && isTiedWithoutKey(relation))) {
            throw new Carrying.Declined();
        }
        var errors = new ArrayList<Expression>();
        for (FailingRows.Place place : places.get()) {
            if (place.rows().equals(Relations.ONE_EMPTY_ROW)) {
                errors.add(overEnclosingRow(place.error()));
                continue;
            }
            beforeEachJoin.run();
            // An error may be looked for with more values than the rows have, so it need not read a product of their
            // tables.
            UnaryOperator<Correlation> widened =
                    enclosing.hasUntiedTables() ? Correlation::withoutProduct : UnaryOperator.identity();
            Expression found = attach(place.rows(), List.of(CarriedFailures.leastOf(place)), widened)
                    .getFirst();
            errors.add(
                    place.isOfOuterRow()
                            ? TypedCalls.onlyIf(
                                    Expressions.not(TypedCalls.isNull(found)), overEnclosingRow(place.error()))
                            : found);
        }
        return errors;
    }

    private Relation askedLaterally(Correlation asking, Lifter lifter) {
        if (Relations.reads(lifter.materialized(lifter.lift(query)).rows(), asking.enclosing())) {
            // It computes its keys from that reading of the left side in any case.
            return AskedRows.of(query, asking, AskedRows.KeyChecks.NONE);
        }
        if (!JoinedPart.hasProduct(enclosing.relation())) {
            return AskedRows.of(query, asking, this::checkKeysLaterally);
        }
        if (enclosing.carrying().hasFailingLateral()) {
            enclosing.carrying().want(Carrying.Kind.LATERALS);
        }
        // The WHERE that joins the tables may need one that comes later, so a guard must not be the first to read their
        // product.
        // Nor does the WHERE reach what it reads instead, where a key could fail for rows that are left out.
        Correlation part = asking.withoutProduct();
        var failingKeys = new ArrayList<Relation>();
        Relation narrowed =
                part.guardsFailures() ? AskedRows.of(query, part, (keys, _) -> failingKeys.add(keys)) : query;
        return failingKeys.isEmpty() ? narrowed : query;
    }

    private void checkKeysLaterally(Relation keys, Expression condition) {
        Expression matches = whereNeeded(Expressions.shift(condition, enclosing.width()));
        enclosing.carrying().noteCheckedKey();
        enclosing.replace(LateralInputs.checked(enclosing.relation(), keys, matches));
    }

    private void keepExists(Relation relation, boolean wanted) {
        Correlation correlation = correlation(relation);
        if (correlation.references().isEmpty()) {
            // Through an aggregate, a change reaches the enclosing rows only when the answer flips.
            keep(exists(relation), wanted);
            return;
        }
        Lifted lifted = new Lifter(correlation).lift(relation);
        Expression condition = overEnclosingRow(lifted.conditionAfter(enclosing.width()));
        JoinKind kind = wanted ? JoinKind.SEMI : JoinKind.ANTI;
        enclosing.replace(new Relation.Join(kind, enclosing.relation(), lifted.rows(), condition));
    }

    private Expression exists(Relation relation) {
        Expression found = attach(relation, call(Kind.BOOL_OR, Expression.TRUE, Type.BOOLEAN))
                .getFirst();
        return TypedCalls.coalesce(found, Expression.FALSE);
    }

    /** A value is below some row's if it is below the greatest, so an inequality needs no join on it. */
    private Optional<Expression> extremeMatches(Expression test) {
        if (!(test instanceof Call call)) {
            return Optional.empty();
        }
        Function comparison = call.function();
        boolean below = comparison == Function.LESS || comparison == Function.LESS_OR_EQUAL;
        if (!below && comparison != Function.GREATER && comparison != Function.GREATER_OR_EQUAL) {
            return Optional.empty();
        }
        Expression extreme = attach(query, extreme(below, call.argument(1))).getFirst();
        Expression matches = TypedCalls.test(comparison, overEnclosingRow(call.argument(0)), extreme);
        return Optional.of(TypedCalls.coalesce(matches, Expression.FALSE));
    }

    /** Whether the test is NULL for some row. Asking this apart leaves NOT IN a join on plain equality. */
    private Expression undecided(Expression test) {
        if (!(test instanceof Call call) || !call.function().comparison()) {
            return exists(new Relation.Filter(query, TypedCalls.isNull(test)));
        }
        // As counts, so that where neither side can be NULL, all of this is seen to be FALSE.
        var nulls =
                new AggregateCall(Kind.COUNT, Expression.ONE, false, TypedCalls.isNull(call.argument(1)), Type.BIGINT);
        List<Expression> some = attach(query, nulls, call(Kind.COUNT, Expression.ONE, Type.BIGINT)).stream()
                .map(count -> TypedCalls.test(Function.GREATER, count, new Constant(0L, Type.BIGINT)))
                .toList();
        Expression valueIsNull = TypedCalls.isNull(overEnclosingRow(call.argument(0)));
        return Expressions.or(List.of(some.getFirst(), Expressions.and(List.of(valueIsNull, some.getLast()))));
    }

    private record SingleRow(List<Expression> columns, Expression present) {}

    /** Recognises a subquery that cannot give two rows, and so needs no counting. */
    private Optional<SingleRow> attachSingleRow(Relation relation) {
        return switch (relation) {
            case Relation.Aggregate(Relation input, List<Expression> keys, List<AggregateCall> calls)
            when keys.isEmpty() ->
                Optional.of(new SingleRow(attach(input, calls.toArray(AggregateCall[]::new)), Expression.TRUE));
            case Relation.Values values
            when values.rows().size() == 1 ->
                Optional.of(new SingleRow(over(List.of(), values.rows().getFirst()), Expression.TRUE));
            case Relation.Project(Relation input, List<Expression> columns) ->
                attachSingleRow(input).map(row -> new SingleRow(over(row.columns(), columns), row.present()));
            case Relation.Filter(Relation input, Expression condition) ->
                attachSingleRow(input).map(row -> {
                    Expression passes = over(row.columns(), List.of(condition)).getFirst();
                    return new SingleRow(row.columns(), Expressions.and(List.of(row.present(), passes)));
                });
            default -> Optional.empty();
        };
    }

    /** Adds aggregates over the relation's rows for each enclosing row. */
    private List<Expression> attach(Relation relation, AggregateCall... calls) {
        var aggregate = new Relation.Aggregate(relation, List.of(), List.of(calls));
        if (carries(aggregate)) {
            var safe = (Relation.Aggregate) CarriedFailures.withoutFailures(aggregate);
            List<Expression> values = attach(safe.input(), safe.calls());
            List<Expression> errors = errorsOf(aggregate, () -> {});
            return values.stream()
                    .map(value -> CarriedFailures.unlessFailed(errors, value))
                    .toList();
        }
        return enclosing.keepsWitnesses()
                ? FailureWitnesses.of(relation, List.of(calls), this::attach)
                : attach(relation, List.of(calls));
    }

    private List<Expression> attach(Relation relation, List<AggregateCall> calls) {
        return attach(relation, calls, UnaryOperator.identity());
    }

    private List<Expression> attach(Relation relation, List<AggregateCall> calls, UnaryOperator<Correlation> widened) {
        var aggregate = new Relation.Aggregate(relation, List.of(), calls);
        Correlation correlation = correlation(aggregate);
        boolean onDemand = enclosing.guardsSubqueries() && Relations.canFail(aggregate);
        if (correlation.references().isEmpty() && onDemand) {
            correlation = Correlation.ofFurtherOut(aggregate, enclosing);
        }
        if (correlation.references().isEmpty()) {
            int width = enclosing.width();
            enclosing.addColumns(
                    onDemand ? JoinKind.LEFT : JoinKind.INNER, aggregate, onDemand ? needed : Expression.TRUE);
            return Relations.shift(Relations.columns(aggregate), width);
        }
        Correlation asking = widened.apply(correlation.ofValue(needed, enclosing));
        if (onDemand && asking.guardsFailures()) {
            aggregate = (Relation.Aggregate) AskedRows.besideLifter(aggregate, asking, this::checkKeys);
        }
        int width = enclosing.width();
        Lifted groups = new Lifter(asking).groups(aggregate);
        var conditions = new ArrayList<>(Expressions.conjuncts(groups.conditionAfter(width)));
        conditions.replaceAll(this::whereNeeded);
        if (onDemand
                && groups.rows() instanceof Relation.Aggregate total
                && total.keys().isEmpty()) {
            // Only conditions on the outer row tie it to that, so it is computed on demand like one that nothing ties.
            conditions.addFirst(needed);
        }
        enclosing.addColumns(JoinKind.LEFT, groups.rows(), Expressions.and(conditions));
        return Lifter.countingZero(aggregate.calls(), Relations.shift(groups.columns(), width));
    }

    /** Restates a join's condition over the enclosing row. A key stays an equality, whose outer side alone is guarded. */
    private Expression whereNeeded(Expression condition) {
        if (condition instanceof Call key && !Expressions.columns(key).isEmpty()) {
            return new Call(
                    key.function(),
                    key.arguments().stream().map(this::whereNeeded).toList(),
                    key.type());
        }
        Expression value = overEnclosingRow(condition);
        return Expressions.columns(condition).isEmpty() && Relations.canFailOver(enclosing.relation(), value)
                ? TypedCalls.onlyIf(needed, value)
                : value;
    }

    private List<Expression> over(List<Expression> columns, List<Expression> expressions) {
        return expressions.stream()
                .map(expression -> overEnclosingRow(Expressions.substitute(expression, columns)))
                .toList();
    }

    private Expression overEnclosingRow(Expression expression) {
        return Expressions.replaceLeaves(
                expression,
                leaf -> leaf instanceof Parameter reference ? meanings.getOrDefault(reference, leaf) : leaf);
    }

    private static AggregateCall extreme(boolean greatest, Expression value) {
        if (value.type().equals(Type.BOOLEAN)) {
            return call(greatest ? Kind.BOOL_OR : Kind.BOOL_AND, value, Type.BOOLEAN);
        }
        return call(greatest ? Kind.MAX : Kind.MIN, value, value.type());
    }

    private static AggregateCall call(Kind kind, Expression argument, Type type) {
        return new AggregateCall(kind, argument, false, Expression.TRUE, type);
    }
}
