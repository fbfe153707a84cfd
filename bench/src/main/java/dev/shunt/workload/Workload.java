package dev.shunt.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.algebra.SourceFile;
import dev.shunt.client.GraphFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A graph, its tables' data at one size, a series of changes to it, and what its users read. */
public record Workload(List<SourceFile> graph, List<TableData> tables, List<Change> changes, Reads reads) {
    /** {@code graph} is the whole graph after the change. {@code mayCatchUp} lets the affected views go stale meanwhile. */
    public record Change(String name, String title, boolean mayCatchUp, List<SourceFile> graph) {}

    private static final ObjectMapper JSON = new ObjectMapper();

    public static Workload read(Path folder, long rows, long seed) throws IOException {
        return read(folder, rows, seed, Set.of());
    }

    /** Leaves out the changes with these numbers, counted from 1. A later change that builds on one then makes no sense. */
    public static Workload read(Path folder, long rows, long seed, Set<Integer> skipped) throws IOException {
        JsonNode recipes = JSON.readTree(folder.resolve("data.json").toFile()).get("tables");
        List<TableData> tables = recipes.properties().stream()
                .map(table -> TableData.of(table.getKey(), recipes, rows, seed))
                .toList();
        var files = new TreeMap<String, SourceFile>();
        overlay(files, folder.resolve("graph"));
        List<SourceFile> first = List.copyOf(files.values());
        var changes = new ArrayList<Change>();
        try (var folders = Files.list(folder.resolve("changes"))) {
            int number = 0;
            for (Path change :
                    folders.filter(path -> !GraphFolder.isHidden(path)).sorted().toList()) {
                if (skipped.contains(++number)) {
                    continue;
                }
                JsonNode about = JSON.readTree(change.resolve("change.json").toFile());
                about.path("drop").forEach(view -> files.remove(view.asText() + ".sql"));
                overlay(files, change);
                changes.add(new Change(
                        change.getFileName().toString(),
                        about.get("title").asText(),
                        about.path("may_catch_up").asBoolean(),
                        List.copyOf(files.values())));
            }
        }
        Path readsFile = folder.resolve("reads.json");
        JsonNode reads = Files.exists(readsFile) ? JSON.readTree(readsFile.toFile()) : JSON.createObjectNode();
        return new Workload(first, tables, changes, Reads.of(reads, TableData.rowsOfTable(recipes, rows)));
    }

    /** Takes so many changes as made already: their edits are in the first graph. */
    public Workload startingAfter(int count) {
        int made = Math.min(count, changes.size());
        return new Workload(firstChanges(made).lastGraph(), tables, changes.subList(made, changes.size()), reads);
    }

    public Workload firstChanges(int count) {
        return new Workload(graph, tables, changes.stream().limit(count).toList(), reads);
    }

    /** How many are loaded at the start. */
    public long rows() {
        return tables.stream().mapToLong(TableData::rows).sum();
    }

    /** The graph after all the changes. */
    public List<SourceFile> lastGraph() {
        return changes.isEmpty() ? graph : changes.getLast().graph();
    }

    /** The graph without its views, to load rows into. */
    public List<SourceFile> baseTables() {
        return graph.stream()
                .filter(file -> tables.stream().anyMatch(table -> file.path().equals(table.name() + ".sql")))
                .toList();
    }

    /** Each file is named after the one object that it defines. */
    private static void overlay(Map<String, SourceFile> files, Path folder) throws IOException {
        for (SourceFile file : GraphFolder.readAny(folder)) {
            String name = Path.of(file.path()).getFileName().toString();
            files.put(name, new SourceFile(name, file.text()));
        }
    }
}
