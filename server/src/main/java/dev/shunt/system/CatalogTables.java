package dev.shunt.system;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Privilege;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Expression;
import dev.shunt.sql.parse.Comments;
import dev.shunt.system.dialect.Oids;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Quoting;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows of {@code shunt.relations}, {@code shunt.indexes} and {@code shunt.columns}: one version's names, and the system's own. */
final class CatalogTables {
    /** {@code liveName} is its name in the live graph, if it is part of that. */
    record Entry(
            String schema,
            String name,
            String kind,
            List<Field> allFields,
            Optional<TableDefinition> table,
            Optional<String> liveName) {
        /** Without a row id. */
        List<Field> fields() {
            return TableDefinition.isRowId(allFields.getLast().name())
                    ? allFields.subList(0, allFields.size() - 1)
                    : allFields;
        }

        Optional<TableDefinition> keyed() {
            return table.filter(definition -> !definition.hasRowId());
        }

        long oid() {
            return Oids.of(schema, name);
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    private final Catalog catalog;

    /** A held version's tables cannot be written, so they are listed as views. */
    CatalogTables(Catalog catalog) {
        this.catalog = catalog;
        catalog.relations().keySet().stream()
                .filter(name -> !catalog.isIndex(name))
                .map(this::entry)
                .forEach(entries::add);
        SystemCatalog.relations()
                .forEach((name, fields) -> entries.add(entry(name, "system", fields, Optional.empty(), false)));
    }

    private Entry entry(String name) {
        return entry(
                name,
                catalog.table(name).isPresent() ? "table" : "view",
                catalog.relations().get(name).fields(),
                catalog.table(name),
                !name.startsWith(Catalog.held("")));
    }

    /** A name holds its schema before a dot, unless that is public. */
    private static Entry entry(
            String name, String kind, List<Field> fields, Optional<TableDefinition> table, boolean live) {
        int dot = name.indexOf('.');
        return new Entry(
                dot < 0 ? "public" : name.substring(0, dot),
                name.substring(dot + 1),
                kind,
                fields,
                table,
                Optional.of(name).filter(_ -> live));
    }

    /** Of the live tables and views. */
    Stream<String> names() {
        return entries.stream().flatMap(entry -> entry.liveName.stream());
    }

    Stream<Object[]> relations(Viewer viewer) {
        return entries.stream()
                .map(entry -> ClusterTables.row(
                        entry.oid(),
                        entry.schema,
                        entry.name,
                        entry.kind,
                        entry.keyed().map(_ -> Oids.of(entry.schema, entry.name + "_pkey")),
                        entry.keyed().map(table -> key(table, ",", column -> Integer.toString(column + 1))),
                        entry.keyed()
                                .map(table -> key(
                                        table,
                                        ", ",
                                        column -> Quoting.name(
                                                table.columns().get(column).name()))),
                        entry.liveName,
                        Oids.ofSchema(entry.schema),
                        privilegesOn(entry, viewer)));
    }

    private static ArrayValue privilegesOn(Entry entry, Viewer viewer) {
        String name = entry.schema.equals("public") ? entry.name : entry.schema + "." + entry.name;
        return new ArrayValue(Stream.of(Privilege.values())
                .filter(privilege -> privilege == Privilege.SELECT || entry.table.isPresent())
                .filter(privilege -> entry.kind.equals("system")
                        ? viewer.readsAll() || !ClusterTables.FOR_READERS_OF_ALL.contains(name)
                        : viewer.privileges().test(privilege, name))
                .<Object>map(Privilege::name)
                .toList());
    }

    Stream<Object[]> indexes() {
        return Stream.concat(
                entries.stream().filter(entry -> entry.keyed().isPresent()).map(IndexListing::ofPrimaryKey),
                catalog.relations().entrySet().stream()
                        .filter(named -> !named.getKey().startsWith(Catalog.held("")))
                        .flatMap(named -> named.getValue().index().stream()
                                .map(index -> IndexListing.of(entry(named.getKey()), index, entry(index.relation())))));
    }

    /** Each privilege of these grantees on each live table and view, once. */
    Stream<Object[]> grants(Predicate<String> grantees) {
        return names().flatMap(name -> Stream.of(Privilege.values())
                .flatMap(privilege -> catalog.grants().byName().values().stream()
                        .filter(grant ->
                                grant.covers(name) && grant.privileges().contains(privilege))
                        .flatMap(grant -> grant.grantees().stream())
                        .filter(grantees)
                        .distinct()
                        .map(grantee -> ClusterTables.row(name, grantee, privilege.name()))));
    }

    /** Those on the live tables, views and indexes that are listed, on their columns and on their schemas. */
    Stream<Object[]> comments(Comments comments) {
        List<Entry> live = catalog.relations().keySet().stream()
                .map(this::entry)
                .filter(entry -> entry.liveName.isPresent())
                .toList();
        var rows = new ArrayList<Object[]>();
        for (Entry entry : live) {
            String name = entry.liveName.orElseThrow();
            for (int ordinal = 0;
                    ordinal <= (catalog.isIndex(name) ? 0 : entry.fields().size());
                    ordinal++) {
                Comments.Subject subject = ordinal == 0
                        ? new Comments.OfRelation(name)
                        : new Comments.OfColumn(
                                name, entry.fields().get(ordinal - 1).name());
                rows.add(ClusterTables.row(entry.oid(), Oids.RELATIONS, ordinal, comments.on(subject)));
            }
        }
        Stream.concat(Stream.of("public"), live.stream().map(Entry::schema))
                .distinct()
                .forEach(schema -> rows.add(ClusterTables.row(
                        Oids.ofSchema(schema),
                        Oids.SCHEMAS,
                        0,
                        comments.on(new Comments.OfSchema(schema))
                                .or(() ->
                                        Optional.of("standard public schema").filter(_ -> schema.equals("public"))))));
        return rows.stream().filter(row -> row[row.length - 1] != null);
    }

    Stream<Object[]> columns() {
        return entries.stream()
                .flatMap(entry ->
                        IntStream.range(0, entry.fields().size()).mapToObj(position -> column(entry, position)));
    }

    private static Object[] column(Entry entry, int position) {
        Field field = entry.fields().get(position);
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
                        .map(CatalogTables::written));
    }

    /** As PostgreSQL prints a default, which tools take apart. */
    private static String written(Expression.Constant constant) {
        if (constant.value() instanceof Boolean truth) {
            return truth.toString();
        }
        String text = ValueText.format(constant.value());
        Type type = constant.type().unconstrained();
        return type.kind().number() && text.matches("[0-9.]+")
                ? text
                : "'" + text.replace("'", "''") + "'::" + (type.kind() == Type.Kind.CHAR ? "bpchar" : type.sqlName());
    }

    private static String key(TableDefinition table, String separator, IntFunction<String> column) {
        return table.primaryKey().stream().map(column::apply).collect(Collectors.joining(separator));
    }
}
