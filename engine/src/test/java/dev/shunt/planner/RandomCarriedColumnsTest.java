package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.Widening;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.RandomSizes;
import dev.shunt.trace.WidenedRun;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Columns are carried through rankings, windows and joins, one edit after another, and the views stay equal to PostgreSQL's. Migrations
 * fail over, fall behind and are cancelled. {@code -Dshunt.fuzz.carried=N} runs more seeds, from {@code -Dshunt.fuzz.first} on.
 */
class RandomCarriedColumnsTest {
    private static final int EDITS = 6;
    private static final int IDS = 120;

    private static final String TABLES = """
            CREATE TABLE t (id INT PRIMARY KEY, p BOOLEAN, a INT, ts TIMESTAMP, b INT, c TEXT, d NUMERIC, e TIMESTAMP, f BOOLEAN, g TEXT, h INT,
                i INT, j TEXT, q INT, l NUMERIC, m INT, o TEXT);
            CREATE TABLE u (id INT PRIMARY KEY, a INT, b INT, name TEXT);
            """;

    private static final List<String> COLUMNS =
            List.of("b", "c", "d", "e", "f", "g", "h", "i", "j", "q", "l", "m", "o");

    /** What the columns are carried through. */
    private static final List<String> STEPS = List.of(
            "SELECT {all} FROM (SELECT *, row_number() OVER (PARTITION BY a, p ORDER BY ts DESC, id) AS n FROM {input}) r WHERE n <= 9",
            "SELECT {all} FROM (SELECT *, row_number() OVER (PARTITION BY id / 2 ORDER BY id) AS n FROM {input}) r WHERE n = 1",
            "SELECT id, p, rank() OVER (PARTITION BY p ORDER BY a, id)::int % 5 AS a, ts {carried} FROM {input}",
            "SELECT id, p, dense_rank() OVER (PARTITION BY p ORDER BY a)::int AS a, ts {carried} FROM {input}",
            "SELECT id, p, a, lag(ts) OVER (PARTITION BY a ORDER BY ts NULLS FIRST, id) AS ts {carried} FROM {input}",
            "SELECT id, p, (sum(a) OVER (ORDER BY id))::int % 7 AS a, ts {carried} FROM {input}",
            "SELECT id, p, a, ts {carried} FROM {input} i WHERE EXISTS (SELECT FROM u WHERE u.a = i.a AND u.b < i.id)",
            "SELECT id, p, a, ts {carried} FROM {input} i LEFT JOIN (SELECT id AS k, name FROM u) u ON k = i.a WHERE name IS DISTINCT FROM 'a'",
            "SELECT {all} FROM {input} WHERE id % 2 = 0 UNION ALL SELECT {all} FROM t WHERE id % 2 <> 0");

    private static final Map<String, AtomicInteger> REACHED = new TreeMap<>();

    private final List<String> carried = new ArrayList<>();
    private final List<String> steps = new ArrayList<>();
    private final RandomWrites writes = new RandomWrites(IDS);
    private String filter = "true";
    private String kind = "p";
    private Random random;

    static IntStream seeds() {
        return EditedUnderWrites.seeds("shunt.fuzz.carried", 16);
    }

