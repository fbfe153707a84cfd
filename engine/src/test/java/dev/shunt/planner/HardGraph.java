package dev.shunt.planner;

import dev.shunt.algebra.SourceFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A graph like a large dbt project's: layers of models, each a chain of CTEs with wide unions, rankings and joins of up to ten
 * sides, few of which are by a key. Every step gives the same columns, so any can read any other.
 *
 * @param edits by the view and the step that they change. All else keeps its text
 */
public record HardGraph(long seed, int layers, int viewsPerLayer, Map<Place, Edit> edits) {
    public record Place(int view, int step) {}

    /** Those before {@link #CASE_ARM} change no row, as long as no amount is negative and no text is 'none'. */
    public enum Edit {
        IDLE_FILTER,
        IDLE_KEY_FORMULA,
        IDLE_TEXT_FORMULA,
        IDLE_AMOUNT_FORMULA,
        IDLE_JOIN,
        IDLE_BRANCH,
        CASE_ARM,
        DISTINCT,
        RANKING,
        GROUPING,
        REWRITE
    }

    public static final int TABLES = 8;
    private static final List<String> COLUMNS = List.of("person", "claim", "line", "kind", "source", "amount", "day");
    private static final String ALL = String.join(", ", COLUMNS);
    private static final List<List<String>> KEYS = List.of(
            List.of("person", "claim"),
            List.of("claim", "line"),
            List.of("person", "source"),
            List.of("claim", "source", "kind"),
            List.of("person", "day"),
            List.of("person", "claim", "line"));

    public HardGraph(long seed, int layers, int viewsPerLayer) {
        this(seed, layers, viewsPerLayer, Map.of());
    }

    public HardGraph with(Place place, Edit edit) {
        var all = new HashMap<>(edits);
        all.put(place, edit);
        return new HardGraph(seed, layers, viewsPerLayer, all);
    }

    public static String nameOf(int view) {
        return "model_" + view;
    }

    public int stepsOf(int view) {
        Random dice = dice(view, -1);
        return dice.nextInt(8) == 0 ? 5 + dice.nextInt(6) : 1 + dice.nextInt(3);
    }

    public List<SourceFile> sources() {
        var files = new ArrayList<SourceFile>();
        for (int table = 0; table < TABLES; table++) {
            files.add(new SourceFile("raw_%d.sql".formatted(table), """
                    CREATE TABLE raw_%d (id BIGINT PRIMARY KEY, person BIGINT, claim BIGINT, line BIGINT,
                      kind TEXT, source TEXT, amount NUMERIC(12, 2), day DATE);""".formatted(table)));
        }
        for (int view = 0; view < layers * viewsPerLayer; view++) {
            files.add(new SourceFile(nameOf(view) + ".sql", textOf(view)));
        }
        return files;
    }

    private String textOf(int view) {
        int steps = stepsOf(view);
        return IntStream.range(0, steps)
                .mapToObj(step -> "s%d AS (%s)".formatted(step, textOf(new Place(view, step))))
                .collect(Collectors.joining(
                        ",\n",
                        "CREATE MATERIALIZED VIEW %s AS WITH\n".formatted(nameOf(view)),
                        "\nSELECT %s FROM s%d;".formatted(ALL, steps - 1)));
    }

    private String textOf(Place place) {
        Edit edit = edits.get(place);
        Random dice = dice(place.view, edit == Edit.REWRITE ? place.step + 100 : place.step);
        String input = place.step == 0 ? earlierView(place.view, dice) : "s" + (place.step - 1);
        String read = edit == null ? input : "(%s)".formatted(edited(input, edit));
        int kind = dice.nextInt(20);
        if (kind < 5) {
            return formulas(read, dice);
        }
        if (kind < 7) {
            return distinct(read);
        }
        if (kind < 10) {
            return grouped(read, keyFrom(dice));
        }
        if (kind < 12) {
            return latest(read, keyFrom(dice));
        }
        if (kind < 13) {
            return windowed(read, keyFrom(dice));
        }
        return kind < 15 ? united(read, place, dice) : joined(read, place, dice);
    }

    private static String edited(String input, Edit edit) {
        String plain = "SELECT %s FROM %s i".formatted(ALL, input);
        return switch (edit) {
            case IDLE_FILTER -> plain + " WHERE source IS DISTINCT FROM 'none'";
            case IDLE_KEY_FORMULA -> replacing(plain, "claim", "nullif(claim, -1)");
            case IDLE_TEXT_FORMULA -> replacing(plain, "source", "replace(source, 'none', '')");
            case IDLE_AMOUNT_FORMULA -> replacing(plain, "amount", "abs(amount)");
            case IDLE_JOIN ->
                plain + " WHERE NOT EXISTS (SELECT FROM raw_0 r WHERE r.person = i.person AND r.kind = 'none')";
            case IDLE_BRANCH -> plain + " UNION ALL SELECT %s FROM raw_1 WHERE kind = 'none'".formatted(ALL);
            case CASE_ARM -> replacing(plain, "kind", "CASE WHEN amount > 98 THEN 'large' ELSE kind END");
            case DISTINCT -> distinct(input);
            case RANKING -> latest(input, KEYS.getLast());
            case GROUPING -> grouped(input, KEYS.getLast());
            case REWRITE -> plain;
        };
    }

