package dev.shunt.sql.bind;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.sql.bind.Namespace.Entry;
import dev.shunt.sql.decorrelate.LateralInputs;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.decorrelate.Subquery;
import dev.shunt.sql.syntax.From;
import dev.shunt.sql.syntax.From.Side;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Binds one join whose sides are bound. */
final class JoinBinder {
    private final Environment environment;
    private final From.Join join;

    /** The sides in the order of their columns, which a right join exchanges. */
    private final Relation first;

    private final Relation second;

    /** The names of the sides as written. */
    private final Namespace left;

    private final Namespace right;

    JoinBinder(Environment environment, From.Join join, FromClause left, FromClause right) {
        boolean exchanged = join.preserved() == Side.RIGHT;
        this.environment = environment;
        this.join = join;
        this.first = (exchanged ? right : left).relation();
        this.second = (exchanged ? left : right).relation();
        this.left = exchanged ? left.names().shifted(right.width()) : left.names();
        this.right = exchanged ? right.names() : right.names().shifted(left.width());
    }

    /** {@code lateral} holds the right side's references to the left. */
    FromClause bind(Map<Parameter, Expression> lateral) {
        if (!lateral.isEmpty() && (join.preserved() == Side.RIGHT || join.preserved() == Side.BOTH)) {
            throw new SourceError(
                    join.offset(),
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "the join must be INNER or LEFT for a LATERAL reference");
        }
        return switch (join.match()) {
            case From.On on -> on(on, lateral);
            case From.Using using -> using(using.columns(), lateral);
            case From.Natural _ -> using(sharedNames(), lateral);
        };
    }

    private FromClause on(From.On on, Map<Parameter, Expression> lateral) {
        Namespace names = left.plus(right);
        var block = new SelectScope(environment, new FromClause(joined(Expression.TRUE, lateral), names));
        Expression condition = new TermBinder(block).condition(Optional.of(on.condition()), Clause.JOIN);
        if (block.deferred().isEmpty()) {
            return new FromClause(joined(condition, lateral), names);
        }
        if (kind() == JoinKind.INNER) {
            var pipeline = new Pipeline(block);
            pipeline.keep(condition);
            return new FromClause(
                    Relations.firstColumns(pipeline.relation(), block.source().width()), names);
        }
        if (!lateral.isEmpty()) {
            throw SourceError.unsupported(join.offset(), "a subquery in the condition of a LEFT JOIN LATERAL");
        }
        return new FromClause(outerJoinWithSubqueries(block, condition), names);
    }

    /** Each subquery becomes a column of the one side that it depends on. */
    private Relation outerJoinWithSubqueries(SelectScope block, Expression condition) {
        int boundary = Relations.width(first);
        var firstSide = new Pipeline(block, first, 0);
        var secondSide = new Pipeline(block, second, boundary);
        Relations.leaves(condition)
                .forEach(leaf -> (needsSecond(block, leaf, boundary) ? secondSide : firstSide).resolve(leaf));
        int grown = Relations.width(firstSide.relation());
        Expression resolved = Expressions.replaceLeaves(
                condition,
                leaf -> needsSecond(block, leaf, boundary)
                        ? Expressions.shift(secondSide.resolve(leaf), grown)
                        : firstSide.resolve(leaf));
        return new Relation.Project(
                new Relation.Join(kind(), firstSide.relation(), secondSide.relation(), resolved),
                Lists.concatenate(Relations.columns(first), Relations.shift(Relations.columns(second), grown)));
    }

    private static boolean needsSecond(SelectScope block, Expression leaf, int boundary) {
        BitSet used = sourceColumns(block, leaf);
        if (used.length() > boundary && used.nextSetBit(0) < boundary) {
            throw SourceError.unsupported(
                    block.offsetOf(leaf), "a subquery that uses both sides in the condition of an outer join");
        }
        return used.length() > boundary;
    }

