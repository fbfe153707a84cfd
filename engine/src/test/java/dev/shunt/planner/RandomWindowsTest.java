package dev.shunt.planner;

import dev.shunt.algebra.SourceFile;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.RandomSizes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Windows with random frames stay equal to PostgreSQL's, over partitions of many pages, as few rows or many change. */
class RandomWindowsTest {
    private static final int SEEDS = Integer.getInteger("shunt.fuzz.windows", 12);
    private static final int VIEWS = 6;
    private static final String TABLE =
            "CREATE TABLE t (id INT PRIMARY KEY, p BOOLEAN, a INT, n NUMERIC, s TEXT, ts TIMESTAMP, d DATE, f DOUBLE PRECISION);";
    private static final List<String> BY_PEERS = List.of(
            "sum(a)",
            "sum(n)",
            "count(*)",
            "count(s)",
            "min(s)",
            "max(a)",
            "avg(a)",
            "sum(f)",
            "min(id)",
            "max(id) FILTER (WHERE a > 6)",
            "bool_or(a = 1)");
    private static final List<String> BY_SEQUENCE = List.of(
            "lag(a)",
            "lead(s, 2, 'z')",
            "lag(id, 40)",
            "first_value(n)",
            "last_value(id)",
            "nth_value(s, 3)",
            "ntile(7)",
            "row_number()",
            "md5(string_agg(s, '') %s)");

    static IntStream seeds() {
        return IntStream.range(0, SEEDS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void staysEqualToPostgres(int seed) throws SQLException {
        var random = new Random(seed);
        String views = IntStream.range(0, VIEWS)
                .mapToObj(number -> "CREATE MATERIALIZED VIEW v%d AS %s;\n".formatted(number, query(random)))
                .collect(Collectors.joining());
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, TABLE);
            try (var rig = new PlannerRig(postgres, List.of(new SourceFile("t.sql", TABLE)))) {
                rig.sized(RandomSizes.of(seed));
                var writes = new RandomWrites(400);
                rig.epoch(writes.next(rig.live().catalog(), 200), 0);
                Plan plan = rig.begin(List.of(new SourceFile("t.sql", TABLE + views)), PlannerRig.USUAL);
                rig.epoch(writes.next(rig.live().catalog(), 20), 7);
                rig.fill();
                rig.swap(plan);
                for (int step = 0; step < 25; step++) {
                    int from = random.nextInt(400);
                    rig.epoch(
                            random.nextInt(5) == 0
                                    ? List.of(new PlannerRig.Write(
                                            "t",
                                            "DELETE FROM t WHERE id BETWEEN %d AND %d"
                                                    .formatted(from - 100, from + random.nextInt(200))))
                                    : writes.next(
                                            rig.live().catalog(),
                                            List.of(1, 1, 3, 10, 300).get(random.nextInt(5))),
                            0);
                    rig.verify("at step " + step + " of\n" + views);
                }
            }
        }
    }

    /** A view that reads a window sees its changes, and one that is read itself sees what it stores. */
    private static String query(Random random) {
        String key = pick(random, List.of("id", "id", "a", "ts", "d", "n", "f", "id / 40"));
        String partition = pick(random, List.of("", "PARTITION BY p "));
        String order = key + pick(random, List.of("", " DESC", " NULLS FIRST"));
        boolean unique = key.equals("id") || random.nextBoolean();
        String window = partition + "ORDER BY " + order + (unique && !key.equals("id") ? ", id" : "");
        String calls = IntStream.range(0, 3)
                .mapToObj(number -> {
                    String unit = pick(random, unique ? List.of("ROWS", "ROWS", "GROUPS") : List.of("RANGE", "GROUPS"));
                    String over = "OVER (%s %s)"
                            .formatted(
                                    window,
                                    frame(random, key.equals("id") && random.nextBoolean() ? "RANGE" : unit, key));
                    String call = pick(random, unique && random.nextBoolean() ? BY_SEQUENCE : BY_PEERS);
                    return (call.contains("%s") ? call.formatted(over) : call + " " + over) + " AS c" + number;
                })
                .collect(Collectors.joining(", "));
        String rows = !unique && random.nextInt(3) == 0 && !window.contains("id") && !calls.contains("id")
                ? "SELECT " + calls
                        + " FROM (SELECT p, a, n, s, ts, d, f FROM t UNION ALL SELECT true, 1, 1, 'a', NULL, NULL, 1 FROM t, (VALUES (1), (2)) twice) copies"
                : "SELECT id, " + calls + " FROM t";
        return random.nextBoolean()
                ? rows
                : "SELECT w::text, count(*) FROM (SELECT concat_ws(' ', %s c0, c1, c2) AS w FROM (%s) x) y GROUP BY 1"
                        .formatted(rows.startsWith("SELECT id") ? "id," : "", rows);
    }

    private static String frame(Random random, String unit, String key) {
        boolean ofTime = unit.equals("RANGE") && (key.equals("ts") || key.equals("d"));
        List<String> back = ofTime ? List.of("'3 hours'", "'2 days'", "'1 month'") : List.of("0", "1", "3", "50");
        List<String> ahead = ofTime ? back.subList(0, 2) : back;
        List<String> bounds =
                List.of("UNBOUNDED PRECEDING", "%s PRECEDING", "CURRENT ROW", "%s FOLLOWING", "UNBOUNDED FOLLOWING");
        int start = random.nextInt(4);
        int end = random.nextInt(Math.max(1, start), 5);
        return "%s BETWEEN %s AND %s"
                .formatted(
                        unit,
                        bounds.get(start).replace("%s", pick(random, start < 2 ? back : ahead)),
                        bounds.get(end).replace("%s", pick(random, end < 2 ? back : ahead)));
    }

    private static String pick(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
