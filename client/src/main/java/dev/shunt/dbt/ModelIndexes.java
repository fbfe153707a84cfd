package dev.shunt.dbt;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.GraphReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Turns the {@code indexes} in the configs of models and seeds into statements. A project is written for PostgreSQL, and no index changes
 * a result. So one that cannot be built is left out, with a warning.
 */
final class ModelIndexes {
    /** Those whose every read an ordered index serves too. */
    private static final Set<String> TYPES = Set.of("btree", "hash");

    /** @param title names it in a warning */
    private record Entry(SourceFile view, String statement, boolean unique, String title) {}

    private final Consumer<String> warnings;
    private final List<Entry> entries = new ArrayList<>();

    ModelIndexes(Consumer<String> warnings) {
        this.warnings = warnings;
    }

    /** As in dbt, each column is SQL, such as {@code created_at desc}. */
    void collect(ManifestNode node, SourceFile view) {
        JsonNode indexes = node.config("indexes");
        if (indexes.isMissingNode() || indexes.isNull()) {
            return;
        }
        for (JsonNode index : indexes.isArray() ? indexes : List.of(indexes)) {
            JsonNode columns = index.path("columns");
            if (!columns.isArray() || !columns.valueStream().allMatch(JsonNode::isTextual)) {
                warnings.accept("The index %s of %s is not built: it needs a list such as 'columns': ['a', 'b desc']."
                        .formatted(index, node.label()));
                continue;
            }
            String key = columns.valueStream().map(JsonNode::asText).collect(Collectors.joining(", ", "(", ")"));
            String title = "The index on " + key + " of " + node.label();
            String type = index.path("type").asText("btree").toLowerCase(Locale.ROOT);
            if (TYPES.contains(type)) {
                String statement = "CREATE INDEX ON %s %s;\n".formatted(node.sqlName(), key);
                entries.add(new Entry(view, statement, index.path("unique").asBoolean(), title));
            } else {
                warnings.accept(title + " is not built: the type " + type + " is not supported.");
            }
        }
    }

    /** The files of the whole graph, in which each view is followed by its indexes. */
    List<SourceFile> addedTo(List<SourceFile> files) {
        if (entries.isEmpty()) {
            return files;
        }
        Map<String, String> errors = errorsByStatement(files);
        Map<SourceFile, Set<String>> byView = new HashMap<>();
        for (Entry entry : entries) {
            if (errors.containsKey(entry.statement)) {
                warnings.accept(entry.title + " is not built: " + errors.get(entry.statement) + ".");
                continue;
            }
            if (entry.unique) {
                warnings.accept(entry.title + " is built, but unique is not enforced.");
            }
            byView.computeIfAbsent(entry.view, _ -> new LinkedHashSet<>()).add(entry.statement);
        }
        return files.stream()
                .map(file ->
                        new SourceFile(file.path(), file.text() + String.join("", byView.getOrDefault(file, Set.of()))))
                .toList();
    }

    private Map<String, String> errorsByStatement(List<SourceFile> files) {
        var trial = new ArrayList<>(files);
        entries.stream()
                .map(Entry::statement)
                .distinct()
                .forEach(statement -> trial.add(new SourceFile("index %09d".formatted(trial.size()), statement)));
        var errors = new HashMap<String, String>();
        new GraphReader()
                .mistakesIn(trial)
                .forEach(mistake -> errors.putIfAbsent(
                        mistake.file().text(), mistake.error().getMessage()));
        return errors;
    }
}
