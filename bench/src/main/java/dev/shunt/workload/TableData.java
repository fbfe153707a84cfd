package dev.shunt.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;

/** A base table's rows, each a function of the seed, its key and its version. The key is the first column. */
public final class TableData {
    private final String name;
    private final long rows;
    private final long seed;
    private final JsonNode recipe;
    private final List<ColumnRecipe> columns;
    private final List<ColumnTotals.Measure> measures = new ArrayList<>();

    private TableData(String name, long seed, JsonNode recipe, ToLongFunction<String> rowsOfTable) {
        this.name = name;
        this.seed = new SplittableRandom(seed + name.hashCode()).nextLong();
        this.recipe = recipe;
        rows = rowsOfTable.applyAsLong(name);
        columns = recipe.get("columns").properties().stream()
                .skip(1)
                .map(column -> ColumnRecipe.of(column.getValue(), isUpdated(column.getKey()), rowsOfTable))
                .toList();
        List<String> names = columnNames();
        measures.add(new ColumnTotals.Measure("count(*)", true));
        measures.add(new ColumnTotals.Measure("sum(" + names.getFirst() + ")", true));
        for (int i = 0; i < columns.size(); i++) {
            measures.add(new ColumnTotals.Measure(
                    columns.get(i).total(names.get(i + 1)), !columns.get(i).updated()));
        }
    }

    static TableData of(String name, JsonNode recipes, long size, long seed) {
        return new TableData(name, seed, recipes.get(name), rowsOfTable(recipes, size));
    }

    static ToLongFunction<String> rowsOfTable(JsonNode recipes, long size) {
        return table -> {
            JsonNode recipe = recipes.get(table);
            return recipe.path("fixed").asLong(Math.max(recipe.path("min").asLong(1), (long)
                    (size * recipe.path("share").asDouble())));
        };
    }

    public String name() {
        return name;
    }

    /** How many are loaded at the start, with keys from 1. */
    public long rows() {
        return rows;
    }

    List<String> columnNames() {
        return recipe.get("columns").propertyStream().map(Map.Entry::getKey).toList();
    }

    /** The number of rows, and then a total for each column. */
    public List<ColumnTotals.Measure> measures() {
        return Collections.unmodifiableList(measures);
    }

    public double trafficWeight(String verb) {
        return recipe.path("traffic").path(verb).asDouble();
    }

    /** Appends the row as first written, in the text format of COPY, and adds it to the totals. */
    public void appendLine(StringBuilder lines, long key, ColumnTotals totals) {
        lines.append(key);
        totals.add(0, 1);
        totals.add(1, key);
        var lasting = new SplittableRandom(seed + key);
        var changing = new SplittableRandom(lasting.nextLong());
        for (int i = 0; i < columns.size(); i++) {
            ColumnRecipe column = columns.get(i);
            long code = column.drawCode(column.updated() ? changing : lasting);
            totals.add(i + 2, column.share(code));
            if (code == ColumnRecipe.NULL) {
                lines.append("\t\\N");
            } else {
                column.print(lines.append('\t'), code);
            }
        }
        lines.append('\n');
    }

    /** Appends a row of a VALUES list. Version 0 is the row as first written. */
    void appendTuple(StringBuilder sql, long key, long version) {
        draw(key, version, sql.append('(').append(key), (column, value) -> "," + column.literal(value));
        sql.append(')');
    }

    void draw(long key, long version, StringBuilder out, BiFunction<ColumnRecipe, String, String> format) {
        var lasting = new SplittableRandom(seed + key);
        var changing = new SplittableRandom(lasting.nextLong() + version);
        for (ColumnRecipe column : columns) {
            out.append(format.apply(column, column.draw(column.updated() ? changing : lasting)));
        }
    }

    private boolean isUpdated(String column) {
        return !recipe.has("updates")
                || recipe.get("updates")
                        .valueStream()
                        .anyMatch(updated -> updated.asText().equals(column));
    }
}
