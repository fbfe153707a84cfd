package dev.shunt.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleToLongFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Draws one column's values. Each is drawn as a number, its code, and then printed.
 *
 * @param updated whether an update draws it again
 */
record ColumnRecipe(boolean updated, double nullChance, Values values) {
    static final long NULL = Long.MIN_VALUE;

    private static final long SECONDS_PER_DAY = 86_400;

    /** {@code unit} is present for numbers, and says how many codes make one. */
    record Values(
            DoubleToLongFunction quantile,
            ObjLongConsumer<StringBuilder> printer,
            boolean quoted,
            Optional<Long> unit) {}

    static ColumnRecipe of(JsonNode recipe, boolean updated, ToLongFunction<String> rowsOfTable) {
        return new ColumnRecipe(updated, recipe.path("nulls").asDouble(), values(recipe, rowsOfTable));
    }

    long drawCode(RandomGenerator random) {
        return random.nextDouble() < nullChance ? NULL : values.quantile.applyAsLong(random.nextDouble());
    }

    /** The code must not be {@link #NULL}. */
    void print(StringBuilder out, long code) {
        values.printer.accept(out, code);
    }

    /** Null for NULL. */
    String draw(RandomGenerator random) {
        long code = drawCode(random);
        if (code == NULL) {
            return null;
        }
        var text = new StringBuilder();
        print(text, code);
        return text.toString();
    }

    /** The value as an SQL literal. */
    String literal(String value) {
        if (value == null) {
            return "NULL";
        }
        return values.quoted ? "'" + value.replace("'", "''") + "'" : value;
    }

    /** What a value adds to its column's total: numbers are summed, and all else is counted. */
    long share(long code) {
        if (code == NULL) {
            return 0;
        }
        return values.unit.isPresent() ? code : 1;
    }

    /** The sum of the {@link #share}s, in SQL. */
    String total(String column) {
        return values.unit
                .map(unit -> unit == 1
                        ? "sum(%s)".formatted(column)
                        : "sum(CAST(%s * %d AS BIGINT))".formatted(column, unit))
                .orElse("count(" + column + ")");
    }

    private static Values values(JsonNode recipe, ToLongFunction<String> rowsOfTable) {
        double min = recipe.path("min").asDouble();
        double max = recipe.path("max").asDouble();
        String kind = recipe.get("gen").asText();
        return switch (kind) {
            case "ref" ->
                integers(recipe, 1, rowsOfTable.applyAsLong(recipe.get("table").asText()));
            case "int" -> integers(recipe, (long) min, (long) (max - min) + 1);
            case "text" -> {
                String prefix = recipe.get("prefix").asText();
                var ranks = new PowerLaw(
                        recipe.get("distinct").asLong(), recipe.path("zipf").asDouble());
                yield new Values(ranks::at, (out, rank) -> out.append(prefix).append(rank), true, Optional.empty());
            }
            case "bool" -> {
                double chance = recipe.get("p").asDouble();
                yield new Values(
                        uniform -> uniform < chance ? 1 : 0,
                        (out, code) -> out.append(code == 1),
                        false,
                        Optional.empty());
            }
            case "choice" -> choices(recipe);
            case "decimal" ->
                decimals(min, max, Math.powExact(10L, recipe.get("scale").asInt()));
            case "date", "timestamp" -> moments(recipe, kind.equals("timestamp"));
            default -> throw new IllegalArgumentException("unknown generator " + kind);
        };
    }

    private static Values integers(JsonNode recipe, long first, long count) {
        var ranks = new PowerLaw(count, recipe.path("zipf").asDouble());
        return new Values(uniform -> first + ranks.at(uniform), StringBuilder::append, false, Optional.of(1L));
    }

    private static Values decimals(double min, double max, long unit) {
        ObjLongConsumer<StringBuilder> printer = (out, code) -> {
            out.append(code < 0 ? "-" : "").append(Math.abs(code) / unit);
            if (unit > 1) {
                appendPadded(out, '.', Math.abs(code) % unit, unit);
            }
        };
        return new Values(
                uniform -> Math.round((min + uniform * (max - min)) * unit), printer, false, Optional.of(unit));
    }

    private static Values moments(JsonNode recipe, boolean withTime) {
        long days = recipe.path("days").asLong();
        var from = LocalDate.parse(recipe.get("from").asText());
        List<String> dates = LongStream.rangeClosed(0, days)
                .mapToObj(day -> from.plusDays(day).toString())
                .toList();
        ObjLongConsumer<StringBuilder> printer = (out, seconds) -> {
            out.append(dates.get((int) (seconds / SECONDS_PER_DAY)));
            if (withTime) {
                appendPadded(out, ' ', seconds / 3600 % 24, 100);
                appendPadded(out, ':', seconds / 60 % 60, 100);
                appendPadded(out, ':', seconds % 60, 100);
            }
        };
        return new Values(uniform -> (long) (uniform * days * SECONDS_PER_DAY), printer, true, Optional.empty());
    }

    private static Values choices(JsonNode recipe) {
        List<String> texts =
                recipe.get("values").valueStream().map(JsonNode::asText).toList();
        var positions = new WeightedChoice<Integer>();
        for (int i = 0; i < texts.size(); i++) {
            positions.add(i, recipe.path("weights").path(i).asDouble(1));
        }
        return new Values(
                positions::at, (out, position) -> out.append(texts.get((int) position)), true, Optional.empty());
    }

    /** Prints {@code limit}, a power of ten, plus the number, and puts the separator over the leading 1. */
    private static void appendPadded(StringBuilder out, char separator, long number, long limit) {
        int at = out.length();
        out.append(limit + number).setCharAt(at, separator);
    }
}
