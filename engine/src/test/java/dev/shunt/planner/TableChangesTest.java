package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.planner.PlannerRig.Write;
import dev.shunt.planner.tables.RefitPlanning;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.RandomSizes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tables that change under random writes, failovers and missed epochs. PostgreSQL says which rows do not fit, and what all views hold. */
class TableChangesTest {
    private static final int FIRST = Integer.getInteger("tables.first", 1);
    private static final int SEEDS = Integer.getInteger("tables.seeds", 4);
    private static final PlanOptions CAREFUL = new PlanOptions(false, false, false, Optional.empty());
    private static final String COLUMNS = "id INT, k INT NOT NULL, x BIGINT, n NUMERIC(7,2), s TEXT, PRIMARY KEY (id)";
    private static final String REST = """
            CREATE TABLE u (id INT PRIMARY KEY, t INT);
            CREATE MATERIALIZED VIEW plain AS SELECT * FROM t;
            CREATE MATERIALIZED VIEW totals AS SELECT k, count(x) AS xs, count(s) AS ss, sum(n) AS n, max(x) AS most FROM t GROUP BY k;
            CREATE MATERIALIZED VIEW keyed AS SELECT x, s, count(*) AS n FROM t GROUP BY x, s;
            CREATE MATERIALIZED VIEW looked_up AS SELECT t.k, count(*) AS n FROM u JOIN t ON t.id::int = u.t GROUP BY t.k;
            CREATE MATERIALIZED VIEW by_k AS SELECT u.id, t.s FROM u LEFT JOIN t ON t.k = u.t;
            CREATE MATERIALIZED VIEW looking AS SELECT u.t, sum(t.n) AS n FROM t JOIN u ON u.id = t.k GROUP BY u.t;
            CREATE MATERIALIZED VIEW ranked WITH (changelog = '1 h') AS SELECT id, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t;
            """;

    enum Edit {
        NOT_NULL("x BIGINT", "x BIGINT NOT NULL", ChangeClass.BACKFILL, "x IS NULL"),
        NARROWER_INTEGER("x BIGINT", "x SMALLINT", ChangeClass.BACKFILL, "x > 32767"),
        NARROWER_KEY("id INT", "id SMALLINT", ChangeClass.BACKFILL, "FALSE"),
        SHORTER_TEXT("s TEXT", "s VARCHAR(1)", ChangeClass.BACKFILL, "length(s) > 1"),
        PADDED_TEXT("s TEXT", "s CHAR(2)", ChangeClass.BACKFILL, "length(s) > 2"),
        FEWER_DECIMALS("n NUMERIC(7,2)", "n NUMERIC(7,1)", ChangeClass.BACKFILL, "n <> round(n, 1)"),
        FEWER_DIGITS("n NUMERIC(7,2)", "n NUMERIC(3,2)", ChangeClass.BACKFILL, "n >= 10"),
        TO_TEXT("x BIGINT", "x TEXT", ChangeClass.METADATA, "FALSE"),
        FROM_TEXT("s TEXT", "s INT NOT NULL", ChangeClass.BACKFILL, "s IS NULL OR s = 'abc'"),
        KEY_TO_TEXT("id INT", "id TEXT", ChangeClass.GREEN, "FALSE"),
        LONGER_KEY("KEY (id)", "KEY (k, id)", ChangeClass.GREEN, "FALSE"),
        NULLABLE_KEY("KEY (id)", "KEY (s, id)", ChangeClass.GREEN, "s IS NULL"),
        OTHER_KEY("KEY (id)", "KEY (k)", ChangeClass.GREEN, "id NOT IN (SELECT max(id) FROM t GROUP BY k)"),
        KEY_AND_TYPE(
                "s TEXT, PRIMARY KEY (id)",
                "s INT, PRIMARY KEY (n, k)",
                ChangeClass.GREEN,
                "s = 'abc' OR n IS NULL OR id NOT IN (SELECT min(id) FROM t GROUP BY n, k)");

        private final String columns;
        private final ChangeClass cost;
        private final String misfits;

        Edit(String old, String replacement, ChangeClass cost, String misfits) {
            columns = COLUMNS.replace(old, replacement);
            this.cost = cost;
            this.misfits = misfits;
        }
    }

    private static Connection postgres;

    @BeforeAll
    static void connect() throws SQLException {
        postgres = Postgres.shared().freshDatabase();
    }

    @AfterAll
    static void disconnect() throws SQLException {
        postgres.close();
    }

