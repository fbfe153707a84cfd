package dev.shunt.system;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Expressions;
import dev.shunt.system.dialect.Oids;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows of {@code shunt.relations} and {@code shunt.columns}: one version's names, and the system's own. */
final class CatalogTables {
    private record Entry(String schema, String name, String kind, List<Field> fields, Optional<TableDefinition> table) {
        long oid() {
            return Oids.of(schema, name);
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    /** A held version's tables cannot be written, so they are listed as views. */
    CatalogTables(Catalog catalog) {
        String held = Catalog.held("");
        catalog.relations()
                .forEach((name, readable) -> entries.add(
                        name.startsWith(held)
                                ? new Entry(
                                        Catalog.HELD_SCHEMA,
                                        name.substring(held.length()),
                                        "view",
                                        readable.fields(),
                                        Optional.empty())
                                : new Entry(
                                        "public",
                                        name,
                                        catalog.table(name).isPresent() ? "table" : "view",
                                        readable.fields(),
                                        catalog.table(name))));
        SystemCatalog.relations()
                .forEach((name, fields) -> entries.add(new Entry(
                        name.substring(0, name.indexOf('.')),
                        name.substring(name.indexOf('.') + 1),
                        "system",
                        fields,
                        Optional.empty())));
    }

    /** Of the live tables and views. */
    Stream<String> names() {
        return entries.stream().filter(entry -> entry.schema.equals("public")).map(Entry::name);
    }

    Stream<Object[]> relations() {
        return entries.stream()
                .map(entry -> ClusterTables.row(
                        entry.oid(),
                        entry.schema,
                        entry.name,
                        entry.kind,
                        entry.table.map(_ -> Oids.of(entry.schema, entry.name + "_pkey")),
                        entry.table.map(table -> key(table, ",", column -> Integer.toString(column + 1))),
                        entry.table.map(table -> key(
                                table,
                                ", ",
                                column -> table.columns().get(column).name()))));
    }

    Stream<Object[]> columns() {
        return entries.stream()
                .flatMap(
                        entry -> IntStream.range(0, entry.fields.size()).mapToObj(position -> column(entry, position)));
    }

    private static Object[] column(Entry entry, int position) {
        Field field = entry.fields.get(position);
        Optional<TableDefinition.ColumnDefinition> stored =
                entry.table.map(table -> table.columns().get(position));
        return ClusterTables.row(
                entry.oid(),
                position + 1,
                field.name(),
                field.type().unconstrained().sqlName(),
                Optional.of(field.type().precision()).filter(digits -> digits != Type.UNCONSTRAINED),
                Optional.of(field.type().scale()).filter(digits -> digits != Type.UNCONSTRAINED),
                stored.filter(TableDefinition.ColumnDefinition::notNull).isPresent(),
                stored.map(TableDefinition.ColumnDefinition::defaultValue)
                        .filter(constant -> constant.value() != null)
                        .map(constant -> Expressions.describe(constant, List.of())));
    }

    private static String key(TableDefinition table, String separator, IntFunction<String> column) {
        return table.primaryKey().stream().map(column::apply).collect(Collectors.joining(separator));
    }
}
