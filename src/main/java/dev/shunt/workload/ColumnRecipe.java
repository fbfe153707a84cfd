package dev.shunt.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.function.DoubleFunction;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Draws one column's values, as text. {@code updated} says whether an update draws it again. */
record ColumnRecipe(boolean updated, double nullChance, DoubleFunction<String> quantile) {
    private static final long SECONDS_PER_DAY = 86_400;

    static ColumnRecipe of(JsonNode recipe, boolean updated, ToLongFunction<String> rowsOfTable) {
        return new ColumnRecipe(updated, recipe.path("nulls").asDouble(), quantile(recipe, rowsOfTable));
    }

    /** Null for NULL. */
    String draw(RandomGenerator random) {
        return random.nextDouble() < nullChance ? null : quantile.apply(random.nextDouble());
    }

    /** Inverts the power law's distribution, to give a rank below {@code count}. A skew of 0 is uniform. */
    static long skewedRank(double uniform, long count, double skew) {
        double exponent = 1 - skew;
        double rank = exponent == 0
                ? Math.pow(count + 1.0, uniform)
                : Math.pow(1 + uniform * (Math.pow(count + 1.0, exponent) - 1), 1 / exponent);
        return Math.clamp((long) rank - 1, 0, count - 1);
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
            case "bool" -> uniform -> Boolean.toString(uniform < recipe.get("p").asDouble());
            case "choice" -> choice(recipe);
            case "decimal" -> {
                int scale = recipe.get("scale").asInt();
                yield uniform -> BigDecimal.valueOf(
                                Math.round((min + uniform * (max - min)) * Math.pow(10, scale)), scale)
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
        double skew = recipe.path("zipf").asDouble();
        return uniform -> prefix + (first + skewedRank(uniform, count, skew));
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
