package dev.shunt.system;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.GraphReader;
import dev.shunt.value.Type;
import dev.shunt.value.TypeDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The system relations' names and definitions. They are read when a query first needs one. */
public final class SystemCatalog {
    private static final String SEARCHED_SCHEMA = "pg_catalog.";
    private static final Graph GRAPH = new GraphReader()
            .read(List.of(
                    resource("shunt.sql"), types(), resource("pg_catalog.sql"), resource("information_schema.sql")));
    private static final Map<String, List<Field>> FIELDS = fields(GRAPH);
    private static final List<String> NAMES = List.copyOf(FIELDS.keySet());

    private SystemCatalog() {}

    /** Each system relation is given a store of its own, which only a {@link SystemSnapshot} can scan. */
    public static Catalog beside(Catalog catalog) {
        var relations = new LinkedHashMap<>(catalog.relations());
        for (int index = 0; index < NAMES.size(); index++) {
            String name = NAMES.get(index);
            List<Field> fields = FIELDS.get(name);
            var flow = new Flow(
                    new Source.Stored(new StoreId(Integer.MIN_VALUE + index)),
                    Expression.TRUE,
                    Expressions.identity(fields.stream().map(Field::type).toList()),
                    Expression.ONE);
            relations.put(name, new Catalog.Readable(fields, List.of(flow), List.of()));
            if (name.startsWith(SEARCHED_SCHEMA)) {
                relations.putIfAbsent(name.substring(SEARCHED_SCHEMA.length()), relations.get(name));
            }
        }
        return catalog.withRelations(relations);
    }

    /** By their names, which start with the schema. */
    static Map<String, List<Field>> relations() {
        return FIELDS;
    }

    static Optional<String> nameOf(StoreId store) {
        long index = (long) store.number() - Integer.MIN_VALUE;
        return index < NAMES.size() ? Optional.of(NAMES.get((int) index)) : Optional.empty();
    }

    /** Empty for the tables, whose rows are {@link ClusterTables}. */
    static Optional<Relation> definitionOf(String name) {
        return GRAPH.views().stream()
                .filter(view -> view.name().equals(name))
                .map(ViewDefinition::query)
                .findFirst();
    }

    private static Map<String, List<Field>> fields(Graph graph) {
        var fields = new TreeMap<String, List<Field>>();
        graph.tables().forEach(table -> fields.put(table.name(), table.fields()));
        graph.views().forEach(view -> fields.put(view.name(), view.fields()));
        return Collections.unmodifiableMap(fields);
    }

    /** {@code header} is what a type's modifier counts besides its precision. */
    private static SourceFile types() {
        String rows = Stream.of(Type.Kind.values())
                .filter(kind -> kind != Type.Kind.RECORD && kind != Type.Kind.UNKNOWN)
                .map(kind -> "(%d, '%s', '%s', %d, '%s', %d, %d, %d)"
                        .formatted(
                                kind.descriptor().oid(),
                                kind.descriptor().catalogName(),
                                Type.of(kind).sqlName(),
                                kind.descriptor().bytes(),
                                category(kind),
                                kind.isArray() ? kind.element().descriptor().oid() : 0,
                                kind.array()
                                        .map(array -> array.descriptor().oid())
                                        .orElse(0),
                                kind.descriptor().modifier() == TypeDescriptor.Modifier.DECIMALS ? 0 : Integer.BYTES))
                .collect(Collectors.joining(", "));
        return new SourceFile(
                "types.sql",
                "CREATE MATERIALIZED VIEW \"shunt.types\" (oid, name, sql_name, length, category, element, array_type, header) AS VALUES "
                        + rows);
    }

    private static String category(Type.Kind kind) {
        return switch (kind.descriptor().category()) {
            case NUMBER -> "N";
            case STRING -> "S";
            case MOMENT -> "D";
            case ARRAY -> "A";
            case ALONE ->
                Map.of(Type.Kind.BOOLEAN, "B", Type.Kind.TIME, "D", Type.Kind.INTERVAL, "T")
                        .getOrDefault(kind, "U");
        };
    }

    private static SourceFile resource(String name) {
        try (InputStream file = SystemCatalog.class.getResourceAsStream(name)) {
            return new SourceFile(name, new String(file.readAllBytes(), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