    private static BitSet sourceColumns(SelectScope block, Expression expression) {
        var used = new BitSet();
        Relations.leaves(expression)
                .forEach(leaf -> block.deferred(leaf)
                        .ifPresentOrElse(
                                value -> value.inputs().forEach(input -> used.or(sourceColumns(block, input))),
                                () -> used.or(Expressions.columns(leaf))));
        return used;
    }

    private List<Name> sharedNames() {
        List<String> others = right.columns().stream().map(Entry::name).toList();
        return Namespace.shown(left.columns()).stream()
                .filter(entry -> others.contains(entry.name()))
                .map(entry -> new Name(join.offset(), entry.name()))
                .toList();
    }

    /** Each pair of matched columns becomes one, and these come first in {@code *}. */
    private FromClause using(List<Name> names, Map<Parameter, Expression> lateral) {
        var columns = new ArrayList<Entry>();
        var equalities = new ArrayList<Expression>();
        var merged = new HashSet<String>();
        for (Name name : names) {
            Expression leftValue = find(left, name, "left");
            Expression rightValue = find(right, name, "right");
            if (!merged.add(name.text())) {
                throw new SourceError(
                        name.offset(),
                        SqlState.DUPLICATE_COLUMN,
                        "column name \"" + name.text() + "\" appears more than once in USING clause");
            }
            columns.add(new Entry(name.text(), merge(name.offset(), leftValue, rightValue)));
            equalities.add(SourceError.at(
                    name.offset(), () -> environment.binding().typing().operator("=", leftValue, rightValue)));
        }
        Namespace both = left.plus(right);
        both.columns().stream().filter(entry -> !merged.contains(entry.name())).forEach(columns::add);
        return new FromClause(
                joined(Expressions.and(equalities), lateral), new Namespace(List.copyOf(columns), both.ranges()));
    }

    private Expression merge(int offset, Expression leftValue, Expression rightValue) {
        Type type = Types.common(offset, List.of(leftValue.type(), rightValue.type()));
        Expression fromLeft = environment.binding().converted(offset, leftValue, type);
        Expression fromRight = environment.binding().converted(offset, rightValue, type);
        return switch (join.preserved()) {
            case NEITHER -> !leftValue.type().equals(type) && rightValue.type().equals(type) ? fromRight : fromLeft;
            case LEFT -> fromLeft;
            case RIGHT -> fromRight;
            case BOTH -> Calls.of(Function.COALESCE, fromLeft, fromRight);
        };
    }

    private static Expression find(Namespace side, Name name, String which) {
        return Namespace.find(side.columns(), name.text(), name.offset())
                .orElseThrow(() -> new SourceError(
                        name.offset(),
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" specified in USING clause does not exist in %s table"
                                .formatted(name.text(), which)));
    }

    private Relation joined(Expression condition, Map<Parameter, Expression> lateral) {
        if (lateral.isEmpty()) {
            return new Relation.Join(kind(), first, second, condition);
        }
        var function = new LateralFunction(first, lateral);
        Optional<Relation> expanded = kind() == JoinKind.INNER
                ? function.crossJoin(second)
                : function.leftJoin(second).filter(_ -> condition.equals(Expression.TRUE));
        if (expanded.isPresent()) {
            return Relations.filter(expanded.get(), List.of(condition));
        }
        // Without guards a view must be no larger than it ever was, or one that is live could pass the limit.
        boolean guarded = environment.binding().subqueries() == Subqueries.GUARDED;
        var rows = environment.binding().buildOn(guarded ? LateralInputs.marked(first) : first);
        new Subquery(rows, second, lateral).joinLaterally(kind(), condition);
        return rows.relation();
    }

    private JoinKind kind() {
        return switch (join.preserved()) {
            case NEITHER -> JoinKind.INNER;
            case LEFT, RIGHT -> JoinKind.LEFT;
            case BOTH -> JoinKind.FULL;
        };
    }
}
