package dev.shunt.sql.decorrelate;

import static dev.shunt.sql.decorrelate.Relations.shift;
import static dev.shunt.sql.decorrelate.Relations.width;
import static dev.shunt.value.Lists.concatenate;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.decorrelate.LateralChain.Condition;
import dev.shunt.sql.decorrelate.LateralChain.Step;
import dev.shunt.sql.decorrelate.LateralChain.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A FROM in which a LATERAL subquery whose key can fail is joined as late as it can be, so that the key meets only the rows which
 * all else has left. Joins and conditions that do not read the subquery's columns give the same rows before it as after it.
 */
public final class PostponedLateral {
    private final LateralChain chain;
    private final Relation mark;

    /** What still comes after the subquery, in the order in which it was written. */
    private final List<Step> later;

    /** What comes before it. Its own left side has the first columns. */
    private Relation before;

    /** Where those rows have the chain's columns. */
    private final Map<Integer, Integer> positions = new HashMap<>();

    private final Set<Expression> guards = new HashSet<>();
    private boolean hasMoved;

    private PostponedLateral(LateralChain chain) {
        this.chain = chain;
        mark = LateralInputs.withoutChecks(chain.lateral().left());
        before = mark.inputs().getFirst();
        IntStream.range(0, width(before)).forEach(column -> positions.put(column, column));
        later = new ArrayList<>(chain.steps());
    }

    private PostponedLateral moved() {
        takeConditions();
        for (Optional<Table> next = nextTable(); next.isPresent(); next = nextTable()) {
            later.remove(next.get());
            before = joined(before, next.get(), positions);
            hasMoved = true;
            takeConditions();
        }
        return this;
    }

    private PostponedLateral guarded() {
        later.stream()
                .flatMap(step -> step instanceof Table table && table.kind() != JoinKind.LEFT ? Stream.of(table) : null)
                .forEach(this::guardBy);
        return this;
    }

    /** Empty if there is no such subquery. */
    public static Optional<PostponedLateral> in(Relation from) {
        return LateralChain.of(from)
                .map(chain -> new PostponedLateral(chain).moved().guarded());
    }

    /** The same with nothing moved, for when the subqueries of the WHERE have become joins. */
    public static Optional<PostponedLateral> guardedIn(Relation from) {
        return LateralChain.of(from).map(chain -> new PostponedLateral(chain).guarded());
    }

    /** Whether a join or a condition now comes before it, or guards it, that was written after it. */
    public boolean hasMoved() {
        return hasMoved;
    }

    /** Whether a column of the FROM is known before the subquery is joined, and a store can depend on it. */
    public boolean isKnownBefore(int column) {
        return isKnown(chain.columns().get(column), new BitSet());
    }

    /** What comes before the subquery, with NULL for the FROM's other columns. More columns follow, for {@link #joinedTo}. */
    public Relation others() {
        List<Expression> known = chain.columns().stream()
                .map(column -> isKnown(column, new BitSet())
                        ? Expressions.remap(column, positions::get)
                        : new Expression.Constant(null, column.type()))
                .toList();
        return new Relation.Project(before, concatenate(known, Relations.columns(before)));
    }

    /** The whole FROM, given some rows of {@link #others}. All further columns that those have stay in their places. */
    public Relation joinedTo(Relation others) {
        Relation.Join lateral = chain.lateral();
        int start = chain.columns().size();
        var places = new HashMap<Integer, Integer>();
        positions.forEach((column, position) -> places.put(column, start + position));
        IntStream.range(0, width(lateral.right()))
                .forEach(column -> places.put(width(mark) + column, width(others) + column));
        UnaryOperator<Expression> restate = value -> Expressions.remap(value, places::get);

        Relation left = LateralInputs.marked(others);
        var asking = new Relation.Project(left, shift(Relations.columns(mark), start));
        Relation rows = new Relation.Join(
                lateral.kind(),
                LateralInputs.withChecksOf(
                        lateral.left(),
                        left,
                        check -> Expressions.remap(
                                check,
                                column -> column + (column < width(mark) ? start : width(others) - width(mark)))),
                LateralInputs.replaced(lateral.right(), mark, asking),
                restate.apply(lateral.condition()));
        for (Step step : later) {
            rows = switch (step) {
                case Table table -> joined(rows, table, places);
                case Condition(Expression test) -> filtered(rows, restate.apply(test));
            };
        }
        return new Relation.Project(
                rows,
                concatenate(
                        chain.columns().stream().map(restate).toList(),
                        Relations.columns(others).subList(start, width(others))));
    }

    /** One that can fail still does so after the subquery. Before, it only drops what it can decide. */
    private void takeConditions() {
        for (Step step : List.copyOf(later)) {
            if (step instanceof Condition(Expression test) && isKnown(test, new BitSet()) && guards.add(test)) {
                Expression restated = Expressions.remap(test, positions::get);
                boolean comesFirst = !Relations.canFailOver(before, restated);
                before = filtered(before, comesFirst ? restated : TimeGuards.unlessFalse(restated, before));
                later.removeIf(each -> comesFirst && each.equals(step));
                hasMoved = true;
            }
        }
    }

