package dev.shunt.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/** A base table's rows, each a function of the seed, its key and its version. The key is the first column. */
public final class TableData {
    private final String name;
    private final long rows;
    private final long seed;
    private final JsonNode recipe;
    private final List<ColumnRecipe> columns;

    private TableData(String name, long seed, JsonNode recipe, ToLongFunction<String> rowsOfTable) {
        this.name = name;
        this.seed = new SplittableRandom(seed + name.hashCode()).nextLong();
        this.recipe = recipe;
        rows = rowsOfTable.applyAsLong(name);
        columns = recipe.get("columns").properties().stream()
                .skip(1)
                .map(column -> ColumnRecipe.of(column.getValue(), isUpdated(column.getKey()), rowsOfTable))
                .toList();
    }

    static TableData of(String name, JsonNode recipes, long size, long seed) {
        return new TableData(name, seed, recipes.get(name), table -> {
            JsonNode other = recipes.get(table);
            return other.path("fixed").asLong(Math.max(other.path("min").asLong(1), (long)
                    (size * other.path("share").asDouble())));
        });
    }

    public String name() {
        return name;
    }

    /** How many are loaded at the start, with keys from 1. */
    public long rows() {
        return rows;
    }

    String keyColumn() {
        return recipe.get("columns").fieldNames().next();
    }

    double trafficWeight(String verb) {
        return recipe.path("traffic").path(verb).asDouble();
    }

    /** The values as text, with null for NULL. Version 0 is the row as first written. */
    List<String> row(long key, long version) {
        var lasting = new SplittableRandom(seed + key);
        var changing = new SplittableRandom(lasting.nextLong() + version);
        var values = new ArrayList<String>(List.of(Long.toString(key)));
        columns.forEach(column -> values.add(column.draw(column.updated() ? changing : lasting)));
        return values;
    }

    private boolean isUpdated(String column) {
        return !recipe.has("updates")
                || recipe.get("updates")
                        .valueStream()
                        .anyMatch(updated -> updated.asText().equals(column));
    }
}
