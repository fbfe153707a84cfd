package dev.shunt.query;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.IndexDefinition;
import dev.shunt.algebra.Relation;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.logic.Prover;
import dev.shunt.value.Lists;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Filters and projections over one scan, written out so that all see the scan's columns. The filters apply in turn. */
record FlatSelection(List<Expression> filters, List<Expression> columns) {
    static FlatSelection of(Relation relation) {
        if (relation instanceof Relation.Scan) {
            return new FlatSelection(List.of(), Expressions.identity(relation.types()));
        }
        FlatSelection input = of(relation.inputs().getFirst());
        List<Expression> own = relation.expressions().stream()
                .map(value -> Expressions.substitute(value, input.columns))
                .toList();
        return relation instanceof Relation.Filter
                ? new FlatSelection(Lists.concatenate(input.filters, own), input.columns)
                : new FlatSelection(input.filters, own);
    }

    /**
     * The same rows from an index, if that has all the rows and columns.
     *
     * @param scanned the columns of its relation
     */
    Optional<Relation> fromIndex(String name, Catalog.Readable index, List<Field> scanned) {
        IndexDefinition definition = index.index().orElseThrow();
        List<Field> held = index.fields()
                .subList(0, index.fields().size() - definition.computed().size());
        int[] positions = scanned.stream().mapToInt(held::indexOf).toArray();
        if (Lists.concatenate(filters, columns).stream()
                .flatMapToInt(value -> Expressions.columns(value).stream())
                .anyMatch(column -> positions[column] < 0)) {
            return Optional.empty();
        }
        FlatSelection moved = map(value -> Expressions.remap(value, column -> positions[column]));
        if (!definition.predicate().equals(Expression.TRUE)
                && !Prover.implies(Expressions.and(moved.filters), definition.predicate())) {
            return Optional.empty();
        }
        FlatSelection stored = moved.map(value -> withStored(value, definition.computed(), held.size()));
        Relation rows =
                new Relation.Scan(name, index.fields().stream().map(Field::type).toList());
        for (Expression filter : stored.filters) {
            rows = new Relation.Filter(rows, filter);
        }
        return Optional.of(new Relation.Project(rows, stored.columns));
    }

    private FlatSelection map(UnaryOperator<Expression> change) {
        return new FlatSelection(
                filters.stream().map(change).toList(),
                columns.stream().map(change).toList());
    }

    private static Expression withStored(Expression value, List<Expression> computed, int firstColumn) {
        if (!(value instanceof Expression.Call call) || computed.isEmpty()) {
            return value;
        }
        return computed.contains(call)
                ? new Expression.Column(firstColumn + computed.indexOf(call), call.type())
                : new Expression.Call(
                        call.function(),
                        call.arguments().stream()
                                .map(argument -> withStored(argument, computed, firstColumn))
                                .toList(),
                        call.type());
    }
}
