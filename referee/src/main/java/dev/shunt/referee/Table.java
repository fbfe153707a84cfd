package dev.shunt.referee;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleFunction;

/** A base table's rows, each a pure function of the seed, its key and its version. */
record Table(String name, long rows, long seed, List<Column> columns, Map<String, Double> traffic) {
    /** {@code draw} turns a uniform number into a value; the key column has none. */
    record Column(String name, boolean updated, boolean quoted, double nulls, DoubleFunction<String> draw) {}

    private static final DateTimeFormatter TIMESTAMP = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss");

    static Table of(String name, JsonObject tables, long size, long seed) {
        JsonObject spec = tables.getAsJsonObject(name);
        var columns = new ArrayList<Column>();
        for (var entry : spec.getAsJsonObject("columns").entrySet()) {
            JsonObject column = entry.getValue().getAsJsonObject();
            String kind = column.get("gen").getAsString();
            boolean updated =
                    !spec.has("updates") || strings(spec.get("updates")).contains(entry.getKey());
            boolean quoted = List.of("choice", "text", "timestamp", "date").contains(kind);
            columns.add(new Column(
                    entry.getKey(), updated, quoted, number(column, "nulls", 0), draw(kind, column, tables, size)));
        }
        JsonObject weights = spec.has("traffic") ? spec.getAsJsonObject("traffic") : new JsonObject();
        var traffic = Map.of(
                "insert", number(weights, "insert", 0),
                "update", number(weights, "update", 0),
                "delete", number(weights, "delete", 0));
        return new Table(name, rowCount(spec, size), mix(seed ^ name.hashCode()), columns, traffic);
    }

    /** The row's values as text, null for NULL. Version 0 is the row as first written. */
    String[] row(long key, long version) {
        var values = new String[columns.size()];
        values[0] = Long.toString(key);
        for (int i = 1; i < values.length; i++) {
            Column column = columns.get(i);
            long bits = mix(mix(mix(seed + key) + i) + (column.updated ? version : 0));
            values[i] = uniform(bits) < column.nulls ? null : column.draw.apply(uniform(mix(bits)));
        }
        return values;
    }

    String key() {
        return columns.getFirst().name;
    }

    /** A rank in [0, n), by the continuous approximation of Zipf's law; skew 0 is uniform. */
    static long zipf(double u, long n, double skew) {
        double rank =
                skew == 1 ? Math.pow(n + 1.0, u) : Math.pow(1 + u * (Math.pow(n + 1.0, 1 - skew) - 1), 1 / (1 - skew));
        return Math.clamp((long) rank - 1, 0, n - 1);
    }

    private static DoubleFunction<String> draw(String kind, JsonObject spec, JsonObject tables, long size) {
        double skew = number(spec, "zipf", 0);
        double min = number(spec, "min", 0);
        double max = number(spec, "max", 0);
        return switch (kind) {
            case "key" -> null;
            case "ref" -> {
                long rows = rowCount(tables.getAsJsonObject(spec.get("table").getAsString()), size);
                yield u -> Long.toString(1 + zipf(u, rows, skew));
            }
            case "int" -> u -> Long.toString((long) min + zipf(u, (long) (max - min) + 1, skew));
            case "decimal" -> {
                int scale = spec.get("scale").getAsInt();
                double unit = Math.pow(10, scale);
                yield u -> BigDecimal.valueOf(Math.round((min + u * (max - min)) * unit), scale)
                        .toPlainString();
            }
            case "bool" -> {
                double chance = spec.get("p").getAsDouble();
                yield u -> Boolean.toString(u < chance);
            }
            case "text" -> {
                String prefix = spec.get("prefix").getAsString();
                long distinct = spec.get("distinct").getAsLong();
                yield u -> prefix + zipf(u, distinct, skew);
            }
            case "choice" -> choice(spec);
            case "date", "timestamp" -> {
                LocalDate from = LocalDate.parse(spec.get("from").getAsString());
                long days = spec.get("days").getAsLong();
                yield kind.equals("date")
                        ? u -> from.plusDays((long) (u * days)).toString()
                        : u -> from.atStartOfDay()
                                .plusSeconds((long) (u * days * 86_400))
                                .format(TIMESTAMP);
            }
            default -> throw new IllegalArgumentException("unknown generator " + kind);
        };
    }

    private static DoubleFunction<String> choice(JsonObject spec) {
        List<String> values = strings(spec.get("values"));
        var upTo = new double[values.size()];
        for (int i = 0; i < upTo.length; i++) {
            double weight =
                    spec.has("weights") ? spec.getAsJsonArray("weights").get(i).getAsDouble() : 1;
            upTo[i] = (i == 0 ? 0 : upTo[i - 1]) + weight;
        }
        return u -> {
            int i = 0;
            while (i < upTo.length - 1 && u * upTo[upTo.length - 1] >= upTo[i]) i++;
            return values.get(i);
        };
    }

    private static long rowCount(JsonObject spec, long size) {
        if (spec.has("fixed")) return spec.get("fixed").getAsLong();
        return (long) Math.max(number(spec, "min", 1), size * spec.get("share").getAsDouble());
    }

    private static double number(JsonObject spec, String key, double otherwise) {
        return spec.has(key) ? spec.get(key).getAsDouble() : otherwise;
    }

    private static List<String> strings(JsonElement array) {
        return array.getAsJsonArray().asList().stream()
                .map(JsonElement::getAsString)
                .toList();
    }

    private static double uniform(long bits) {
        return (bits >>> 11) * 0x1.0p-53;
    }

    /** The SplitMix64 finaliser. */
    static long mix(long x) {
        x += 0x9E3779B97F4A7C15L;
        x = (x ^ (x >>> 30)) * 0xBF58476D1CE4E5B9L;
        x = (x ^ (x >>> 27)) * 0x94D049BB133111EBL;
        return x ^ (x >>> 31);
    }
}
