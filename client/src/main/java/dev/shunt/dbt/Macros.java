package dev.shunt.dbt;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The macros of a manifest, but for dbt's own, none of which filters a model's rows. */
record Macros(JsonNode byId) {
    private static final Set<String> BUILT_IN = Set.of("dbt", "dbt_postgres");

    record Macro(String name, List<Template> body) {}

    /** Directly or through others. */
    List<Macro> calledBy(ManifestNode model) {
        var reached = new HashSet<String>();
        var open = new ArrayDeque<>(List.of(model.json()));
        while (!open.isEmpty()) {
            open.remove()
                    .path("depends_on")
                    .path("macros")
                    .valueStream()
                    .map(JsonNode::asText)
                    .filter(reached::add)
                    .forEach(id -> open.add(byId.path(id)));
        }
        return reached.stream()
                .sorted()
                .map(byId::path)
                .filter(macro -> !BUILT_IN.contains(macro.path("package_name").asText()))
                .flatMap(Macros::read)
                .toList();
    }

    private static Stream<Macro> read(JsonNode macro) {
        return Template.parse(macro.path("macro_sql").asText()).stream()
                .flatMap(piece -> piece instanceof Template.Block block ? block.arms().stream() : Stream.empty())
                .map(definition -> new Macro(macro.path("name").asText(), definition.body()));
    }
}
