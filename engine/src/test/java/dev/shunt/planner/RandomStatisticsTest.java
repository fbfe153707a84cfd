package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.codec.Feature;
import dev.shunt.dataflow.Store;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.RandomSizes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Percentiles and modes stay equal to PostgreSQL's through writes, edits and failovers, in groups on both sides of having an anchor. */
class RandomStatisticsTest {
    private static final int SEEDS = Integer.getInteger("shunt.fuzz.statistics", 12);
    private static final int VIEWS = 4;
    private static final String TABLE =
            "CREATE TABLE t (id INT PRIMARY KEY, p BOOLEAN, a INT, n NUMERIC(9, 2), s TEXT, ts TIMESTAMP, d DATE, f DOUBLE PRECISION);";

    private static final List<String> NUMBERS = List.of("id", "id * 37 % 101", "id % 40", "a", "n", "f", "id / 7.0");
    private static final List<String> OTHERS = List.of("s", "s || id", "ts", "d", "p");
    private static final List<String> FRACTIONS = List.of("0", "0.01", "0.25", "0.5", "0.5", "0.9", "0.999", "1");
    private static final List<String> KEYS = List.of("", "p", "id % 3", "p, id % 7", "id / 50", "a");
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
        int first = Integer.getInteger("shunt.fuzz.first", 0);
        return IntStream.range(first, first + SEEDS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void staysEqualToPostgres(int seed) throws SQLException {
        random = new Random(seed);
        var views = new ArrayList<>(Stream.generate(this::view).limit(VIEWS).toList());
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, TABLE);
            // Some begin in the middle of an upgrade, when a percentile is still a window.
            boolean upgrades = seed % 6 == 5;
            var level = new AtomicInteger(upgrades ? 5 : 6);
            try (var rig = new PlannerRig(postgres, List.of(new SourceFile("t.sql", TABLE)), new Planner(level::get))) {
                if (seed % 4 > 0) {
                    rig.sized(RandomSizes.of(seed));
                }
                if (seed % 3 == 0) {
                    rig.failOverBetweenRanges();
                }
                var writes = new RandomWrites(400);
                rig.epoch(writes.next(rig.live().catalog(), 200), 0);
                for (int version = 0; version < 4; version++) {
                    String sql = IntStream.range(0, VIEWS)
                            .mapToObj(i -> "CREATE MATERIALIZED VIEW v%d AS %s;\n"
                                    .formatted(i, views.get(i).sql()))
                            .collect(Collectors.joining());
                    Plan plan = rig.begin(List.of(new SourceFile("t.sql", TABLE + sql)), PlannerRig.USUAL);
                    rig.epoch(write(writes, rig), 7);
                    rig.epoch(write(writes, rig), 60);
                    rig.fill();
                    rig.swap(plan);
                    assertThat(Feature.newerThan(level.getAndSet(6), plan.next()))
                            .isEmpty();
                    assertThat(plan.next().dataflow().stores())
                            .as(sql)
                            .noneMatch(store -> !upgrades
                                    && store instanceof Store.Ranking ranking
                                    && ranking.window().isPresent());
                    for (int step = 0; step < 7; step++) {
                        rig.epoch(write(writes, rig), 0);
                        rig.verify("at step " + step + " of\n" + sql);
                    }
                    views.replaceAll(this::edited);
                }
            }
        }
    }

    private List<PlannerRig.Write> write(RandomWrites writes, PlannerRig rig) {
        int from = random.nextInt(400);
        return random.nextInt(4) == 0
                ? List.of(new PlannerRig.Write(
                        "t",
                        "DELETE FROM t WHERE id BETWEEN %d AND %d".formatted(from - 100, from + random.nextInt(200))))
                : writes.next(rig.live().catalog(), pick(List.of(1, 1, 3, 10, 300)));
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
        return switch (random.nextInt(8)) {
            case 0, 1 -> "percentile_cont(" + pick(FRACTIONS) + ")" + rest.formatted(pick(NUMBERS), filter);
            case 2 ->
                "percentile_cont(" + pick(FRACTIONS) + ")" + rest.formatted("ts - TIMESTAMP '2024-01-01'", filter);
            case 3, 4, 5 -> "percentile_disc(" + pick(FRACTIONS) + ")" + rest.formatted(any, filter);
            case 6 -> "mode()" + rest.formatted(any, filter);
            default -> pick(List.of("count(*)", "max(id)", "sum(n)", "count(DISTINCT a)"));
        };
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
