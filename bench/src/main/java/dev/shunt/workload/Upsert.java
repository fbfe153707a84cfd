package dev.shunt.workload;

import java.util.List;
import java.util.stream.Collectors;

/** What goes before and after the rows of a statement that overwrites by key. The key is the first column. */
record Upsert(String before, String after) {
    static Upsert into(String table, List<String> columns) {
        String action = columns.size() == 1
                ? "NOTHING"
                : columns.stream()
                        .skip(1)
                        .map(column -> column + " = EXCLUDED." + column)
                        .collect(Collectors.joining(", ", "UPDATE SET ", ""));
        return new Upsert(
                "INSERT INTO " + table + " VALUES ", " ON CONFLICT (" + columns.getFirst() + ") DO " + action + ";");
    }
}
