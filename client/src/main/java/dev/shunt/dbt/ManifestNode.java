package dev.shunt.dbt;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A model, seed, source or anything else in a manifest. Its JSON differs between dbt's versions, so only what is needed is read. */
record ManifestNode(String id, JsonNode json, boolean keepsSchema) {
    ManifestNode withSchema() {
        return new ManifestNode(id, json, true);
    }

    String type() {
        return text("resource_type");
    }

    String path() {
        return json.path("original_file_path").asText(text("name") + ".sql");
    }

    /** Such as "model orders (models/orders.sql)". */
    String label() {
        String source = json.hasNonNull("source_name") ? text("source_name") + "." : "";
        return type() + " " + source + text("name") + " (" + path() + ")";
    }

    boolean isEnabled() {
        return config("enabled").asBoolean(true);
    }

    /** An ephemeral model is none: dbt has put its SQL into those that use it. */
    boolean isRelation() {
        return switch (type()) {
            case "model" -> !config("materialized").asText().equals("ephemeral");
            case "seed", "source" -> true;
            default -> false;
        };
    }

    boolean isEphemeral() {
        return type().equals("model") && !isRelation();
    }

    List<String> inputs() {
        return json.path("depends_on")
                .path("nodes")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }

    /** How compiled SQL names it, such as {@code "analytics"."marts"."orders"}. */
    String qualifiedName() {
        return json.hasNonNull("relation_name")
                ? text("relation_name")
                : Stream.of(text("database"), text("schema"), identifier())
                        .filter(part -> !part.isEmpty())
                        .map(ManifestNode::quoted)
                        .collect(Collectors.joining("."));
    }

    /** Its name in Shunt. */
    String name() {
        return String.join(".", nameParts());
    }

    /** The same, as SQL. */
    String sqlName() {
        return nameParts().stream().map(ManifestNode::quoted).collect(Collectors.joining("."));
    }

    /** Without quotes, PostgreSQL folds them. */
    private List<String> nameParts() {
        String name =
                qualifiedName().endsWith("\"") ? identifier() : identifier().toLowerCase(Locale.ROOT);
        String schema = qualifiedName().contains(quoted(text("schema")))
                ? text("schema")
                : text("schema").toLowerCase(Locale.ROOT);
        return keepsSchema && !schema.isEmpty() && !schema.equals("public") ? List.of(schema, name) : List.of(name);
    }

    JsonNode config(String key) {
        return json.path("config").path(key);
    }

    /** Newer versions of dbt keep {@code meta} under {@code config}. */
    JsonNode meta(String key) {
        return config("meta").has(key)
                ? config("meta").path(key)
                : json.path("meta").path(key);
    }

    String text(String field) {
        return json.hasNonNull(field) ? json.get(field).asText() : "";
    }

    static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    private String identifier() {
        return Stream.of("alias", "identifier", "name")
                .map(this::text)
                .filter(name -> !name.isEmpty())
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(id + " has no name in the manifest."));
    }
}