    @ParameterizedTest
    @EnumSource
    void aTableChangesAndGoesBackOnceItsRowsFit(Edit edit) throws SQLException {
        for (int seed = FIRST; seed < FIRST + SEEDS; seed++) {
            var random = new Random(31L * seed + edit.ordinal());
            try (PlannerRig rig = start(seed, random)) {
                Plan plan = rig.begin(graph(edit.columns), PlannerRig.RETAINING);
                assertThat(plan.tables().getFirst().changeClass()).isEqualTo(edit.cost);
                fillUnderWrites(rig, seed, () -> writes(random, 6));
                for (int epoch = 0; epoch < 3; epoch++) {
                    requireVerdict(rig.epoch(writes(random, 6), 0).failures(), plan, edit.misfits);
                    List<Write> mend = List.of(new Write("t", "DELETE FROM t WHERE " + edit.misfits));
                    requireVerdict(rig.epoch(mend, 0).failures(), plan, edit.misfits);
                }
                rig.verify("before the swap of seed " + seed);
                swap(rig, plan, edit.columns);
                rig.epoch(
                        List.of(
                                new Write("t", "DELETE FROM t WHERE k = 2"),
                                new Write("t", "UPDATE t SET x = '7' WHERE k = 3")),
                        0);
                rig.verify("after the swap of seed " + seed);

                Plan back = rig.begin(graph(COLUMNS), PlannerRig.USUAL);
                assertThat(rig.fill().failures()).isEmpty();
                swap(rig, back, COLUMNS);
                rig.epoch(writes(random, 20), 0);
                rig.verify("back again, of seed " + seed);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 6, 8})
    void aTableIsSplitByItsKeyAndByAnotherAndMergedAgain(int seed) throws SQLException {
        String parts = """
                CREATE TABLE t (id INT PRIMARY KEY, k INT NOT NULL, x BIGINT);
                CREATE TABLE notes /* split from t */ (id INT PRIMARY KEY, s TEXT);
                CREATE TABLE prices /* a comment */ /* split from t */ (x BIGINT PRIMARY KEY, n NUMERIC(7,2));
                CREATE TABLE u (id INT PRIMARY KEY, t INT);
                CREATE MATERIALIZED VIEW totals AS
                  SELECT k, count(s) AS ss, sum(n) AS n FROM t JOIN notes USING (id) LEFT JOIN prices USING (x) GROUP BY k;
                CREATE MATERIALIZED VIEW plain AS SELECT * FROM prices;
                """;
        String misfits =
                "(x IS NULL AND n IS NOT NULL) OR EXISTS (SELECT FROM t o WHERE o.x = t.x AND o.id < t.id AND o.n IS DISTINCT FROM t.n)";
        var random = new Random(seed);
        try (PlannerRig rig = start(seed, random)) {
            GraphVersion whole = rig.live();
            Plan split = rig.begin(List.of(new SourceFile("graph.sql", parts)), CAREFUL);
            fillUnderWrites(rig, seed, () -> writes(random, 6));
            requireVerdict(rig.epoch(writes(random, 6), 0).failures(), split, misfits);
            requireVerdict(
                    rig.epoch(List.of(new Write("t", "DELETE FROM t WHERE " + misfits)), 0)
                            .failures(),
                    split,
                    misfits);
            rig.swap(split);
            Postgres.execute(postgres, """
                    CREATE TABLE notes AS SELECT id, s FROM t;
                    CREATE TABLE prices AS SELECT DISTINCT x, n FROM t WHERE x IS NOT NULL;
                    ALTER TABLE t DROP s, DROP n""");
            rig.epoch(List.of(new Write("notes", "DELETE FROM notes WHERE id % 5 = 0")), 0);
            rig.verify("after the split");

            Plan back = rig.begin(Reversal.sources(rig.live(), whole), CAREFUL);
            fillUnderWrites(
                    rig,
                    seed,
                    () -> List.of(
                            new Write("t", "DELETE FROM t WHERE id = " + random.nextInt(50)),
                            new Write("prices", "UPDATE prices SET n = n + 1 WHERE x = " + random.nextInt(12))));
            assertThat(rig.epoch(List.of(new Write("notes", "INSERT INTO notes VALUES (99, 'alone')")), 0)
                            .failures())
                    .anySatisfy(failure -> assertThat(failure.message()).contains("has no row in t"));
            List<Write> mend = List.of(
                    new Write("notes", "DELETE FROM notes WHERE id NOT IN (SELECT id FROM t)"),
                    new Write("prices", "DELETE FROM prices WHERE NOT EXISTS (SELECT FROM t WHERE t.x = prices.x)"));
            assertThat(rig.epoch(mend, 0).failures()).isEmpty();
            rig.swap(back);
            Postgres.execute(postgres, """
                    ALTER TABLE t ADD n NUMERIC(7,2), ADD s TEXT;
                    UPDATE t SET n = (SELECT n FROM prices WHERE prices.x = t.x), s = (SELECT s FROM notes WHERE notes.id = t.id)""");
            rig.epoch(writes(random, 10), 0);
            rig.verify("after the merge");

            assertThat(new Planner()
                            .plan(rig.live(), Reversal.sources(rig.live(), split.next()), CAREFUL, 10_000)
                            .work())
                    .containsKeys("notes", "prices");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TEXT | INT | 007 | true
            TEXT | INT | 7.5 | false
            TEXT | BOOLEAN | t | true
            TEXT | NUMERIC(9,2) | 1.5 | true
            TEXT | NUMERIC(9,2) | 1.005 | false
            TEXT | REAL | 1.50 | true
            TEXT | REAL | 16777217 | false
            TEXT | DOUBLE PRECISION | 0.30000000000000004 | true
            TEXT | DOUBLE PRECISION | 9007199254740993 | false
            TEXT | DATE | 2026-03-02 00:00 | true
            TEXT | DATE | 2026-03-02 10:00 | false
            TEXT | DATE | 2026-03-02 05:00+05 | false
            TEXT | DATE | March 2, 2026 | true
            INTERVAL | TIME | 10:00 | true
            INTERVAL | TIME | 1 day -14:00 | false
            TEXT | TIMESTAMP | 2026-03-02T10:00Z | true
            TEXT | TIMESTAMP | 2026-03-02 05:00 Europe/London | false
            TEXT | TIME | 10:00 | true
            TEXT | TIME | 2026-03-02 10:00 | false
            TEXT | TIME | 10:00+05 | false
            TEXT | TIMESTAMP | 2026-03-02T10:00 | true
            TEXT | TIMESTAMP | 2026-03-02 10:00+05 | false
            TEXT | TIMESTAMPTZ | 2026-03-02 10:00+05 | true
            TEXT | TIMESTAMPTZ | 2026-03-02 10:00:00.1234567 | false
            JSON | JSONB | {"a": 1} | true
            JSON | JSONB | {"a": 1, "a": 2} | false
            JSONB | JSON | {"a": 1} | true
            TEXT | JSON | {"a":1} | true
            TEXT | JSON | { | false
            """)
    void textFitsOnlyIfNothingOfItIsLost(String from, String to, String value, boolean fits) throws SQLException {
        String table = "CREATE TABLE t (id INT PRIMARY KEY, v %s);";
        try (PlannerRig rig = start(table.formatted(from), "(1, '%s')".formatted(value))) {
            rig.begin(text(table.formatted(to)), PlannerRig.USUAL);

            assertThat(rig.fill().failures()).hasSize(fits ? 0 : 1);
        }
    }

    @Test
    void aSplitSaysWhenItFindsNoRowsAndKeepsNoColumnWhoseRowsNoLongerMatch() {
        var planner = new Planner();
        String whole = "CREATE TABLE t (id INT PRIMARY KEY, team TEXT, name TEXT);";
        String part = "CREATE TABLE teams /* split from %s */ (team INT PRIMARY KEY, name TEXT);";
        GraphVersion live = planner.plan(GraphVersion.EMPTY, List.of(new SourceFile("t.sql", whole)), CAREFUL, 1)
                .next();
        Function<String, Plan> plan = sql -> planner.plan(live, List.of(new SourceFile("t.sql", sql)), CAREFUL, 9);

        assertThat(plan.apply(whole + part.formatted("tt")).tables().getFirst().reason())
                .contains("empty, as no live table tt");
        assertThatThrownBy(() -> plan.apply(whole.replace(", name TEXT", "") + part.formatted("t")))
                .hasMessageContaining("Dropping column t.name");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INTERVAL | 1 month | 30 days | false
            INTERVAL | 1 month | 1 mon | true
            NUMERIC | 1.0 | 1.000 | false
            NUMERIC(5,1) | 1.0 | 1.000 | true
            NUMERIC[] | {1.0} | {1.000} | false
            JSONB | [1.0] | [1.000] | false
            DOUBLE PRECISION | 0 | -0 | false
            """)
    void aSplitKeepsOneOfTwoValuesOnlyIfTheyAreTheSame(String type, String one, String other, boolean fits)
            throws SQLException {
        String whole = "CREATE TABLE t (id INT PRIMARY KEY, k INT, v %s);".formatted(type);
        try (PlannerRig rig = start(whole, "(1, 5, '%s'), (2, 5, '%s')".formatted(one, other))) {
            rig.begin(
                    text("CREATE TABLE t (id INT PRIMARY KEY, k INT);"
                            + "CREATE TABLE part /* split from t */ (k INT PRIMARY KEY, v %s)".formatted(type)),
                    CAREFUL);

            assertThat(rig.fill().failures().isEmpty()).isEqualTo(fits);
        }
    }

    @Test
    void aColumnThatMovesToATableWithoutAKeyIsALoss() {
        GraphVersion live = after(GraphVersion.EMPTY, text("CREATE TABLE t (payer TEXT, amount INT)"));

        assertThatThrownBy(() -> after(
                        live, text("CREATE TABLE t (payer TEXT); CREATE TABLE a /* split from t */ (amount INT)")))
                .hasMessageContaining("Dropping column t.amount");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE names /* split from t */ (id INT PRIMARY KEY, name TEXT);",
                "CREATE TABLE t (id INT PRIMARY KEY, full_name /* renamed from name */ TEXT);",
                "CREATE TABLE t (uid /* renamed from id */ INT PRIMARY KEY, name TEXT);"
            })
    void theRevertOfASplitBringsEveryValueBack(String otherHalf) throws SQLException {
        String whole = "CREATE TABLE t (id INT PRIMARY KEY, name TEXT, bio TEXT);";
        String view = "CREATE MATERIALIZED VIEW plain AS SELECT * FROM t;";
        try (PlannerRig rig = start(whole, "(1, 'ann', 'hers'), (2, 'bob', 'his')")) {
            GraphVersion first = rig.live();
            migrate(
                    rig,
                    text("CREATE TABLE bios /* split from t */ (id INT PRIMARY KEY, bio TEXT);" + otherHalf),
                    PlannerRig.USUAL);
            GraphVersion halves = rig.live();

            migrate(rig, Reversal.sources(halves, first), CAREFUL);
            Plan again = new Planner().plan(rig.live(), Reversal.sources(rig.live(), halves), PlannerRig.USUAL, 10_000);
            migrate(rig, text(whole + view), CAREFUL);

            rig.verify("after the revert");
            assertThat(again.work()).containsKey("bios");
            assertThat(again.tables().toString().contains(" was ")).isEqualTo(otherHalf.contains("renamed"));
        }
    }

    @Test
    @ExpectedToFail(value = "A copied table is known only by its name", withExceptions = Refusal.class)
    void soDoesThatOfOneWhichRenamedTheTable() {
        GraphVersion first = after(GraphVersion.EMPTY, text("CREATE TABLE t (id INT PRIMARY KEY, bio TEXT)"));
        GraphVersion halves = after(first, text("""
                CREATE TABLE u /* renamed from t */ (id INT PRIMARY KEY);
                CREATE TABLE bios /* split from t */ (id INT PRIMARY KEY, bio TEXT)"""));

        assertThat(after(halves, Reversal.sources(halves, first)).catalog().tables())
                .containsOnlyKeys("t");
    }

    @Test
    @ExpectedToFail(
            value = "The revert's text still has the comment of the merge, which now counts as new",
            withExceptions = Refusal.class)
    void theDropOfATableThatWasOnceMergedIsReverted() {
        String bios = "CREATE TABLE bios (id INT PRIMARY KEY, bio TEXT);";
        GraphVersion both = after(
                GraphVersion.EMPTY,
                text(bios + "CREATE TABLE t /* merged with bios */ (id INT PRIMARY KEY, bio TEXT)"));
        GraphVersion dropped = new Planner()
                .plan(both, text(bios), new PlanOptions(false, false, true, Optional.empty()), 100)
                .next();

        assertThat(after(dropped, Reversal.sources(dropped, both)).catalog().tables())
                .containsKeys("t", "bios");
    }

    @Test
    void aNewTableIsNotLeftEmptyBesideOneThatItIsMergedWith() {
        String bios = "CREATE TABLE bios (id INT PRIMARY KEY, bio TEXT);";
        List<SourceFile> both = text(bios + "CREATE TABLE t /* merged with bios */ (id INT PRIMARY KEY, bio TEXT)");

        assertThatThrownBy(() -> after(after(GraphVersion.EMPTY, text(bios)), both))
                .hasMessageContaining("Cannot merge t with bios");
        assertThat(after(GraphVersion.EMPTY, both).catalog().tables()).containsKeys("t", "bios");
    }

    private static GraphVersion after(GraphVersion live, List<SourceFile> sources) {
        return new Planner()
                .plan(live, sources, CAREFUL, 1 + 100 * (int) live.number())
                .next();
    }

    private static void migrate(PlannerRig rig, List<SourceFile> sources, PlanOptions options) throws SQLException {
        Plan plan = rig.begin(sources, options);
        assertThat(rig.fill().failures()).isEmpty();
        rig.swap(plan);
    }

    private static List<SourceFile> text(String sql) {
        return List.of(new SourceFile("t.sql", sql));
    }

    private static PlannerRig start(String table, String rows) throws SQLException {
        Postgres.execute(
                postgres,
                "DROP SCHEMA public CASCADE; CREATE SCHEMA public; " + table + "INSERT INTO t VALUES " + rows);
        return new PlannerRig(postgres, text(table));
    }

    private static PlannerRig start(int seed, Random random) throws SQLException {
        Postgres.execute(
                postgres,
                "DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE t (%s); %s"
                        .formatted(COLUMNS, REST.lines().findFirst().orElseThrow()));
        var rig = new PlannerRig(postgres, graph(COLUMNS));
        rig.sized(RandomSizes.of(seed));
        rig.epoch(writes(random, 60), 0);
        return rig;
    }

    private static void fillUnderWrites(PlannerRig rig, int seed, Supplier<List<Write>> writes) throws SQLException {
        if (seed % 2 == 0) {
            rig.failOverBetweenRanges();
        }
        for (int epoch = 0; epoch < 8; epoch++) {
            if (seed % 3 == 0 && (seed + epoch) % 4 == 0) {
                rig.missedEpoch(writes.get(), 4);
            } else {
                rig.epoch(writes.get(), 4);
            }
        }
        rig.fill();
    }

    private static void requireVerdict(List<RowFailure> failures, Plan plan, String misfits) throws SQLException {
        assertThat(failures.stream().map(RowFailure::check).anyMatch(RefitPlanning.checksOf(plan)::contains))
                .as("whether a row is reported, of %s", failures)
                .isEqualTo(!Postgres.query(postgres, "SELECT 1 FROM t WHERE " + misfits)
                        .isEmpty());
    }

    private static void swap(PlannerRig rig, Plan plan, String columns) throws SQLException {
        rig.swap(plan);
        Postgres.execute(postgres, """
                CREATE TABLE next (%s);
                INSERT INTO next SELECT r.* FROM t, json_populate_record(NULL::next, (
                    SELECT json_object_agg(key, rtrim(value)) FROM json_each_text(to_json(t)))) r;
                DROP TABLE t;
                ALTER TABLE next RENAME TO t;
                ALTER INDEX next_pkey RENAME TO t_pkey
                """.formatted(columns));
    }

    private static List<Write> writes(Random random, int count) {
        return Stream.generate(() -> write(random)).limit(count).toList();
    }

    private static Write write(Random random) {
        int id = random.nextInt(50);
        return switch (random.nextInt(8)) {
            case 0 -> new Write("t", "DELETE FROM t WHERE id = " + id);
            case 1, 2 ->
                new Write(
                        "u",
                        "INSERT INTO u VALUES (%d, %d) ON CONFLICT (id) DO UPDATE SET t = EXCLUDED.t"
                                .formatted(id % 12, random.nextInt(20)));
            default ->
                new Write(
                        "t",
                        ("INSERT INTO t VALUES (%d, %d, %s, %s, %s) ON CONFLICT (id) DO UPDATE"
                                        + " SET k = EXCLUDED.k, x = EXCLUDED.x, n = EXCLUDED.n, s = EXCLUDED.s")
                                .formatted(
                                        id,
                                        random.nextInt(random.nextBoolean() ? 4 : 30),
                                        oneOf(random, "1", "2", "3", "9", "10", "11", "40000", "NULL"),
                                        oneOf(random, "1", "1.5", "2", "2.5", "3", "1.25", "12", "NULL"),
                                        oneOf(random, "'1'", "'2'", "'3'", "'4'", "'5'", "'10'", "'abc'", "NULL")));
        };
    }

    private static String oneOf(Random random, String... values) {
        return values[random.nextInt(values.length)];
    }

    private static List<SourceFile> graph(String columns) {
        return List.of(new SourceFile("graph.sql", "CREATE TABLE t (%s);%n%s".formatted(columns, REST)));
    }
}
