package dev.shunt.rehearsal;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.inspect.Definitions;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Lists;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The columns of tables on which some expressions depend, and the constants that meet them on the way. */
final class Lineage {
    /** By its declared position. */
    record NamedColumn(String table, int position) {}

    private final Map<String, Relation> queries;
    private final IdentityHashMap<Relation, Set<Integer>> traced = new IdentityHashMap<>();
    private final SequencedSet<NamedColumn> columns = new LinkedHashSet<>();
    private final SequencedSet<Expression.Constant> constants = new LinkedHashSet<>();

    Lineage(Map<String, Relation> queries) {
        this.queries = queries;
    }

    Lineage add(Obstacle obstacle) {
        Relation tested = obstacle.tested();
        trace(obstacle.test().equals(Expression.TRUE) ? Relations.columns(tested) : List.of(obstacle.test()), tested);
        return this;
    }

    /** Adds the view's filters and joins. */
    Lineage addTests(String view) {
        Definitions.parts(queries.get(view))
                .filter(part -> part instanceof Relation.Filter || part instanceof Relation.Join)
                .forEach(part -> trace(part.expressions(), seenBy(part)));
        return this;
    }

    /** Adds the formulas and conjuncts of a query that the other lacks. */
    void addWhatDiffers(Relation query, Relation other) {
        Set<Expression> common =
                Definitions.parts(other).flatMap(Lineage::termsOf).collect(Collectors.toSet());
        Definitions.parts(query)
                .filter(part -> !part.inputs().isEmpty())
                .forEach(part -> trace(
                        termsOf(part).filter(term -> !common.contains(term)).toList(), seenBy(part)));
    }

    private static Stream<Expression> termsOf(Relation part) {
        return part.expressions().stream().flatMap(whole -> Expressions.conjuncts(whole).stream());
    }

    /** The rows that its expressions read. */
    private static Relation seenBy(Relation part) {
        return part instanceof Relation.Join join
                ? new Relation.Join(JoinKind.INNER, join.left(), join.right(), Expression.TRUE)
                : part.inputs().getFirst();
    }

    List<NamedColumn> columns() {
        return List.copyOf(columns);
    }

    List<Expression.Constant> constants() {
        return List.copyOf(constants);
    }

    private void trace(List<Expression> expressions, Relation input) {
        for (Expression expression : expressions) {
            Relations.leaves(expression).forEach(leaf -> {
                if (leaf instanceof Expression.Constant constant && constant.value() != null) {
                    constants.add(constant);
                }
            });
            Expressions.columns(expression).stream().forEach(column -> trace(input, column));
        }
    }

    private void trace(Relation relation, int column) {
        if (!traced.computeIfAbsent(relation, _ -> new HashSet<>()).add(column)) {
            return;
        }
        switch (relation) {
            case Relation.Values _ -> {}
            case Relation.Scan scan when queries.containsKey(scan.name()) -> trace(queries.get(scan.name()), column);
            case Relation.Scan scan -> columns.add(new NamedColumn(scan.name(), column));
            case Relation.Project project -> trace(List.of(project.columns().get(column)), project.input());
            case Relation.Aggregate groups
            when column < groups.keys().size() -> trace(List.of(groups.keys().get(column)), groups.input());
            case Relation.Aggregate groups -> {
                AggregateCall call = groups.calls().get(column - groups.keys().size());
                trace(Lists.concatenate(List.of(call.argument(), call.filter()), groups.keys()), groups.input());
            }
            case Relation.Join join -> trace(join, column);
            case Relation.SetOperation set -> set.inputs().forEach(side -> trace(side, column));
            case Relation.Filter _, Relation.Sort _, Relation.Rank _, Relation.Window _, Relation.Expand _ -> {
                Relation input = relation.inputs().getFirst();
                if (column < Relations.width(input)) {
                    trace(input, column);
                } else {
                    trace(relation.expressions(), input);
                }
            }
        }
    }

    /** An outer join's condition decides whether a column is NULL. */
    private void trace(Relation.Join join, int column) {
        int leftWidth = Relations.width(join.left());
        boolean isLeft = column < leftWidth;
        trace(isLeft ? join.left() : join.right(), isLeft ? column : column - leftWidth);
        if (join.kind() == JoinKind.FULL || (join.kind() == JoinKind.LEFT && !isLeft)) {
            trace(List.of(join.condition()), join);
        }
    }
}
