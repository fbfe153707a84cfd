package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.WindowCall;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.RandomSizes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random stacks of windows and groups stay equal to PostgreSQL's, through writes, edits and failovers. Times repeat and may be NULL, and
 * partitions have a few rows or many pages. {@code -Dshunt.fuzz.stacks=N} runs more seeds.
 */
class RandomStacksTest {
    private static final int SEEDS = Integer.getInteger("shunt.fuzz.stacks", 16);
    private static final int EDITS = 5;

    /** In this seed a window stops carrying a LEAD of numbers, and starts to carry a LAG of texts. */
    private static final int RECORD_OF_ANOTHER_TYPE = 5132;

    private static final String TABLE =
            "CREATE TABLE t (id INT PRIMARY KEY, p BOOLEAN, a INT, n NUMERIC, s TEXT, ts TIMESTAMP);\n";

    /** Each part of the graph, and what it may be. An edit draws a few anew, and every other one the filter, which forks the stack. */
    private static final Map<String, List<String>> CHOICES = new TreeMap<>(Map.ofEntries(
            Map.entry("filter", List.of("true", "true", "a <> 3", "id % 7 > 0")),
            Map.entry(
                    "gap",
                    List.of(
                            "a - lag(a) OVER w",
                            "a - lag(a, 3, 0) OVER w",
                            "lead(a) OVER w - a",
                            "a - min(a) OVER (w ROWS 5 PRECEDING)")),
            Map.entry("other", List.of("s", "lag(s) OVER w", "lead(s, 2, 'z') OVER w", "max(s) OVER w")),
            Map.entry("bound", List.of("0", "2", "5", "8")),
            Map.entry(
                    "number",
                    List.of(
                            "count(*) FILTER (WHERE gap IS NULL OR gap > {bound}) OVER w",
                            "sum(CASE WHEN gap > {bound} THEN 1 ELSE 0 END) OVER (w ROWS UNBOUNDED PRECEDING)",
                            "1 + count(*) FILTER (WHERE gap > {bound}) OVER ({partition} ORDER BY {time})",
                            "max(gap) OVER w",
                            "sum(CASE WHEN gap > {bound} THEN 1 END) OVER (w ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)",
                            "sum(sign(gap - {bound})::int) OVER w")),
            Map.entry(
                    "inner",
                    List.of(
                            "first_value(a) OVER whole",
                            "last_value(a) OVER whole",
                            "nth_value(gap, 2) OVER whole",
                            "lag(gap) OVER v",
                            "sum(gap) OVER v",
                            "row_number() OVER v",
                            "max(a) OVER (v GROUPS BETWEEN 1 PRECEDING AND 2 FOLLOWING)")),
            Map.entry(
                    "extra",
                    List.of("n", "sum(n) OVER v", "first_value(n) OVER whole", "avg(a) OVER (v ROWS 3 PRECEDING)")),
            Map.entry("by", List.of("", "", ", x")),
            Map.entry("finer", List.of("spell", "spell", "spell", "spell, s", "ts::date")),
            Map.entry(
                    "totals",
                    List.of(
                            "min(ts), sum(x)",
                            "max(id), count(DISTINCT other)",
                            "sum(y), min(other), count(*)",
                            "count(DISTINCT a), max(ts), count(DISTINCT x) FILTER (WHERE p) AS picked",
                            "sum(a)"))));

    private static final String VIEWS = """
            CREATE MATERIALIZED VIEW gaps AS SELECT *, {gap} AS gap, {other} AS other FROM {rows} WHERE {filter}
              WINDOW w AS ({partition} ORDER BY {time}, id);
            CREATE MATERIALIZED VIEW numbered AS SELECT *, {number} AS spell FROM gaps WINDOW w AS ({partition} ORDER BY {time}, id);
            CREATE MATERIALIZED VIEW ends AS SELECT *, {inner} AS x, {extra} AS y FROM numbered
              WINDOW v AS (PARTITION BY {key} {finer} ORDER BY {time}, id),
                whole AS (v ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING);
            CREATE MATERIALIZED VIEW spells AS SELECT spell, {totals} FROM ends GROUP BY {key} spell {by};
            CREATE MATERIALIZED VIEW lengths AS SELECT max(last), sum(kinds), count(*) FROM
              (SELECT max(ts) AS last, count(DISTINCT s) AS kinds FROM numbered GROUP BY {key} spell) each_spell;
            CREATE MATERIALIZED VIEW by_result AS SELECT x, count(*), sum(gap) FROM ends GROUP BY x;
            """;

    private static final AtomicInteger DEEP_STACKS = new AtomicInteger();
    private static final AtomicInteger CALLS_CHANGED_IN_PLACE = new AtomicInteger();
    private static final AtomicInteger SHORT_RUNS = new AtomicInteger();
    private static final AtomicInteger FORKED_STACKS = new AtomicInteger();

    static IntStream seeds() {
        return IntStream.concat(
                EditedUnderWrites.seeds("shunt.fuzz.stacks", SEEDS), IntStream.of(RECORD_OF_ANOTHER_TYPE));
    }

