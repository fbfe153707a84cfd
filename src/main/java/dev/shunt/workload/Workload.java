package dev.shunt.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.algebra.SourceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A graph, its tables' data at one size, and a series of changes to it. */
public record Workload(List<SourceFile> graph, List<TableData> tables, List<Change> changes) {
    /** {@code graph} is the whole graph after the change. */
    public record Change(String name, String title, List<SourceFile> graph) {}

    private static final ObjectMapper JSON = new ObjectMapper();

    public static Workload read(Path folder, long rows, long seed) throws IOException {
        JsonNode recipes = JSON.readTree(folder.resolve("data.json").toFile()).get("tables");
        List<TableData> tables = recipes.properties().stream()
                .map(table -> TableData.of(table.getKey(), recipes, rows, seed))
                .toList();
        var files = new TreeMap<String, SourceFile>();
        overlay(files, folder.resolve("graph"));
        List<SourceFile> first = List.copyOf(files.values());
        var changes = new ArrayList<Change>();
        try (var folders = Files.list(folder.resolve("changes"))) {
            for (Path change : folders.sorted().toList()) {
                JsonNode about = JSON.readTree(change.resolve("change.json").toFile());
                about.path("drop").forEach(view -> files.remove(view.asText() + ".sql"));
                overlay(files, change);
                changes.add(new Change(
                        change.getFileName().toString(), about.get("title").asText(), List.copyOf(files.values())));
            }
        }
        return new Workload(first, tables, changes);
    }

    /** The graph without its views, to load rows into. */
    public List<SourceFile> baseTables() {
        return graph.stream()
                .filter(file -> tables.stream().anyMatch(table -> file.path().equals(table.name() + ".sql")))
                .toList();
    }

    /** Each file is named after the one object that it defines. */
    private static void overlay(Map<String, SourceFile> files, Path folder) throws IOException {
        try (var paths = Files.walk(folder)) {
            for (Path path :
                    paths.filter(file -> file.toString().endsWith(".sql")).toList()) {
                String name = path.getFileName().toString();
                files.put(name, new SourceFile(name, Files.readString(path)));
            }
        }
    }
}
