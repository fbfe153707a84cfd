package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Store;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Joins on ranges, joins to the latest row, and windows over unions stay equal to PostgreSQL's through writes, edits and failovers. */
class RandomTimeJoinsTest {
    private static final String COLUMNS =
            "(id INT PRIMARY KEY, p BOOLEAN, a INT, n NUMERIC(9, 2), ts TIMESTAMP, d DATE, f DOUBLE PRECISION);";
    private static final String TABLES = "CREATE TABLE t " + COLUMNS + " CREATE TABLE u " + COLUMNS;

    /** A point of {@code t}, and the start and the end of a range of {@code u}. An end may lie before its start. */
    private record Range(String point, String start, String end) {}

    private static final List<Range> RANGES = List.of(
            new Range("t.id", "u.id", "u.id + u.a"),
            new Range("t.id", "u.id - u.a * u.a", "u.id + 3 - u.a"),
            new Range("t.id * 70000000000000", "u.id * 70000000000000", "(u.id + 2) * 70000000000000"),
            new Range("t.id * -9000000000000000", "u.id * -9000000000000000", "(u.id - u.a) * -9000000000000000"),
            new Range("t.a", "u.a", "u.id % 9"),
            new Range("t.n", "u.n", "u.n + 0.25"),
            new Range("t.f", "u.f - 0.5", "u.f"),
            new Range("t.ts", "u.ts", "u.ts + INTERVAL '2 hours'"),
            new Range("t.ts", "u.d", "u.ts"),
            new Range("t.ts::date", "u.d", "u.d + 1"));

    private static final List<Range> TIMES = List.of(
            new Range("t.id", "u.id", ""),
            new Range("t.id / 3", "u.id / 7", ""),
            new Range("t.a", "u.a", ""),
            new Range("t.n", "u.n", ""),
            new Range("t.ts", "u.ts", ""),
            new Range("t.ts", "u.d", ""),
            new Range("t.ts::date", "u.d", ""));

    private static final List<String> DIFFERENCES = List.of(
            "t.ts - u.ts BETWEEN INTERVAL '-1 hour' AND INTERVAL '1 day'",
            "t.ts > u.ts AND t.ts - u.ts < INTERVAL '1 month -3 hours'",
            "u.ts::timestamptz - t.ts::timestamptz BETWEEN INTERVAL '29 days' AND INTERVAL '1 month'",
            "t.d - u.d BETWEEN -1 AND 27");

    private static final List<String> KEYS =
            List.of("true", "t.p = u.p", "t.p IS NOT DISTINCT FROM u.p", "t.p = u.p AND t.id % 2 = u.id % 2");
    private static final List<String> FILTERS = List.of("true", "true", "?.id > 60", "?.id % 5 > 0", "?.a > 2");

    /** The query names its tables' filters and a further column, which are what an edit changes. */
    private record View(String query, String ofT, String ofU, String column, boolean isRead) {
        String sql() {
            String rows = query.replace("$T", ofT.replace('?', 't'))
                    .replace("$U", ofU.replace('?', 'u'))
                    .replace("$C", column);
            return isRead ? "SELECT w, count(*) FROM (%s) x GROUP BY w".formatted(rows) : rows;
        }
    }

    private Random random;