    @AfterAll
    static void stacksWereReached() {
        assertThat(List.of(DEEP_STACKS, CALLS_CHANGED_IN_PLACE, FORKED_STACKS, SHORT_RUNS))
                .allMatch(count -> count.get() >= SEEDS / 4);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void staysEqualToPostgres(int seed) throws SQLException {
        var random = new Random(new Random(seed).nextLong());
        var parts = new TreeMap<String, String>();
        String key = pick(random, List.of("", "p", "p", "a % 4", "id / 12"));
        parts.put(
                "rows",
                pick(
                        random,
                        List.of(
                                "t",
                                "t",
                                "(SELECT * FROM t UNION ALL SELECT -1 - id % 1000, p, 3, n, s, ts FROM t WHERE a < 3 AND id BETWEEN 0 AND 999) u")));
        parts.put("key", key.isEmpty() ? "" : key + ",");
        parts.put("partition", key.isEmpty() ? "" : "PARTITION BY " + key);
        parts.put("time", pick(random, List.of("ts", "ts", "ts DESC", "ts NULLS FIRST", "id / 9")));
        CHOICES.forEach((part, choices) -> parts.put(part, pick(random, choices)));
        // Every fourth graph starts as the last release stored it.
        var level = new AtomicInteger(seed % 4 == 3 ? 5 : WindowStack.FEATURE_LEVEL);
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, TABLE);
            try (var rig = new PlannerRig(postgres, List.of(new SourceFile("t.sql", TABLE)), new Planner(level::get))) {
                rig.sized(RandomSizes.of(seed));
                if (random.nextBoolean()) {
                    rig.failOverBetweenRanges();
                }
                var writes = new RandomWrites(300);
                rig.epoch(writes.next(rig.live().catalog(), 150), 0);
                for (int edit = 0; edit <= EDITS; edit++) {
                    migrate(rig, viewsOf(parts), random, writes, level.get());
                    readPartOfAPartition(rig, key, parts.get("time"), random);
                    level.set(edit > 0 ? WindowStack.FEATURE_LEVEL : level.get());
                    for (String before = viewsOf(parts); viewsOf(parts).equals(before) || random.nextInt(3) == 0; ) {
                        String part = edit % 2 == 1 && viewsOf(parts).equals(before)
                                ? "filter"
                                : pick(random, List.copyOf(CHOICES.keySet()));
                        parts.put(part, pick(random, CHOICES.get(part)));
                    }
                }
            }
        }
    }

    private static void migrate(PlannerRig rig, String views, Random random, RandomWrites writes, int level)
            throws SQLException {
        GraphVersion live = rig.live();
        Plan plan = rig.begin(List.of(new SourceFile("t.sql", TABLE + views)), PlannerRig.USUAL);
        note(live, plan, level);
        rig.epoch(writes.next(live.catalog(), 10), 7);
        rig.verify("on the way to\n" + views);
        if (!live.views().isEmpty() && random.nextInt(6) == 0) {
            rig.cancel();
        } else {
            rig.fill();
            rig.swap(plan);
        }
        for (int step = 0; step < 3; step++) {
            int from = random.nextInt(300);
            rig.epoch(
                    random.nextInt(8) == 0
                            ? List.of(new PlannerRig.Write(
                                    "t", "DELETE FROM t WHERE id BETWEEN %d AND %d".formatted(from, from + 80)))
                            : writes.next(live.catalog(), pick(random, List.of(1, 1, 4, 60))),
                    0);
            rig.verify("at step " + step + " after\n" + views);
            if (step == 1) {
                rig.release();
            }
        }
    }

    /** In a CASE, the same condition narrows nothing. */
    private static void readPartOfAPartition(PlannerRig rig, String key, String order, Random random) {
        List<List<String>> times = rig.read("(SELECT ts FROM t WHERE ts IS NOT NULL) present");
        for (int read = 0; read < 6 && !times.isEmpty(); read++) {
            String condition = (key.isEmpty() ? "" : key + (key.equals("p") ? " = true AND " : " = 2 AND "))
                    + Stream.generate(() -> (order.startsWith("ts")
                                            ? "ts %s '" + pick(random, times).getFirst() + "'"
                                            : "id / 9 %s " + random.nextInt(35))
                                    .formatted(pick(random, List.of("=", "<", "<=", ">", ">="))))
                            .limit(1 + random.nextInt(2))
                            .collect(Collectors.joining(" AND "));
            String view = pick(random, List.of("gaps", "numbered", "ends"));
            assertThat(rig.read(view + " WHERE " + condition))
                    .as("%s WHERE %s", view, condition)
                    .containsExactlyInAnyOrderElementsOf(
                            rig.read(view + " WHERE CASE WHEN " + condition + " THEN id END = id"));
        }
    }

    private static void note(GraphVersion live, Plan plan, int level) {
        for (Store store : plan.transition().stores()) {
            if (store instanceof Store.Ranking ranking && ranking.sortsInPlace().isPresent()) {
                assertThat(level).isEqualTo(WindowStack.FEATURE_LEVEL);
                boolean isDeep = ranking.stack().stream()
                        .flatMap(stack -> stack.calls().stream())
                        .anyMatch(call -> !call.within().isEmpty());
                DEEP_STACKS.addAndGet(isDeep ? 1 : 0);
                SHORT_RUNS.addAndGet(
                        ranking.calls().stream().anyMatch(call -> call.kind() == WindowCall.Kind.REPEATS) ? 1 : 0);
                FORKED_STACKS.addAndGet(isDeep && ranking.forkOf().isPresent() ? 1 : 0);
                CALLS_CHANGED_IN_PLACE.addAndGet(
                        live.dataflow().storesById().get(store.id()) instanceof Store.Ranking old
                                        && !old.stack().equals(ranking.stack())
                                ? 1
                                : 0);
            }
        }
    }

    private static String viewsOf(Map<String, String> parts) {
        String text = VIEWS;
        while (text.contains("{")) {
            for (Map.Entry<String, String> part : parts.entrySet()) {
                text = text.replace("{" + part.getKey() + "}", part.getValue());
            }
        }
        return text;
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
