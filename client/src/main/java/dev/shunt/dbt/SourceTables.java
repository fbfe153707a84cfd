package dev.shunt.dbt;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.WrittenDefinition;
import dev.shunt.sql.parse.Comments;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The base tables: all that are live, as dbt never drops a source, and those that sources define in full. Their indexes and grants, the grants on schemas, comments and the live time zone stay too. */
final class SourceTables {
    private static final Pattern HEAD_OF_A_DEFINITION = Pattern.compile("CREATE TABLE \".+\" \\(\n  \\S");

    private final Map<String, String> statements = new TreeMap<>();
    private final Map<String, String> grants = new TreeMap<>();
    private final Set<String> liveNames;
    private final Comments comments;

    SourceTables(List<SourceFile> live, List<ManifestNode> sources) {
        List<WrittenDefinition> written = WrittenDefinition.allIn(live);
        liveNames = written.stream().map(WrittenDefinition::name).collect(Collectors.toSet());
        comments = Comments.in(live);
        written.stream()
                .filter(definition -> !definition.isView() || definition.name().equals(Definition.TimeZone.NAME))
                .forEach(table -> statements.put(table.name(), table.sql()));
        written.stream()
                .filter(definition -> (definition.isIndex() || definition.isGrant())
                        && definition.inputs().stream().allMatch(this::has))
                .forEach(kept -> (kept.isGrant() ? grants : statements).put(kept.name(), kept.sql()));
        sources.stream().filter(this::definesTable).forEach(source -> statements.put(source.name(), define(source)));
    }

    boolean has(String name) {
        return statements.containsKey(name);
    }

    List<SourceFile> files() {
        Stream<SourceFile> tables = statements.entrySet().stream()
                .map(table -> new SourceFile("sources/" + table.getKey() + ".sql", table.getValue() + ";\n"));
        String granted = grants.values().stream().map(sql -> sql + ";\n").collect(Collectors.joining());
        return Stream.concat(
                        tables, granted.isEmpty() ? Stream.empty() : Stream.of(new SourceFile("grants.sql", granted)))
                .toList();
    }

    /** A project cannot write one, so all stay but those on what it drops. {@code relations} are the project's. */
    Optional<SourceFile> comments(Set<String> relations) {
        Predicate<String> stays = name -> has(name) || relations.contains(name) || !liveNames.contains(name);
        String text = comments.names().stream()
                .sorted()
                .flatMap(name -> comments.named(name).stream())
                .filter(comment -> switch (comment.subject()) {
                    case Comments.OfSchema _ -> true;
                    case Comments.OfRelation(String relation) -> stays.test(relation);
                    case Comments.OfColumn(String relation, String _) -> stays.test(relation);
                })
                .map(comment -> comment.sql() + ";\n")
                .collect(Collectors.joining());
        return text.isEmpty() ? Optional.empty() : Optional.of(new SourceFile("comments.sql", text));
    }

    /** Types alone may be no more than documentation, so they define only a table that is not there yet. */
    private boolean definesTable(ManifestNode source) {
        JsonNode columns = source.json().path("columns");
        return !primaryKey(source).isEmpty()
                || source.meta("primary_key").isArray()
                || (!has(source.name())
                        && !columns.isEmpty()
                        && columns.valueStream().allMatch(column -> column.hasNonNull("data_type")));
    }

    /** Whether the table is written as {@link #define} writes one, or has most of the source's columns. */
    static boolean mayDescribe(ManifestNode source, WrittenDefinition table) {
        Set<String> has = DefinitionParser.parse(table.sql()).stream()
                .flatMap(parsed -> ((Definition.Table) parsed).columns().stream())
                .map(column -> column.name().text().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        JsonNode columns = source.json().path("columns");
        long shared = columns.valueStream()
                .filter(column -> has.contains(column.path("name").asText().toLowerCase(Locale.ROOT)))
                .count();
        return HEAD_OF_A_DEFINITION.matcher(table.sql()).lookingAt() || 2 * shared >= columns.size();
    }

    private static String define(ManifestNode source) {
        var lines = new ArrayList<String>();
        for (JsonNode column : source.json().path("columns")) {
            if (!column.hasNonNull("data_type")) {
                throw new IllegalArgumentException(
                        "%s has a primary key, so it defines its table, but its column %s has no data_type."
                                .formatted(source.label(), column.path("name").asText()));
            }
            lines.add(nameOf(column) + " " + column.get("data_type").asText()
                    + (has(column, "not_null") ? " NOT NULL" : ""));
        }
        if (!primaryKey(source).isEmpty()) {
            lines.add("PRIMARY KEY (" + String.join(", ", primaryKey(source)) + ")");
        }
        return "CREATE TABLE " + source.sqlName() + " (\n  " + String.join(",\n  ", lines) + "\n)";
    }

    private static List<String> primaryKey(ManifestNode source) {
        JsonNode named = source.meta("primary_key");
        JsonNode columns = source.json().path("columns");
        Stream<JsonNode> key = named.isMissingNode()
                ? columns.valueStream().filter(column -> has(column, "primary_key"))
                : (named.isArray() ? named.valueStream() : Stream.of(named)).map(name -> column(source, name.asText()));
        return key.map(SourceTables::nameOf).toList();
    }

    private static JsonNode column(ManifestNode source, String name) {
        JsonNode column = source.json().path("columns").path(name);
        if (column.isMissingNode()) {
            throw new IllegalArgumentException(
                    source.label() + " has " + name + " in its primary_key, but not among its columns.");
        }
        return column;
    }

    private static String nameOf(JsonNode column) {
        String name = column.path("name").asText();
        return column.path("quote").asBoolean() ? ManifestNode.quoted(name) : name;
    }

    private static boolean has(JsonNode column, String constraint) {
        return column.path("constraints")
                .valueStream()
                .anyMatch(each -> each.path("type").asText().equals(constraint));
    }
}
