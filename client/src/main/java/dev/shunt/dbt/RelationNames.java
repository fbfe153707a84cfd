package dev.shunt.dbt;

import dev.shunt.sql.WrittenDefinition;
import dev.shunt.sql.text.GraphText;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

    /**
     * Refuses a new table beside one that differs only in its schema, that may have been the project's, and that no source names any more.
     *
     * @param sources and {@code models} have their final names
     */
    void requireNoneLeavesItsTable(List<ManifestNode> sources, List<ManifestNode> models, DbtProject.Base base)
            throws IOException {
        Set<String> named = sources.stream().map(ManifestNode::name).collect(Collectors.toSet());
        List<String> unnamed = live.keySet().stream()
                .filter(table -> isLiveTable(table) && !named.contains(table))
                .sorted()
                .toList();
        for (ManifestNode source : sources) {
            for (String table : unnamed) {
                if (!live.containsKey(source.name())
                        && withoutSchema(table).equals(withoutSchema(source.name()))
                        && mayHaveBeenASource(table, source, models, base)) {
                    throw new IllegalArgumentException(
                            ("The live table %s may hold the rows of %s, which would now be a new, empty table %s. Give the source its earlier schema"
                                            + " and keep_schema again, or first apply a CREATE TABLE %3$s: with /* renamed from %1$s */ to keep the rows,"
                                            + " or without if the two are unrelated.")
                                    .formatted(table, source.label(), source.name()));
                }
            }
        }
    }

    /**
     * A table counts if one of the project's views reads it, or if its sources are known to have named it. Where that is not known,
     * all in the base count, but for one that another team reads, and that the source does not describe.
     */
    private boolean mayHaveBeenASource(
            String table, ManifestNode source, List<ManifestNode> models, DbtProject.Base base) throws IOException {
        Set<String> inBase = new GraphText(base.files()).names();
        Set<String> readers = live.values().stream()
                .filter(view ->
                        !view.isGrant() && !view.isIndex() && view.inputs().contains(table))
                .map(WrittenDefinition::name)
                .collect(Collectors.toSet());
        if (Stream.concat(inBase.stream(), models.stream().map(ManifestNode::name))
                .anyMatch(readers::contains)) {
            return true;
        }
        return base.sourceTables()
                .map(named -> named.contains(table))
                .orElseGet(() -> inBase.contains(table)
                        && (readers.isEmpty() || SourceTables.mayDescribe(source, live.get(table))));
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
