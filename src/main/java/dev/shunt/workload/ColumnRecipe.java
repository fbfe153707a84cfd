package dev.shunt.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.Set;
import java.util.function.DoubleFunction;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Draws one column's values, as text. {@code updated} says whether an update draws it again. */
record ColumnRecipe(boolean updated, boolean quoted, double nullChance, DoubleFunction<String> quantile) {
    private static final long SECONDS_PER_DAY = 86_400;
    private static final Set<String> QUOTED_KINDS = Set.of("text", "choice", "date", "timestamp");

    static ColumnRecipe of(JsonNode recipe, boolean updated, ToLongFunction<String> rowsOfTable) {
        boolean quoted = QUOTED_KINDS.contains(recipe.get("gen").asText());
        return new ColumnRecipe(updated, quoted, recipe.path("nulls").asDouble(), quantile(recipe, rowsOfTable));
    }

    /** Null for NULL. */
    String draw(RandomGenerator random) {
        return random.nextDouble() < nullChance ? null : quantile.apply(random.nextDouble());
    }

    /** The value as an SQL literal. */
    String literal(String value) {
        if (value == null) {
            return "NULL";
        }
        return quoted ? "'" + value.replace("'", "''") + "'" : value;
    }

    private static DoubleFunction<String> quantile(JsonNode recipe, ToLongFunction<String> rowsOfTable) {
        double min = recipe.path("min").asDouble();
        double max = recipe.path("max").asDouble();
        long days = recipe.path("days").asLong();
        String kind = recipe.get("gen").asText();
        return switch (kind) {
            case "ref" ->
                ranked(
                        recipe,
                        "",
                        1,
                        rowsOfTable.applyAsLong(recipe.get("table").asText()));
            case "int" -> ranked(recipe, "", (long) min, (long) (max - min) + 1);
            case "text" ->
                ranked(
                        recipe,
                        recipe.get("prefix").asText(),
                        0,
                        recipe.get("distinct").asLong());
            case "bool" -> {
                double chance = recipe.get("p").asDouble();
                yield uniform -> Boolean.toString(uniform < chance);
            }
            case "choice" -> choice(recipe);
            case "decimal" -> {
                int scale = recipe.get("scale").asInt();
                double unit = Math.pow(10, scale);
                yield uniform -> BigDecimal.valueOf(Math.round((min + uniform * (max - min)) * unit), scale)
                        .toPlainString();
            }
            case "date", "timestamp" -> {
                var from = LocalDate.parse(recipe.get("from").asText()).atStartOfDay();
                var format = kind.equals("date")
                        ? DateTimeFormatter.ISO_LOCAL_DATE
                        : DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss");
                yield uniform -> format.format(from.plusSeconds((long) (uniform * days * SECONDS_PER_DAY)));
            }
            default -> throw new IllegalArgumentException("unknown generator " + kind);
        };
    }

    private static DoubleFunction<String> ranked(JsonNode recipe, String prefix, long first, long count) {
        var ranks = new PowerLaw(count, recipe.path("zipf").asDouble());
        return uniform -> prefix + (first + ranks.at(uniform));
    }

    private static DoubleFunction<String> choice(JsonNode recipe) {
        var choices = new WeightedChoice<String>();
        for (int i = 0; i < recipe.get("values").size(); i++) {
            choices.add(
                    recipe.get("values").get(i).asText(),
                    recipe.path("weights").path(i).asDouble(1));
        }
        return choices::at;
    }
}
