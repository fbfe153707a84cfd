package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Store;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Percentiles, modes, and first or distinct elements stay equal to PostgreSQL's through writes, edits and failovers, in groups on both sides of having an anchor. */
class RandomStatisticsTest {
    private static final int VIEWS = 4;
    private static final String TABLE =
            "CREATE TABLE t (id INT PRIMARY KEY, p BOOLEAN, a INT, n NUMERIC(9, 2), s TEXT, ts TIMESTAMP, d DATE, f DOUBLE PRECISION);";

    private static final List<String> NUMBERS = List.of("id", "id * 37 % 101", "id % 40", "a", "n", "f", "id / 7.0");
    private static final List<String> OTHERS = List.of("s", "s || id", "ts", "d", "p");
    private static final List<String> FRACTIONS = List.of("0", "0.01", "0.25", "0.5", "0.5", "0.9", "0.999", "1");
    private static final List<String> KEYS = List.of("", "p", "id % 3", "p, id % 7", "id / 50", "a", "p, d");
    private static final List<String> FILTERS = List.of("true", "true", "id > 100", "id % 5 > 0", "a > 3", "id < 250");
    private static final List<String> ROWS =
            List.of("t", "t", "t", "(SELECT * FROM t UNION ALL SELECT * FROM t WHERE p) both_");

    /** @param isRead whether other groups read its changes */
    private record View(String rows, String filter, String keys, List<String> calls, boolean isRead) {
        String sql() {
            String groups = "SELECT concat_ws(' | ', %s) AS w FROM %s WHERE %s %s"
                    .formatted(
                            (keys.isEmpty() ? "" : keys + ", ") + String.join(", ", calls),
                            rows,
                            filter,
                            keys.isEmpty() ? "" : "GROUP BY " + keys);
            return isRead ? "SELECT w, count(*) FROM (%s) x GROUP BY w".formatted(groups) : groups;
        }
    }

    private Random random;

    static IntStream seeds() {
        return EditedUnderWrites.seeds("shunt.fuzz.statistics", 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void staysEqualToPostgres(int seed) throws SQLException {
        random = new Random(seed);
        var views = new ArrayList<>(Stream.generate(this::view).limit(VIEWS).toList());
        new EditedUnderWrites(seed, TABLE, 400)
                .run(
                        () -> {
                            views.replaceAll(this::edited);
                            return views.stream().map(View::sql).toList();
                        },
                        next -> assertThat(next.stores())
                                .noneMatch(store -> store instanceof Store.Ranking ranking
                                        && ranking.window().stream()
                                                .flatMap(window -> window.calls().stream())
                                                .anyMatch(call -> !Objects.equals(call.parameter(), true))));
    }

    private View view() {
        return new View(
                pick(ROWS),
                pick(FILTERS),
                pick(KEYS),
                Stream.generate(this::call).limit(1 + random.nextInt(3)).toList(),
                random.nextBoolean());
    }

    private View edited(View view) {
        var calls = new ArrayList<>(view.calls);
        String filter = view.filter;
        String keys = view.keys;
        switch (random.nextInt(6)) {
            case 0, 1 -> filter = pick(FILTERS);
            case 2 -> keys = keys.contains(",") ? "p" : pick(KEYS);
            case 3 -> calls.add(call());
            case 4 -> calls.set(0, calls.getFirst().replaceFirst("_(cont|disc)\\([\\d.]+", "_$1(" + pick(FRACTIONS)));
            default -> calls.set(0, call());
        }
        return new View(view.rows, filter, keys, calls, view.isRead);
    }

    private String call() {
        String rest = " WITHIN GROUP (ORDER BY %s" + pick(List.of("", "", " DESC", " NULLS FIRST")) + ")%s";
        String filter = random.nextInt(4) == 0 ? " FILTER (WHERE id % 2 = 0)" : "";
        String any = pick(random.nextBoolean() ? NUMBERS : OTHERS);
        return switch (random.nextInt(11)) {
            case 0, 1 -> "percentile_cont(" + pick(FRACTIONS) + ")" + rest.formatted(pick(NUMBERS), filter);
            case 2 ->
                "percentile_cont(" + pick(FRACTIONS) + ")" + rest.formatted("ts - TIMESTAMP '2024-01-01'", filter);
            case 3, 4, 5 -> "percentile_disc(" + pick(FRACTIONS) + ")" + rest.formatted(any, filter);
            case 7 ->
                "(array_agg(%s ORDER BY %s, id)%s)[1]"
                        .formatted(any, pick(List.of("ts", "a DESC", "n NULLS FIRST")), filter);
            case 8 -> "array_agg(DISTINCT %1$s ORDER BY %1$s DESC)%2$s".formatted(any, filter);
            case 9 -> "string_agg(DISTINCT (%s)::text, '-')%s".formatted(pick(List.of("s", "a", "id % 9")), filter);
            case 6 -> "mode()" + rest.formatted(any, filter);
            default -> pick(List.of("count(*)", "max(id)", "sum(n)", "count(DISTINCT a)"));
        };
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