    @AfterAll
    static void eachWayWasReached() {
        System.out.println(REACHED);
        assertThat(REACHED)
                .containsKeys(
                        "a Ranking gains columns",
                        "a Index gains columns",
                        "a store gains columns again",
                        "a widened store is forked",
                        "a fork gains columns",
                        "an unread column is kept",
                        "columns are gained with failovers",
                        "columns are gained while falling behind",
                        "a run is kept");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void staysEqualToPostgres(int seed) throws SQLException {
        random = new Random(new Random(seed).nextLong());
        IntStream.range(0, 2 + random.nextInt(2)).forEach(_ -> steps.add(pick(STEPS)));
        carry(seed % 3 == 0 ? 7 : 2);
        // Every fifth graph starts as the last release stored it.
        var level = new AtomicInteger(seed % 5 == 4 ? 5 : Widening.FEATURE_LEVEL);
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, TABLES);
            try (var rig =
                    new PlannerRig(postgres, List.of(new SourceFile("t.sql", TABLES)), new Planner(level::get))) {
                rig.sized(RandomSizes.of(seed));
                boolean failsOver = seed % 2 == 0;
                if (failsOver) {
                    rig.failOverBetweenRanges();
                }
                rig.epoch(writes.next(rig.live().catalog(), 2 * IDS), 0);
                for (int edit = 0; edit <= EDITS; edit++) {
                    migrate(rig, level.get(), failsOver);
                    level.set(edit > 0 ? Widening.FEATURE_LEVEL : level.get());
                    edit();
                }
            }
        }
    }

    private void edit() {
        int choice = random.nextInt(10);
        if (choice < 7) {
            carry(1 + random.nextInt(2));
        }
        if ((choice == 7 || random.nextInt(4) == 0) && carried.size() > 2) {
            carried.remove(random.nextInt(carried.size() - 1));
        }
        if (choice >= 5 && random.nextBoolean()) {
            filter = pick(List.of("true", "a <> 3", "id % 7 > 0", "ts IS NOT NULL"));
        }
        if (random.nextInt(4) == 0) {
            kind = "CASE WHEN %s IS NULL AND id %% 3 = 0 THEN NOT p ELSE p END".formatted(pick(carried));
        }
    }

    private void carry(int count) {
        var others = new ArrayList<>(COLUMNS);
        others.removeAll(carried);
        Collections.shuffle(others, random);
        others.stream().limit(count).forEach(carried::add);
    }

    private String views() {
        String columns = carried.stream().map(column -> ", " + column).collect(Collectors.joining());
        var queries = new ArrayList<>(List.of("SELECT {all} FROM t WHERE " + filter));
        queries.addAll(steps);
        String last = "v" + steps.size();
        queries.add("SELECT u.name, i.* FROM %s i JOIN u ON u.a = i.a".formatted(last));
        queries.add("SELECT %s AS kind, count(*) AS n, count(%s) AS given, max(ts) AS latest FROM %s GROUP BY 1"
                .formatted(
                        carried.stream().anyMatch(each -> kind.contains(" " + each + " ")) ? kind : "p",
                        carried.getLast(),
                        last));
        queries.add("SELECT a, max(id) AS id FROM %s GROUP BY a".formatted(last));
        return IntStream.range(0, queries.size())
                .mapToObj(view -> "CREATE MATERIALIZED VIEW v%d AS %s;\n"
                        .formatted(view, queries.get(view).replace("{input}", "v" + (view - 1))))
                .collect(Collectors.joining())
                .replace("{all}", "id, p, a, ts {carried}")
                .replace("{carried}", columns);
    }

    private void migrate(PlannerRig rig, int level, boolean failsOver) throws SQLException {
        String views = views();
        Plan plan = rig.begin(
                List.of(new SourceFile("t.sql", TABLES + views)),
                random.nextBoolean() ? PlannerRig.USUAL : PlannerRig.RETAINING);
        boolean widens = note(plan);
        assertThat(widens && level < Widening.FEATURE_LEVEL).isFalse();
        reach("columns are gained with failovers", widens && failsOver);
        for (int epoch = 0; epoch < 5; epoch++) {
            List<PlannerRig.Write> some = writes.next(rig.live().catalog(), 6);
            if (!failsOver && epoch > 0 && random.nextInt(8) == 0) {
                reach("columns are gained while falling behind", widens);
                rig.missedEpoch(some, 20);
            } else {
                rig.epoch(some, random.nextInt(40));
            }
        }
        rig.verify("on the way to\n" + views);
        if (!rig.live().views().isEmpty() && random.nextInt(8) == 0) {
            rig.cancel();
        } else {
            rig.fill();
            rig.swap(plan);
            reach("a run is kept", widens && rig.runs().anyMatch(WidenedRun.class::isInstance));
        }
        for (int step = 0; step < 4; step++) {
            int from = random.nextInt(IDS);
            rig.epoch(
                    random.nextInt(8) == 0
                            ? List.of(new PlannerRig.Write(
                                    "t", "DELETE FROM t WHERE id BETWEEN %d AND %d".formatted(from, from + 30)))
                            : writes.next(rig.live().catalog(), pick(List.of(1, 1, 4, 40))),
                    0);
            rig.verify("at step " + step + " after\n" + views);
            if (step == 1) {
                rig.release();
            }
        }
    }

    /** Returns whether a store gains columns. */
    private static boolean note(Plan plan) {
        boolean widens = false;
        for (Store store : plan.transition().stores()) {
            if (store instanceof Store.Derived derived && derived.widenedFrom().isPresent()) {
                widens = true;
                var narrower = (Store.Derived)
                        plan.transition().storesById().get(derived.widenedFrom().get());
                reach("a " + store.getClass().getSimpleName() + " gains columns", true);
                reach("a store gains columns again", narrower.widening().isPresent());
                int labelled = plan.next().labels().stream()
                        .filter(label -> label.store().equals(store.id()))
                        .mapToInt(label -> label.columns().size())
                        .sum();
                reach(
                        "an unread column is kept",
                        labelled < derived.inputs().getFirst().flow().columns().size());
                reach("a fork gains columns", narrower.forkOf().isPresent());
            } else if (store instanceof Store.Derived derived) {
                reach(
                        "a widened store is forked",
                        derived.widening().isPresent() && derived.forkOf().isPresent());
            }
        }
        return widens;
    }

    private static void reach(String way, boolean isReached) {
        if (isReached) {
            REACHED.computeIfAbsent(way, _ -> new AtomicInteger()).incrementAndGet();
        }
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