    private static String replacing(String select, String column, String formula) {
        return select.replaceFirst(" " + column + ",", " %s AS %s,".formatted(formula, column));
    }

    private static String formulas(String input, Random dice) {
        return """
                SELECT person, claim, line, CASE WHEN day < DATE '2025-01-%02d' THEN 'k%d' ELSE kind END AS kind, source, amount, day
                FROM %s i WHERE line <> %d""".formatted(1 + dice.nextInt(5), dice.nextInt(4), input, 5 + dice.nextInt(50));
    }

    private static String distinct(String input) {
        return "SELECT DISTINCT %s FROM %s i".formatted(ALL, input);
    }

    private static String grouped(String input, List<String> key) {
        return "SELECT %s FROM %s i GROUP BY %s"
                .formatted(
                        COLUMNS.stream()
                                .map(column -> key.contains(column) ? column : "max(%1$s) AS %1$s".formatted(column))
                                .collect(Collectors.joining(", ")),
                        input,
                        String.join(", ", key));
    }

    /** All columns are in the order, so that a tie has only one outcome. */
    private static String latest(String input, List<String> key) {
        return "SELECT %s FROM (SELECT *, row_number() OVER (%s) AS n FROM %s i) r WHERE n = 1"
                .formatted(ALL, window(key), input);
    }

    private static String windowed(String input, List<String> key) {
        return "SELECT person, claim, line, kind, source, amount, coalesce(lag(day) OVER (%s), day) AS day FROM %s i"
                .formatted(window(key), input);
    }

    private static String window(List<String> key) {
        return "PARTITION BY %s ORDER BY %s"
                .formatted(
                        String.join(", ", key),
                        COLUMNS.reversed().stream()
                                .filter(column -> !key.contains(column))
                                .collect(Collectors.joining(", ")));
    }

    private String united(String input, Place place, Random dice) {
        int branches = dice.nextInt(5) == 0 ? 6 + dice.nextInt(10) : 1 + dice.nextInt(3);
        var text = new StringBuilder("SELECT %s FROM %s i".formatted(ALL, input));
        String union = dice.nextInt(3) == 0 ? "UNION" : "UNION ALL";
        for (int branch = 0; branch < branches; branch++) {
            text.append("\n%s SELECT person, claim, line, 'k%d', source, amount, day FROM %s WHERE line = %d"
                    .formatted(union, branch, other(place, dice), dice.nextInt(5)));
        }
        return text.toString();
    }

    /** A side is grouped or ranked by the join's key, or else it may have several matches. */
    private String joined(String input, Place place, Random dice) {
        int sides = dice.nextInt(6) == 0 ? 5 + dice.nextInt(5) : 1 + dice.nextInt(2);
        var from = new StringBuilder(input + " i");
        var kinds = new ArrayList<String>();
        for (int side = 0; side < sides; side++) {
            List<String> key = keyFrom(dice);
            String other = other(place, dice);
            String alias = "j" + side;
            from.append("\n%s %s %s ON %s"
                    .formatted(
                            dice.nextInt(3) == 0 ? "JOIN" : "LEFT JOIN",
                            switch (dice.nextInt(4)) {
                                case 0 -> "(%s)".formatted(grouped(other, key));
                                case 1 -> "(%s)".formatted(latest(other, key));
                                default -> other;
                            },
                            alias,
                            key.stream()
                                    .map(column -> "%1$s.%2$s = i.%2$s".formatted(alias, column))
                                    .collect(Collectors.joining(" AND "))));
            kinds.add(alias + ".kind");
        }
        return "SELECT i.person, i.claim, i.line, coalesce(%s, i.kind) AS kind, i.source, coalesce(j0.amount, i.amount) AS amount, i.day FROM %s"
                .formatted(String.join(", ", kinds), from);
    }

    private String other(Place place, Random dice) {
        if (place.step > 1 && dice.nextBoolean()) {
            return "s" + dice.nextInt(place.step - 1);
        }
        int earlier = place.view / viewsPerLayer * viewsPerLayer;
        return earlier == 0 || dice.nextInt(3) == 0 ? "raw_" + dice.nextInt(TABLES) : nameOf(dice.nextInt(earlier));
    }

    private String earlierView(int view, Random dice) {
        int layer = view / viewsPerLayer;
        return layer == 0
                ? "raw_" + dice.nextInt(TABLES)
                : nameOf((layer - 1) * viewsPerLayer + dice.nextInt(viewsPerLayer));
    }

    private static List<String> keyFrom(Random dice) {
        return KEYS.get(dice.nextInt(KEYS.size()));
    }

    private Random dice(int view, int step) {
        return new Random(new SplittableRandom(seed * 1_000_003 + view * 1_009L + step).nextLong());
    }
}