    static IntStream seeds() {
        return EditedUnderWrites.seeds("shunt.fuzz.timeJoins", 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void staysEqualToPostgres(int seed) throws SQLException {
        random = new Random(seed);
        var views = new ArrayList<>(List.of(view(onARange()), view(toTheLatest()), view(anyQuery())));
        new EditedUnderWrites(seed, TABLES, seed % 4 == 0 ? 300 : 100)
                .run(
                        () -> {
                            views.replaceAll(this::edited);
                            return views.stream().map(View::sql).toList();
                        },
                        next -> assertThat(next.stores().stream().anyMatch(RandomTimeJoinsTest::holdsSpans))
                                .as("spans in %s", views)
                                .isTrue());
    }

    private static boolean holdsSpans(Store store) {
        return store instanceof Store.Index index && index.inputs().toString().contains("SPAN");
    }

    private View view(String query) {
        return new View(query, pick(FILTERS), pick(FILTERS), "a", random.nextBoolean());
    }

    private View edited(View view) {
        return switch (random.nextInt(6)) {
            case 0 -> new View(view.query, pick(FILTERS), view.ofU, view.column, view.isRead);
            case 1, 2 -> new View(view.query, view.ofT, pick(FILTERS), view.column, view.isRead);
            case 3 -> new View(view.query, view.ofT, view.ofU, pick(List.of("a", "n", "d")), view.isRead);
            case 4 ->
                new View(
                        view.query.contains(" LEFT JOIN u")
                                ? view.query.replace(" LEFT JOIN u", " JOIN u")
                                : view.query.replace("t JOIN u", "t LEFT JOIN u"),
                        view.ofT,
                        view.ofU,
                        view.column,
                        view.isRead);
            default -> view;
        };
    }

    private String anyQuery() {
        return switch (random.nextInt(3)) {
            case 0 -> onARange();
            case 1 -> toTheLatest();
            default -> overAUnion();
        };
    }

    private String onARange() {
        Range range = pick(RANGES);
        String last = random.nextInt(4) == 0 && range.point.equals("t.id") ? "t.id + t.a" : range.point;
        String on = String.join(
                " AND ", pick(KEYS), bound(range.start, last, range.start), bound(range.point, range.end, range.end));
        if (random.nextInt(6) == 0) {
            on = pick(KEYS) + " AND " + pick(DIFFERENCES);
        }
        String shown = "SELECT concat_ws(' ', t.id, u.id, u.$C) AS w FROM ";
        return switch (random.nextInt(8)) {
            case 0, 1 -> shown + "t JOIN u ON " + on + " AND $U WHERE $T";
            case 2 -> shown + "t LEFT JOIN u ON " + on + " AND $U WHERE $T";
            case 3 -> shown + "u LEFT JOIN t ON " + on + " AND $T WHERE $U";
            case 4 ->
                shown + "(SELECT * FROM t WHERE $T) t FULL JOIN (SELECT * FROM u WHERE $U) u ON t.p = u.p AND " + on;
            case 5 ->
                "SELECT t.id || ' ' || t.$C AS w FROM t WHERE $T AND " + pick(List.of("", "NOT "))
                        + "EXISTS (SELECT FROM u WHERE " + on + " AND $U)";
            case 6 ->
                "SELECT u.id || ' ' || u.$C AS w FROM u WHERE $U AND " + pick(List.of("", "NOT "))
                        + "EXISTS (SELECT FROM t WHERE " + on + " AND $T)";
            default ->
                "SELECT concat_ws(' ', u.id, count(*), max(t.$C)) AS w FROM t, u WHERE " + on
                        + " AND $T AND $U GROUP BY u.id";
        };
    }

    private String bound(String low, String high, String mayBeOpen) {
        String test = low + pick(List.of(" < ", " <= ")) + high;
        return switch (random.nextInt(8)) {
            case 0, 1 -> "(%s IS NULL OR %s)".formatted(mayBeOpen, test);
            case 2 -> "(%s IS NULL OR %s OR %s IS NULL)".formatted(low, test, high);
            default -> test;
        };
    }

    private String toTheLatest() {
        Range times = pick(TIMES);
        boolean back = random.nextInt(3) > 0;
        String test = times.start + (back ? " <" : " >") + pick(List.of("= ", " ")) + times.point;
        String gap = times.point.equals("t.ts") ? "INTERVAL '2 days'" : "3";
        String age = times.start + (back ? " > %s - %s" : " < %s + %s").formatted(times.point, gap);
        // The rest must stay as they are: the farthest row is wanted, or another condition can rule the nearest out.
        boolean nearest = random.nextInt(8) > 0;
        String on = String.join(
                " AND ",
                pick(KEYS),
                test,
                "$U",
                pick(List.of("u.id % 3 <> t.id % 3", age, age, "true", "true", "true", "true")));
        String order = times.start + (back == nearest ? " DESC" : "") + pick(List.of(", u.id", ", u.id DESC"));
        String extreme = (back == nearest ? "max(" : "min(") + times.start + ")";
        int places = pick(List.of(1, 1, 2, 3));
        String join = "t" + pick(List.of(" JOIN", " LEFT JOIN")) + " u ON " + on + " WHERE $T";
        return switch (random.nextInt(6)) {
            case 0 ->
                "SELECT concat_ws(' ', t.id, l.id, l.$C) AS w FROM t %s LATERAL (SELECT * FROM u WHERE %s ORDER BY %s LIMIT %d) l ON true WHERE $T"
                        .formatted(pick(List.of("JOIN", "LEFT JOIN")), on, order, places);
            case 1 ->
                "SELECT concat_ws(' ', t.id, (SELECT u.$C FROM u WHERE %s ORDER BY %s LIMIT 1)) AS w FROM t WHERE $T"
                        .formatted(on, order);
            case 2 ->
                "SELECT concat_ws(' ', t.id, o.id, o.$C) AS w FROM t JOIN u o ON o.p = t.p AND %s = (SELECT %s FROM u WHERE %s) WHERE $T"
                        .formatted(times.start.replace("u.", "o."), extreme, on);
            case 3 ->
                "SELECT DISTINCT ON (t.id) concat_ws(' ', t.id, u.id, u.$C) AS w FROM %s ORDER BY t.id, %s"
                        .formatted(join, order);
            case 4 -> "SELECT concat_ws(' ', t.a, %s) AS w FROM %s GROUP BY t.a".formatted(extreme, join);
            default ->
                "SELECT w || ' ' || place AS w FROM (SELECT concat_ws(' ', t.id, u.id, u.$C) AS w, %s() OVER (PARTITION BY t.id / 2 ORDER BY %s) AS place FROM %s) r WHERE place %s %d"
                        .formatted(
                                pick(List.of("rank", "dense_rank")),
                                random.nextBoolean() ? order : order.split(",", -1)[0],
                                join,
                                pick(List.of("<=", "=")),
                                places);
        };
    }

    /** Rows that tie look alike, and the branches' keys overlap. */
    private String overAUnion() {
        String second = pick(List.of(
                "SELECT p, a, $C FROM u WHERE $U",
                "SELECT p, id % 5, $C FROM t WHERE $T",
                "SELECT p, a, max($C) FROM u WHERE $U GROUP BY p, a, id / 9"));
        return """
                SELECT concat_ws(' ', p, a, c, turn, sum(turn) OVER (ORDER BY a, turn, p)) AS w FROM (
                SELECT *, row_number() OVER (PARTITION BY p ORDER BY a, c) AS turn
                FROM (SELECT p, a, $C AS c FROM t WHERE $T UNION ALL %s) e) r""".formatted(second);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
