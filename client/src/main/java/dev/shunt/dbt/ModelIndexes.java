package dev.shunt.dbt;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.algebra.SourceFile;
import java.util.Locale;
import java.util.stream.Collectors;

/** Turns the {@code indexes} in the config of a model or a seed into statements. */
final class ModelIndexes {
    private ModelIndexes() {}

    /** The file of its view, followed by its indexes. As in dbt, each column is SQL, such as {@code created_at desc}. */
    static SourceFile after(SourceFile view, ManifestNode node) {
        JsonNode indexes = node.config("indexes");
        if (!indexes.isArray() && !indexes.isMissingNode() && !indexes.isNull()) {
            throw malformed(node);
        }
        var text = new StringBuilder(view.text());
        for (JsonNode index : indexes) {
            JsonNode columns = index.path("columns");
            if (!columns.isArray()
                    || columns.isEmpty()
                    || !columns.valueStream().allMatch(JsonNode::isTextual)) {
                throw malformed(node);
            }
            text.append("CREATE %sINDEX ON %s%s (%s);\n"
                    .formatted(
                            index.path("unique").asBoolean() ? "UNIQUE " : "",
                            node.sqlName(),
                            index.hasNonNull("type")
                                    ? " USING "
                                            + ManifestNode.quoted(
                                                    index.get("type").asText().toLowerCase(Locale.ROOT))
                                    : "",
                            columns.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "))));
        }
        return new SourceFile(view.path(), text.toString());
    }

    private static IllegalArgumentException malformed(ManifestNode node) {
        return new IllegalArgumentException(
                "The indexes of " + node.label() + " must be a list such as [{'columns': ['a', 'b desc']}].");
    }
}
