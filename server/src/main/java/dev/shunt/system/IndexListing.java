package dev.shunt.system;

import dev.shunt.algebra.IndexDefinition;
import dev.shunt.algebra.IndexOrder;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Lists;
import dev.shunt.value.Quoting;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;

/** The rows of {@code shunt.indexes}. */
final class IndexListing {
    private IndexListing() {}

    static Object[] ofPrimaryKey(CatalogTables.Entry table) {
        List<SortKey> key = table.keyed().orElseThrow().primaryKey().stream()
                .map(column -> new SortKey(
                        new Expression.Column(column, table.fields().get(column).type()), false, false))
                .toList();
        return of(
                new CatalogTables.Entry(
                        table.schema(),
                        table.name() + "_pkey",
                        table.kind(),
                        table.allFields(),
                        table.table(),
                        Optional.empty()),
                new IndexDefinition(table.name(), List.of(), key, List.of(), OptionalInt.empty(), Expression.TRUE),
                table);
    }

    static Object[] of(CatalogTables.Entry index, IndexDefinition definition, CatalogTables.Entry relation) {
        boolean primary = index.table().isPresent();
        var names = new ArrayList<>(namesOf(index));
        names.subList(names.size() - definition.computed().size(), names.size()).clear();
        definition.computed().forEach(value -> names.add(asKey(Expressions.describe(value, names))));
        List<String> included =
                definition.included().stream().map(Quoting::name).toList();
        List<String> columns = Lists.concatenate(
                definition.key().stream()
                        .map(key -> Expressions.describe(key.value(), names))
                        .toList(),
                included);
        Optional<String> predicate = Optional.of(definition.predicate())
                .filter(test -> !test.equals(Expression.TRUE))
                .map(test -> Expressions.describe(test, names));

        var sql = new StringBuilder("CREATE %sINDEX %s ON %s.%s USING btree "
                .formatted(
                        primary ? "UNIQUE " : "",
                        Quoting.name(index.name()),
                        Quoting.name(relation.schema()),
                        Quoting.name(relation.name())));
        sql.append(
                definition.key().stream().map(key -> describe(key, names)).collect(Collectors.joining(", ", "(", ")")));
        sql.append(included.isEmpty() ? "" : " INCLUDE (" + String.join(", ", included) + ")");
        definition
                .spread()
                .ifPresent(shards ->
                        sql.append(" WITH (spread = %s)".formatted(shards == IndexOrder.ALL_SHARDS ? "ALL" : shards)));
        predicate.ifPresent(test -> sql.append(" WHERE ").append(test));
        return ClusterTables.row(
                index.oid(),
                index.schema(),
                index.name(),
                relation.oid(),
                primary,
                definition.key().size(),
                columns.stream()
                        .map(column -> Integer.toString(namesOf(relation).indexOf(column) + 1))
                        .collect(Collectors.joining(" ")),
                definition.key().stream()
                        .map(key -> Integer.toString((key.descending() ? 1 : 0) + (key.nullsFirst() ? 2 : 0)))
                        .collect(Collectors.joining(" ")),
                new ArrayValue(List.copyOf(columns)),
                predicate,
                sql.toString(),
                index.liveName(),
                definition.key().stream()
                        .map(key -> Integer.toString(
                                operatorClassOf(key.value().type().kind())))
                        .collect(Collectors.joining(" ")),
                Optional.of(String.join(
                                ", ",
                                names.subList(
                                        names.size() - definition.computed().size(), names.size())))
                        .filter(formulas -> !formulas.isEmpty()));
    }

    /** Only a call of a function may stand without brackets. */
    private static String asKey(String formula) {
        return formula.matches("[a-z_0-9]+\\([^()]*\\)") ? formula : "(" + formula + ")";
    }

    /** As {@code pg_opclass} numbers them. All arrays share one, and so do TEXT and VARCHAR. */
    private static int operatorClassOf(Type.Kind kind) {
        return 10_000
                + (kind.isArray()
                        ? 0
                        : (kind.textual() ? Type.Kind.TEXT : kind).descriptor().oid());
    }

    private static List<String> namesOf(CatalogTables.Entry entry) {
        return entry.allFields().stream()
                .map(field -> Quoting.name(field.name()))
                .toList();
    }

    private static String describe(SortKey key, List<String> names) {
        String nulls = key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST";
        return Expressions.describe(key.value(), names)
                + (key.descending() ? " DESC" : "")
                + (key.nullsFirst() == key.descending() ? "" : nulls);
    }
}