    /**
     * A table that stays behind the subquery still drops first the rows for which it has no key. If only a part of the key is known,
     * it drops just those that would fail. Otherwise a tenant's first row in it would send all of the tenant's through the subquery.
     */
    @SuppressWarnings("ReferenceEquality")
    private void guardBy(Table table) {
        var places = new HashMap<>(positions);
        table.range().stream().forEach(column -> places.put(column, width(before) + column - table.start()));
        List<Expression> conditions = Stream.concat(
                        Expressions.conjuncts(table.on()).stream(),
                        later.stream()
                                .flatMap(step -> step instanceof Condition(Expression test) ? Stream.of(test) : null))
                .filter(test -> isKnown(test, table.range()))
                .map(test -> Expressions.remap(test, places::get))
                .toList();
        Expression atRisk = needsWhatStaysBehind(table) ? JoinGuard.anyFails(chain.keys(), before) : Expression.TRUE;
        Relation guarded = JoinGuard.applied(before, atRisk, table.rows(), conditions);
        hasMoved |= guarded != before;
        before = guarded;
    }

    private Optional<Table> nextTable() {
        return later.stream()
                .flatMap(step -> step instanceof Table table ? Stream.of(table) : null)
                .filter(this::canComeFirst)
                .findFirst();
    }

    /**
     * It must make no product with the rows so far. Nor must it be a further subquery that was computed for the rows after this one,
     * as it would lack those which this one drops.
     */
    private boolean canComeFirst(Table table) {
        boolean isTied = table.kind() == JoinKind.INNER
                ? later.stream()
                        .anyMatch(step -> step instanceof Condition(Expression test)
                                && ties(table, test)
                                && !canFail(table, test))
                : isKnown(table.on(), table.range())
                        && !canFail(table, table.on())
                        && Expressions.conjuncts(table.on()).stream().anyMatch(test -> ties(table, test));
        return isTied
                && table.kind() != JoinKind.SEMI
                && !needsWhatStaysBehind(table)
                && !JoinedPart.hasProduct(table.rows())
                && !LateralChain.hasFailingKey(table.rows());
    }

    /**
     * Whether a part of its key comes from the subquery, however indirectly, or from a table that was written before it and has not
     * moved. The rest of the key, such as a tenant, may match nearly every row.
     */
    private boolean needsWhatStaysBehind(Table table) {
        List<Table> others = later.stream()
                .flatMap(step -> step instanceof Table other && other != table ? Stream.of(other) : null)
                .toList();
        var behind = new BitSet();
        behind.set(width(mark), width(mark) + width(chain.lateral().right()));
        for (int round = 0; round < others.size(); round++) {
            others.stream().filter(other -> isCompared(other, behind)).forEach(other -> behind.or(other.range()));
        }
        others.stream().filter(other -> other.start() < table.start()).forEach(other -> behind.or(other.range()));
        return isCompared(table, behind);
    }

    /** By any condition, as a range or IS NOT DISTINCT FROM can narrow a join as much as an equality does. */
    private boolean isCompared(Table table, BitSet columns) {
        return later.stream()
                .flatMap(step -> switch (step) {
                    case Table joined -> Expressions.conjuncts(joined.on()).stream();
                    case Condition(Expression test) -> Stream.of(test);
                })
                .map(Expressions::columns)
                .anyMatch(read -> read.intersects(table.range()) && read.intersects(columns));
    }

    /** Then the join stays after the subquery, which may drop the rows on which it would fail. */
    private boolean canFail(Table table, Expression condition) {
        var places = new HashMap<>(positions);
        Relation join = joined(before, table, places);
        return Relations.canFailOver(join, Expressions.remap(condition, places::get));
    }

    private boolean ties(Table table, Expression test) {
        return test instanceof Expression.Call equality
                && Relations.equatesColumns(equality)
                && !Clock.isIn(equality)
                && equality.arguments().stream().anyMatch(side -> isKnown(side, new BitSet()))
                && equality.arguments().stream()
                        .anyMatch(side -> Expressions.columns(side).stream().allMatch(table.range()::get));
    }

    /** No store should depend on the time only to spare a key some rows. */
    private boolean isKnown(Expression value, BitSet further) {
        return !Clock.isIn(value)
                && Expressions.columns(value).stream()
                        .allMatch(column -> positions.containsKey(column) || further.get(column));
    }

    /** Adds the table's columns to the places. */
    private static Relation joined(Relation rows, Table table, Map<Integer, Integer> places) {
        table.range().stream().forEach(column -> places.put(column, width(rows) + column - table.start()));
        return new Relation.Join(table.kind(), rows, table.rows(), Expressions.remap(table.on(), places::get));
    }

    /** In an inner join it is that join's own condition, so that the join is not taken for a product. */
    private static Relation filtered(Relation rows, Expression test) {
        return rows instanceof Relation.Join(JoinKind kind, Relation left, Relation right, Expression on)
                        && kind == JoinKind.INNER
                ? new Relation.Join(kind, left, right, Expressions.and(List.of(on, test)))
                : Relations.filter(rows, List.of(test));
    }
}
