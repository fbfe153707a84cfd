package dev.shunt.dbt;

import dev.shunt.sql.WrittenDefinition;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which of a project's relations keep their schema: those that ask to, are live under it, or need it to differ from
 * another. A live table never moves to make room, and a source never leaves its table for a new one.
 */
final class RelationNames {
    private final Map<String, List<ManifestNode>> byBareName;
    private final Map<String, WrittenDefinition> live = new HashMap<>();

    RelationNames(Collection<ManifestNode> nodes, List<WrittenDefinition> liveDefinitions) {
        byBareName = nodes.stream().filter(ManifestNode::isRelation).collect(Collectors.groupingBy(ManifestNode::name));
        liveDefinitions.forEach(definition -> live.put(definition.name(), definition));
    }

    ManifestNode named(ManifestNode node) {
        if (!node.isRelation()) {
            return node;
        }
        if (isBoundToItsSchema(node)) {
            return node.withSchema();
        }
        List<ManifestNode> others = byBareName.get(node.name()).stream()
                .filter(other -> !other.qualifiedName().equals(node.qualifiedName()))
                .toList();
        return others.isEmpty() || holdsBareName(node, others) ? node : node.withSchema();
    }

    private boolean isBoundToItsSchema(ManifestNode node) {
        return node.meta("keep_schema").asBoolean()
                || live.containsKey(node.withSchema().name());
    }

    private boolean holdsBareName(ManifestNode node, List<ManifestNode> others) {
        List<ManifestNode> sources =
                others.stream().filter(RelationNames::isSource).toList();
        // A source in the schema public has no other name.
        if (!isSource(node)
                || !isLiveTable(node.name())
                || sources.stream().anyMatch(other -> other.withSchema().name().equals(node.name()))) {
            return false;
        }
        for (ManifestNode rival : sources) {
            if (!isBoundToItsSchema(rival)) {
                throw new IllegalArgumentException(
                        "Both %s and %s could be the live table %s. Give the one that is not \"meta: {keep_schema: true}\"."
                                .formatted(node.label(), rival.label(), node.name()));
            }
        }
        return true;
    }

    /** Refuses a new table beside one that differs only in its schema, that views read, and that no source names any more. All have their final names. */
    void requireNoneLeavesItsTable(List<ManifestNode> sources) {
        Set<String> named = sources.stream().map(ManifestNode::name).collect(Collectors.toSet());
        List<String> left = live.values().stream()
                .flatMap(view -> view.inputs().stream())
                .filter(table -> isLiveTable(table) && !named.contains(table))
                .distinct()
                .toList();
        for (ManifestNode source : sources) {
            for (String table : left) {
                if (!live.containsKey(source.name()) && withoutSchema(table).equals(withoutSchema(source.name()))) {
                    throw new IllegalArgumentException(
                            ("Views read the live table %s, and %s would now be a new, empty table %s. Give the source its earlier schema"
                                            + " and keep_schema again, or first apply a CREATE TABLE %3$s, with /* renamed from %1$s */ to keep the rows.")
                                    .formatted(table, source.label(), source.name()));
                }
            }
        }
    }

    private boolean isLiveTable(String name) {
        return live.containsKey(name) && !live.get(name).isView();
    }

    private static boolean isSource(ManifestNode node) {
        return node.type().equals("source");
    }

    private static String withoutSchema(String name) {
        return name.substring(name.indexOf('.') + 1);
    }
}
