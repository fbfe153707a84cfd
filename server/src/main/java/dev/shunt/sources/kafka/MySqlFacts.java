package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.sources.sink.TableFacts;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The {@link TableFacts} in MySQL's DDL. With each statement, Debezium sends the {@code columns} that the table then has. */
final class MySqlFacts {
    private static final Pattern TEXT = Pattern.compile("CHAR|TEXT|ENUM");

    private MySqlFacts() {}

    static TableFacts atSnapshot(MySqlDdl creation, JsonNode columns) {
        return of(columns, creation.generatedColumns());
    }

    /** @param earlier empty if they were not kept. Any column may then be generated */
    static TableFacts after(Optional<TableFacts> earlier, MySqlDdl ddl, JsonNode columns) {
        var generated = new TreeSet<>(earlier.map(MySqlFacts::generatedIn)
                .orElseGet(() -> columns.valueStream().map(MySqlFacts::nameOf).collect(Collectors.toSet())));
        generated.addAll(ddl.newNamesOf(generated));
        return columns.isEmpty() && earlier.isPresent() ? earlier.get() : of(columns, generated);
    }

    static Set<String> generatedIn(TableFacts facts) {
        return facts.traits().keySet().stream()
                .filter(column -> facts.traits().get(column).contains(TableFacts.Trait.GENERATED))
                .collect(Collectors.toSet());
    }

    private static TableFacts of(JsonNode columns, Set<String> generated) {
        var traits = new TreeMap<String, Set<TableFacts.Trait>>();
        generated.forEach(column -> traits.put(column, EnumSet.of(TableFacts.Trait.GENERATED)));
        for (JsonNode column : columns) {
            if (TEXT.matcher(column.path("typeName").asText()).find()) {
                traits.computeIfAbsent(nameOf(column), _ -> EnumSet.noneOf(TableFacts.Trait.class))
                        .add(TableFacts.Trait.TEXT);
            }
        }
        return new TableFacts(List.of(), traits);
    }

    private static String nameOf(JsonNode column) {
        return column.path("name").asText().toLowerCase(Locale.ROOT);
    }
}
