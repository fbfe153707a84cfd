package dev.shunt.sql.bind;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Frame;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.sql.decorrelate.Carrying;
import dev.shunt.sql.decorrelate.PostponedLateral;
import dev.shunt.sql.decorrelate.RelationBuilder;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.decorrelate.Subquery;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Stacks the operators of one {@link SelectScope}. Every expression passed in is over that block's columns. */
public final class Pipeline {
    /** A subquery that is guarded by another's value repeats that one's guard, so each multiplies the size of the next. */
    private static final int MOST_CHAINED_GUARDS = 4;

    /** A subquery's value, in the rows that pass some conditions. */
    private record Guarded(Deferred value, List<Expression> conditions, Expression result) {}

    private final SelectScope block;
    private final int firstColumn;

    /** Values that the rows hold already, and where. */
    private final Map<Expression, Expression> computed = new HashMap<>();

    private final List<Guarded> guarded = new ArrayList<>();
    private int chainedGuards;

    /** Whether the rows have passed conditions on an outer row, none of them an equality. Those keep no row from a further subquery. */
    private boolean isTiedWithoutKey;

    private RelationBuilder rows;

    /** While a grouping is built, its keys over the rows. */
    private List<Expression> groupKeys = List.of();

    private final Set<Deferred> expanded = new HashSet<>();

    /** The order of the subquery that is read, over the rows. */
    private List<SortKey> inheritedOrder = List.of();

    public Pipeline(SelectScope block) {
        this(block, block.source().relation(), 0);
    }

    /** Starts from a relation that holds only some of the block's columns, such as one side of a join. */
    Pipeline(SelectScope block, Relation start, int firstColumn) {
        this.block = block;
        this.firstColumn = firstColumn;
        this.rows = block.binding().buildOn(start);
    }

    public Relation relation() {
        return rows.relation();
    }

    /** Before anything else is stacked: lets what needs an order, and has none, take that of the block's source. */
    void inheritOrder(OrderedRows source) {
        rows = block.binding().buildOn(source.rows());
        inheritedOrder = source.keys();
    }

    List<SortKey> inheritedOrder() {
        return inheritedOrder;
    }

    public Relation project(List<Expression> columns) {
        List<Expression> resolved = resolve(columns);
        return new Relation.Project(relation(), resolved);
    }

