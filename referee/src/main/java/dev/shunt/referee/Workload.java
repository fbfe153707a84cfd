package dev.shunt.referee;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParser;
import com.google.gson.annotations.SerializedName;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** A workload folder, read at one size and seed. {@code versions[i + 1]} is the graph after change i. */
record Workload(List<Table> tables, List<Graph> versions, List<Change> changes) {
    record Change(String name, Limits limits) {}

    record Limits(
            @SerializedName("class") String costliestClass, int maxWorked, List<String> drop, boolean mayCatchUp) {}

    private static final int ROWS_PER_COPY = 50_000;

    static Workload read(Path folder, long size, long seed) throws IOException {
        var specs = JsonParser.parseString(Files.readString(folder.resolve("data.json")))
                .getAsJsonObject()
                .getAsJsonObject("tables");
        var tables = specs.keySet().stream()
                .map(name -> Table.of(name, specs, size, seed))
                .toList();
        var gson = new GsonBuilder()
                .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
                .create();
        var versions = new ArrayList<>(List.of(Graph.empty().overlay(folder.resolve("graph"), List.of())));
        var changes = new ArrayList<Change>();
        try (var folders = Files.list(folder.resolve("changes"))) {
            for (Path change : folders.filter(f -> !f.getFileName().toString().startsWith("."))
                    .sorted()
                    .toList()) {
                var limits = gson.fromJson(Files.readString(change.resolve("change.json")), Limits.class);
                versions.add(versions.getLast().overlay(change, limits.drop == null ? List.of() : limits.drop));
                changes.add(new Change(change.getFileName().toString(), limits));
            }
        }
        return new Workload(tables, versions, changes);
    }

    Workload firstChanges(int count) {
        int kept = Math.min(count, changes.size());
        return new Workload(tables, versions.subList(0, kept + 1), changes.subList(0, kept));
    }

    /** Copies in slice {@code part} of {@code parts} of every table's first rows. */
    void load(Connection database, int part, int parts) throws SQLException, IOException {
        var copy = database.unwrap(PGConnection.class).getCopyAPI();
        for (Table table : tables) {
            for (long first = 1L + (long) part * ROWS_PER_COPY;
                    first <= table.rows();
                    first += (long) parts * ROWS_PER_COPY) {
                var text = new StringBuilder();
                for (long key = first; key < first + ROWS_PER_COPY && key <= table.rows(); key++) {
                    for (String value : table.row(key, 0))
                        text.append(value == null ? "\\N" : value).append('\t');
                    text.setCharAt(text.length() - 1, '\n');
                }
                String columns =
                        table.columns().stream().map(Table.Column::name).collect(Collectors.joining(", "));
                copy.copyIn(
                        "COPY " + table.name() + " (" + columns + ") FROM STDIN", new StringReader(text.toString()));
            }
        }
    }
}
