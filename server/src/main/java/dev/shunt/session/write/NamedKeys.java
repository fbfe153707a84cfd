package dev.shunt.session.write;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.session.bind.WideRows;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the keys that a condition names, if it says nothing else: {@code id IN (1, 2)}, {@code a = 1 AND b = $1}. */
final class NamedKeys {
    /** Beyond this many combinations of values, reading the table is the safer way. */
    private static final int MAX_COMBINATIONS = 100_000;

    /** Alternatives that each give a value to just these columns. Each is as wide as the table. */
    private record Choices(Set<Integer> columns, List<Object[]> rows) {}

    private final int width;
    private final WideRows made;
    private final List<Object> parameters;

    private NamedKeys(int width, List<Object> parameters) {
        this.width = width;
        made = new WideRows(width);
        this.parameters = parameters;
    }

    /** Rows of the table with only the key filled in. A key may come more than once. */
    static Optional<List<Object[]>> of(Expression condition, TableDefinition table, List<Object> parameters) {
        return new NamedKeys(table.columns().size(), parameters)
                .choices(condition)
                .filter(choices -> choices.columns().equals(Set.copyOf(table.primaryKey())))
                .map(Choices::rows);
    }

    /** The same for a condition that may say more of other columns, as in {@code id = 1 AND version = 7}. */
    static Optional<List<Object[]>> allowedBy(Expression condition, TableDefinition table, List<Object> parameters) {
        List<Expression> ofKey = Expressions.conjuncts(condition).stream()
                .filter(part -> Expressions.columns(part).stream().allMatch(table.primaryKey()::contains))
                .toList();
        return of(Expressions.and(ofKey), table, parameters);
    }

    private Optional<Choices> choices(Expression condition) {
        if (!(condition instanceof Expression.Call(Function function, List<Expression> arguments, Type _))) {
            return Optional.empty();
        }
        return switch (function) {
            case EQUAL -> among(arguments).or(() -> among(arguments.reversed()));
            case IN -> among(arguments);
            case AND -> arguments.stream().map(this::choices).reduce(this::both).orElseThrow();
            case OR ->
                arguments.stream().map(this::choices).reduce(NamedKeys::either).orElseThrow();
            default -> Optional.empty();
        };
    }

    /** Takes a column, then its values. */
    private Optional<Choices> among(List<Expression> arguments) {
        if (!(arguments.getFirst() instanceof Expression.Column(int column, Type _))) {
            return Optional.empty();
        }
        var rows = new ArrayList<Object[]>();
        for (Expression value : arguments.subList(1, arguments.size())) {
            if (!Expressions.columns(value).isEmpty()) {
                return Optional.empty();
            }
            made.count();
            var row = new Object[width];
            row[column] = RowExpressions.valueOf(value, parameters);
            if (row[column] != null) {
                rows.add(row);
            }
        }
        return Optional.of(new Choices(Set.of(column), rows));
    }

    private Optional<Choices> both(Optional<Choices> first, Optional<Choices> second) {
        if (first.isEmpty()
                || second.isEmpty()
                || !Collections.disjoint(first.get().columns(), second.get().columns())
                || (long) first.get().rows().size() * second.get().rows().size() > MAX_COMBINATIONS) {
            return Optional.empty();
        }
        var rows = new ArrayList<Object[]>();
        for (Object[] left : first.get().rows()) {
            for (Object[] right : second.get().rows()) {
                made.count();
                Object[] row = left.clone();
                second.get().columns().forEach(column -> row[column] = right[column]);
                rows.add(row);
            }
        }
        var columns = new HashSet<>(first.get().columns());
        columns.addAll(second.get().columns());
        return Optional.of(new Choices(columns, rows));
    }

    private static Optional<Choices> either(Optional<Choices> first, Optional<Choices> second) {
        if (first.isEmpty()
                || second.isEmpty()
                || !first.get().columns().equals(second.get().columns())) {
            return Optional.empty();
        }
        first.get().rows().addAll(second.get().rows());
        return first;
    }
}