    /** Conjuncts without a subquery go first, so that they lie directly on the joins that they connect. */
    public void keep(Expression condition) {
        var plain = new ArrayList<Expression>();
        var nested = new ArrayList<Expression>();
        for (Expression conjunct : Expressions.conjuncts(condition)) {
            (hasSubquery(conjunct) ? nested : plain).add(conjunct);
        }
        rows.keepEarly(resolve(plain));
        PostponedLateral.in(relation()).ifPresent(lateral -> keepBefore(lateral, nested));
        rows.whileJoining(() -> nested.forEach(conjunct -> keepIf(conjunct, true)));
        if (!nested.isEmpty()) {
            PostponedLateral.guardedIn(relation()).ifPresent(lateral -> keepBefore(lateral, new ArrayList<>()));
        }
        List<Expression> ties = plain.stream()
                .filter(conjunct -> Relations.leaves(conjunct).anyMatch(Binding::isOuterReference))
                .toList();
        isTiedWithoutKey |= !ties.isEmpty()
                && ties.stream()
                        .noneMatch(tie -> tie instanceof Call call
                                && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT));
    }

    /** Takes from the list the conjuncts that need not wait for the LATERAL subquery, and joins that after them. */
    private void keepBefore(PostponedLateral lateral, List<Expression> nested) {
        List<Expression> first =
                nested.stream().filter(each -> isKnownBefore(lateral, each)).toList();
        if (first.isEmpty() && !lateral.hasMoved()) {
            return;
        }
        nested.removeAll(first);
        RelationBuilder whole = rows;
        rows = block.binding().buildOn(lateral.others());
        keep(Expressions.and(first));
        whole.startOver(lateral.joinedTo(relation()));
        rows = whole;
    }

    private boolean isKnownBefore(PostponedLateral lateral, Expression value) {
        Optional<Deferred> deferred = block.deferred(value);
        if (deferred.isPresent()) {
            return deferred.get() instanceof Deferred.Nested nested
                    && !ClockTables.isNeededBy(nested.query())
                    && !isJoinThatCanFail(nested)
                    && nested.inputs().stream().allMatch(input -> isKnownBefore(lateral, input));
        }
        return switch (value) {
            case Constant _, Parameter _ -> true;
            case Column column -> lateral.isKnownBefore(column.index() - firstColumn);
            case Call call ->
                !Clock.isIn(call) && call.arguments().stream().allMatch(each -> isKnownBefore(lateral, each));
        };
    }

    /** PostgreSQL tests a scalar subquery as it reads the table. The others it may join later, when fewer rows are left to fail. */
    private boolean isJoinThatCanFail(Deferred.Nested nested) {
        return !(nested instanceof Deferred.Scalar)
                && (canFail(nested)
                        || nested.inputs().stream()
                                .anyMatch(input -> hasSubquery(input) || Relations.canFailOver(relation(), input)));
    }

    /** From here on, only the keys and the block's aggregates can be used. Several sets are grouped apart, and put together. */
    void group(List<Expression> keys, List<List<Expression>> sets) {
        expand(keys);
        List<Expression> resolvedKeys = resolve(keys);
        List<Deferred> aggregates = deferred(Deferred.Aggregate.class::isInstance);
        List<Deferred> flags = deferred(Deferred.MissingKeys.class::isInstance);
        Relation input = relation();
        Map<Expression, Expression> known = Map.copyOf(computed);
        guarded.clear();
        var parts = new ArrayList<Relation>();
        for (List<Expression> set : sets) {
            groupKeys =
                    set.stream().map(key -> resolvedKeys.get(keys.indexOf(key))).toList();
            List<AggregateCall> calls = aggregates.stream()
                    .map(value -> resolve(((Deferred.Aggregate) value).call()))
                    .toList();
            var grouped = new Relation.Aggregate(relation(), groupKeys, calls);
            parts.add(set.equals(keys) && flags.isEmpty() ? grouped : withAllKeys(grouped, keys, set, flags));
            rows = block.binding().buildOn(input);
            guarded.clear();
            computed.clear();
            computed.putAll(known);
        }
        rows = block.binding().buildOn(Relations.unionAll(parts));
        inheritedOrder = List.of();
        computed.clear();
        List<Expression> outputs = Lists.concatenate(
                keys,
                Stream.concat(aggregates.stream(), flags.stream())
                        .map(block::columnOf)
                        .toList());
        List<Expression> columns = Relations.columns(relation());
        for (int index = 0; index < outputs.size(); index++) {
            computed.put(outputs.get(index), columns.get(index));
        }
    }

    /** Makes the rows of the set-returning functions in these values, which go in step until the longest ends. */
    void expand(List<Expression> values) {
        List<Deferred> functions = values.stream()
                .flatMap(Relations::leaves)
                .flatMap(leaf -> block.deferred(leaf).stream())
                .filter(value -> value instanceof Deferred.Numbered && expanded.add(value))
                .toList();
        if (functions.isEmpty()) {
            return;
        }
        List<Expression> counts = functions.stream()
                .map(function -> resolve(function.inputs().getFirst()))
                .toList();
        Expression number = rows.expand(counts.size() == 1 ? counts.getFirst() : Calls.of(Function.GREATEST, counts));
        for (int index = 0; index < counts.size(); index++) {
            Expression within =
                    counts.size() == 1 ? Expression.TRUE : Calls.of(Function.LESS_OR_EQUAL, number, counts.get(index));
            computed.put(block.columnOf(functions.get(index)), Aggregator.when(within, number));
        }
    }

    /** Windows see the rows as they are before set-returning functions repeat them. */
    void expandAfterWindows(List<Expression> values) {
        if (!expanded.containsAll(deferred(Deferred.Numbered.class::isInstance))) {
            addWindows();
            expand(values);
        }
    }

    void addWindows() {
        deferred(Deferred.Windowed.class::isInstance).forEach(value -> resolve(block.columnOf(value)));
    }

    /** Whether these values hold a set-returning function whose rows are yet to be made. */
    boolean wouldExpand(List<Expression> values) {
        return values.stream()
                .flatMap(Relations::leaves)
                .flatMap(leaf -> block.deferred(leaf).stream())
                .anyMatch(value -> value instanceof Deferred.Numbered && !expanded.contains(value));
    }

    /** The rows of one grouping set, with NULL for the keys that it lacks, and the value of each GROUPING. */
    private static Relation withAllKeys(
            Relation grouped, List<Expression> keys, List<Expression> set, List<Deferred> flags) {
        List<Expression> own = Relations.columns(grouped);
        var columns = new ArrayList<Expression>();
        keys.forEach(
                key -> columns.add(set.contains(key) ? own.get(set.indexOf(key)) : new Constant(null, key.type())));
        columns.addAll(own.subList(set.size(), own.size()));
        for (Deferred flag : flags) {
            columns.add(new Constant(
                    flag.inputs().stream()
                            .mapToLong(key -> set.contains(key) ? 0 : 1)
                            .reduce(0, (bits, bit) -> 2 * bits + bit),
                    Type.INT));
        }
        return new Relation.Project(grouped, columns);
    }

    private List<Deferred> deferred(Predicate<Deferred> wanted) {
        return block.deferred().stream().filter(wanted).toList();
    }

    /** Keeps the first row of each partition. */
    void keepFirst(List<Expression> partition, List<SortKey> order) {
        Expression place = rows.addRank(RankKind.ROW_NUMBER, resolve(partition), resolveOrder(order));
        rows.keep(List.of(new Call(Function.LESS_OR_EQUAL, List.of(place, Expression.ONE), Type.BOOLEAN)));
    }

    List<SortKey> resolveOrder(List<SortKey> order) {
        return SortKey.rewrite(order, this::resolve);
    }

    List<Expression> resolve(List<Expression> expressions) {
        return expressions.stream().map(this::resolve).toList();
    }

    /** Restates an expression over {@link #relation}, which first grows whatever columns that takes. */
    Expression resolve(Expression expression) {
        return resolve(expression, List.of());
    }

    private AggregateCall resolve(AggregateCall call) {
        if (call.filter().equals(Expression.TRUE) || !hasFailingSubquery(call.argument())) {
            return call.rewrite(this::resolve);
        }
        Expression filter = resolve(call.filter());
        return new AggregateCall(
                call.kind(), resolve(call.argument(), List.of(filter)), call.distinct(), filter, call.type());
    }

    /** {@code conditions} hold wherever the expression is evaluated. */
    private Expression resolve(Expression expression, List<Expression> conditions) {
        // A constant may be a group's key too, but a call may need it as a constant, such as the name of a zone.
        Expression known = computed.isEmpty() || expression instanceof Constant ? null : computed.get(expression);
        if (known != null) {
            return known;
        }
        return switch (expression) {
            case Expression.Constant _, Parameter _ -> expression;
            case Call call -> new Call(call.function(), resolveArguments(call, conditions), call.type());
            case Column column ->
                block.deferred(column)
                        .map(value -> compute(value, conditions))
                        .orElseGet(() -> Expressions.shift(column, -firstColumn));
        };
    }

    private List<Expression> resolveArguments(Call call, List<Expression> conditions) {
        var arguments = new ArrayList<Expression>();
        for (Expression argument : call.arguments()) {
            boolean guards = Branches.areIn(call) && hasFailingSubquery(argument);
            List<Expression> reaching = guards ? Branches.reaching(call, arguments, relation()) : List.of();
            arguments.add(resolve(argument, Lists.concatenate(conditions, reaching)));
        }
        return List.copyOf(arguments);
    }

    private Expression compute(Deferred value, List<Expression> conditions) {
        if (conditions.isEmpty() || !(value instanceof Deferred.Nested nested) || !canFail(nested)) {
            return compute(value);
        }
        for (Guarded known : guarded) {
            if (known.value.equals(value) && conditions.containsAll(known.conditions)) {
                return known.result;
            }
        }
        var used = new ArrayList<>(conditions);
        if (carriesAllFailures() && nested.inputs().stream().noneMatch(Facts::canFail)) {
            // The others still save work.
            used.removeIf(rows::readsAddedColumn);
        }
        if (used.stream().anyMatch(rows::readsAddedColumn) && ++chainedGuards > MOST_CHAINED_GUARDS) {
            used.removeIf(rows::readsAddedColumn);
            noteUnguarded(nested, "behind so many others that decide whether it is used");
        }
        Expression result = valueOf(nested, used);
        guarded.add(new Guarded(value, used, result));
        return result;
    }

    private void noteUnguarded(Deferred.Nested nested, String place) {
        if (!carriesAllFailures() && Relations.canFailOnBadInput(nested.query())) {
            block.binding().noteNeedlessFailure(block.firstMentionOf(nested), place);
        }
    }

    private Expression valueOf(Deferred.Nested nested, List<Expression> conditions) {
        if (isTiedWithoutKey) {
            noteUnguarded(nested, "in a subquery that no equality ties to the outer row");
        }
        Subquery subquery = subquery(nested, conditions);
        return switch (nested) {
            case Deferred.Scalar _ -> subquery.scalar();
            case Deferred.Exists _ -> subquery.exists();
            case Deferred.Any any -> subquery.any(any.test());
        };
    }

    private Expression compute(Deferred value) {
        Expression result = switch (value) {
            case Deferred.Aggregate _, Deferred.MissingKeys _, Deferred.Numbered _ ->
                throw new IllegalStateException(value + " is used before its rows are made");
            case Deferred.Gathered gathered ->
                addWindow(
                        value,
                        groupKeys,
                        gathered.order(),
                        other -> other instanceof Deferred.Gathered(List<SortKey> order, WindowCall call)
                                        && order.equals(gathered.order())
                                ? call
                                : null);
            case Deferred.Framed framed -> addWindow(value, framed.partition(), framed.order());
            case Deferred.Rank rank
            when rank.kind() == RankKind.ROW_NUMBER
                    && block.deferred().stream()
                            .anyMatch(other -> other instanceof Deferred.Framed
                                    && callOver(other, rank.partition(), rank.order()) != null) ->
                addWindow(value, rank.partition(), rank.order());
            case Deferred.Rank rank ->
                rows.addRank(
                        rank.kind(),
                        resolve(rank.partition()),
                        rank.lacksOrder() ? inheritedOrder : resolveOrder(rank.order()));
            case Deferred.Total total -> rows.addTotal(resolve(total.call()), resolve(total.partition()));
            case Deferred.Nested nested -> valueOf(nested, List.of());
        };
        computed.put(block.columnOf(value), result);
        return result;
    }

    private Expression addWindow(Deferred wanted, List<Expression> partition, List<SortKey> order) {
        return addWindow(wanted, resolve(partition), order, value -> callOver(value, partition, order));
    }

    /** Computes all values over one window at once, so that they share one sort and see ties in one sequence. */
    private Expression addWindow(
            Deferred wanted,
            List<Expression> resolvedPartition,
            List<SortKey> order,
            java.util.function.Function<Deferred, WindowCall> callOf) {
        List<Deferred> together = deferred(value -> callOf.apply(value) != null);
        List<WindowCall> calls =
                WindowCall.rewrite(together.stream().map(callOf).toList(), this::resolve);
        List<SortKey> sequence =
                together.stream().anyMatch(Deferred::lacksOrder) ? inheritedOrder : resolveOrder(order);
        List<Expression> results = rows.addWindow(resolvedPartition, sequence, calls);
        for (int index = 0; index < results.size(); index++) {
            computed.put(block.columnOf(together.get(index)), results.get(index));
        }
        return results.get(together.indexOf(wanted));
    }

    /** Null unless the value can be computed over that window. A row's number is a running count. */
    private static WindowCall callOver(Deferred value, List<Expression> partition, List<SortKey> order) {
        if (value instanceof Deferred.Framed framed
                && framed.partition().equals(partition)
                && framed.order().equals(order)) {
            return framed.call();
        }
        return value.equals(new Deferred.Rank(RankKind.ROW_NUMBER, partition, order))
                ? new WindowCall(WindowCall.Kind.SUM, Expression.ONE, Frame.UP_TO_ROW, null, Type.BIGINT)
                : null;
    }

    private void keepIf(Expression condition, boolean wanted) {
        Optional<Deferred> value = computed.containsKey(condition) ? Optional.empty() : block.deferred(condition);
        if (condition instanceof Call call && call.function() == Function.NOT && !computed.containsKey(condition)) {
            keepIf(call.arguments().getFirst(), !wanted);
        } else if (value.isPresent() && value.get() instanceof Deferred.Exists exists) {
            subquery(exists, List.of()).keepExists(wanted);
        } else if (value.isPresent() && value.get() instanceof Deferred.Any any) {
            subquery(any, List.of()).keepAny(any.test(), wanted);
        } else {
            Expression resolved = resolve(condition);
            rows.keep(List.of(wanted ? resolved : Expressions.not(resolved)));
        }
    }

    private Subquery subquery(Deferred.Nested nested, List<Expression> conditions) {
        var meanings = new LinkedHashMap<>(nested.meanings());
        meanings.replaceAll((_, value) -> resolve(value, conditions));
        return new Subquery(rows, nested.query(), meanings, Expressions.and(conditions));
    }

    private boolean hasFailingSubquery(Expression expression) {
        return Relations.leaves(expression)
                .flatMap(leaf -> block.deferred(leaf).stream())
                .anyMatch(value -> value instanceof Deferred.Nested nested && canFail(nested));
    }

    /** Apart from giving more than one row, which fails only where its value is used. */
    private boolean canFail(Deferred.Nested nested) {
        return rows.guardsSubqueries()
                && (Relations.canFail(nested.query())
                        || (nested instanceof Deferred.Any any && Facts.canFail(any.test()))
                        || nested.inputs().stream().anyMatch(Facts::canFail));
    }

    private boolean carriesAllFailures() {
        return rows.carrying().covers(Carrying.Kind.ALL_VALUES);
    }

    private boolean hasSubquery(Expression expression) {
        return Relations.leaves(expression)
                .flatMap(leaf -> block.deferred(leaf).stream())
                .anyMatch(Deferred.Nested.class::isInstance);
    }
}
