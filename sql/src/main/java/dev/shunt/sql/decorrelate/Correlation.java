package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The outer references of one subquery, and their values as expressions over the enclosing rows.
 *
 * @param determined the references for which others are {@link StandIns}
 * @param guardsFailures whether all that can fail is kept from the rows that no outer value asks for. PostgreSQL does so
 *     where it computes a value for each row, and need not where it makes a join of the subquery
 */
record Correlation(
        List<Parameter> references,
        List<Expression> values,
        Set<Parameter> determined,
        Relation enclosing,
        boolean guardsSubqueries,
        boolean guardsFailures) {
    /** A guard reads the enclosing rows again, with their own subqueries. Unbounded, each would double the plan. */
    private static final int MOST_REPEATED_OPERATORS = 200;

    /** Beyond that, a guard reads the rows as they were before their last subqueries. Any number of guards may. */
    private static final int MOST_EARLIER_OPERATORS = 30;

    static Correlation of(
            Relation subquery,
            Map<Parameter, Expression> meanings,
            Map<Parameter, List<Parameter>> standIns,
            RelationBuilder enclosing) {
        List<Parameter> references = Relations.parameters(subquery).stream()
                .filter(meanings::containsKey)
                .flatMap(used -> Stream.concat(Stream.of(used), standIns.getOrDefault(used, List.of()).stream()))
                .toList();
        List<Expression> values = references.stream().map(meanings::get).toList();
        return new Correlation(
                references,
                values,
                standIns.keySet(),
                enclosing.enoughFor(values),
                enclosing.guardsSubqueries(),
                false);
    }

    /** For a subquery that refers only to queries further out. Its references stand for themselves, and those lift them later. */
    static Correlation ofFurtherOut(Relation subquery, RelationBuilder enclosing) {
        List<Parameter> references = Relations.parameters(subquery).stream()
                .filter(parameter -> parameter.index() < 0)
                .toList();
        return new Correlation(
                references,
                List.copyOf(references),
                Set.of(),
                enclosing.enoughFor(List.of()),
                enclosing.guardsSubqueries(),
                false);
    }

    /** For a value that only the enclosing rows which pass a condition use. */
    Correlation ofValue(Expression needed, RelationBuilder rows) {
        Relation asking = rows.enoughFor(Lists.concatenate(values, List.of(needed)));
        if (roomAfter(asking, MOST_REPEATED_OPERATORS) >= 0) {
            return askedBy(asking, List.of(needed), rows.awaitsJoins());
        }
        if (!guardsSubqueries) {
            return this;
        }
        for (Relation earlier : rows.earlier()) {
            Predicate<Expression> isThere = value -> Expressions.columns(value).length() <= Relations.width(earlier)
                    && !Relations.canFailOver(earlier, value);
            if (roomAfter(earlier, MOST_EARLIER_OPERATORS) >= 0
                    && values.stream().allMatch(isThere)) {
                return askedBy(
                        earlier,
                        Expressions.conjuncts(needed).stream().filter(isThere).toList(),
                        true);
            }
        }
        return this;
    }

    private Correlation askedBy(Relation rows, List<Expression> conditions, boolean awaitsJoins) {
        Relation asking = Relations.filter(rows, conditions);
        if (guardsSubqueries) {
            asking = Ages.asCutoffs(awaitsJoins ? JoinedPart.of(asking, values) : asking);
        }
        return new Correlation(references, values, determined, asking, guardsSubqueries, guardsSubqueries);
    }

    /** Asked by only the tables that the values come from. If those are a product still, it guards no failures. */
    Correlation withoutProduct() {
        Relation part = JoinedPart.of(enclosing, values);
        return new Correlation(
                references, values, determined, part, guardsSubqueries, guardsFailures && !JoinedPart.hasProduct(part));
    }

    /** Each combination of these formulas over the references, once. */
    Relation distinct(List<Expression> formulas) {
        List<Expression> keys =
                formulas.stream().map(formula -> replace(formula, values)).toList();
        return new Relation.Aggregate(enclosing, keys, List.of());
    }

    /** For a formula over the references. */
    boolean canFail(Expression formula) {
        return Relations.canFailOver(enclosing, replace(formula, values));
    }

    /** Negative if the relation, written out, has more operators than there is room for. */
    private static int roomAfter(Relation relation, int room) {
        int left = room - 1;
        for (Relation input : relation.inputs()) {
            left = left < 0 ? left : roomAfter(input, left);
        }
        return left;
    }

    boolean isUsedBy(Relation relation) {
        return !Collections.disjoint(Relations.parameters(relation), references);
    }

    boolean isUsedBy(Expression expression) {
        return Relations.leaves(expression).anyMatch(references::contains);
    }

    /** Each combination of values that the references take, once: the values, then the appearance of those that need it. */
    Relation domain() {
        return new Relation.Aggregate(enclosing, withAppearance(values), List.of());
    }

    /** The domain's columns, in a relation that holds them from the given position on. */
    List<Expression> domainAt(int position) {
        return Relations.shift(Relations.columns(domain()), position);
    }

    Expression overDomainAt(int position, Expression expression) {
        return replace(expression, domainAt(position));
    }

    /** Conditions that pick the rows of the domain that belong to the enclosing row. */
    List<Expression> equalTo(List<Expression> domainColumns) {
        List<Expression> outer = withAppearance(references);
        return IntStream.range(0, outer.size())
                .filter(index -> Relations.leaves(outer.get(index)).noneMatch(determined::contains))
                .mapToObj(index -> TypedCalls.test(Function.NOT_DISTINCT, domainColumns.get(index), outer.get(index)))
                .toList();
    }

    /**
     * A subquery can tell 1.5 from 1.500, and '1 month' from '30 days', though they are equal and so would be one group.
     * Their appearance keeps them apart.
     */
    private List<Expression> withAppearance(List<? extends Expression> columns) {
        var all = new ArrayList<Expression>(columns);
        for (int index = 0; index < values.size(); index++) {
            if (!Facts.equalMeansSame(values.get(index))) {
                all.add(Expressions.appearance(columns.get(index)));
            }
        }
        return all;
    }

    private Expression replace(Expression expression, List<Expression> replacements) {
        return Expressions.replaceLeaves(expression, leaf -> {
            int position = leaf instanceof Parameter reference ? references.indexOf(reference) : -1;
            return position < 0 ? leaf : replacements.get(position);
        });
    }
}
