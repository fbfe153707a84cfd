package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.PlannerRig.Write;
import dev.shunt.testing.Postgres;
import dev.shunt.value.SqlException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Base tables that are widened or renamed under their rows, and each premise of that. */
class BaseTablesTest {
    private static final PlanOptions CAREFUL = new PlanOptions(false, false, false, Optional.empty());
    private static final String TABLE = "CREATE TABLE t (id BIGINT PRIMARY KEY, k INT NOT NULL, x %s);";
    private static final String SUMS = """
            CREATE MATERIALIZED VIEW fine AS SELECT k, id % 3 AS j, SUM(x) AS total, AVG(x) AS mean FROM t GROUP BY 1, 2;
            CREATE MATERIALIZED VIEW coarse AS SELECT k, SUM(total) AS total FROM fine GROUP BY 1;
            CREATE MATERIALIZED VIEW whole AS SELECT SUM(total) AS total FROM coarse;
            CREATE MATERIALIZED VIEW joined AS SELECT t.k, SUM(c.total) AS total FROM coarse c JOIN t ON t.id = c.k GROUP BY 1;
            """;
    private static final String OTHERS = """
            CREATE MATERIALIZED VIEW plain AS SELECT * FROM t;
            CREATE MATERIALIZED VIEW extremes AS SELECT k, MIN(x) AS least, COUNT(DISTINCT x) AS n FROM t GROUP BY 1;
            CREATE MATERIALIZED VIEW keyed AS SELECT x, COUNT(*) AS n FROM t GROUP BY 1;
            CREATE MATERIALIZED VIEW pairs AS SELECT a.x, b.id FROM t a JOIN t b ON a.k = b.k AND a.x < b.x;
            CREATE MATERIALIZED VIEW unrelated AS SELECT k + 0.5 AS half, COUNT(*) AS n FROM t GROUP BY 1;
            """;

    private static Connection postgres;

    private final RandomWrites writes = new RandomWrites(60);

    @BeforeAll
    static void connect() throws SQLException {
        postgres = Postgres.shared().freshDatabase();
    }

    @AfterAll
    static void disconnect() throws SQLException {
        postgres.close();
    }

    @Test
    void sumsOfAnIntegerThatIsWidenedKeepTheirStateAndOutgrowABigint() throws SQLException {
        try (PlannerRig rig = start("INT NOT NULL", SUMS)) {
            assertThat(worked(widen(rig, "BIGINT NOT NULL", SUMS))).isEmpty();
            for (long value : List.of(Long.MAX_VALUE, -Long.MAX_VALUE, 1L)) {
                for (int part = 0; part < 2; part++) {
                    rig.epoch(
                            List.of(new Write("t", "UPDATE t SET x = %d WHERE id %% 4 = %d".formatted(value, part))),
                            0);
                    rig.verify("with " + value);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INT | NUMERIC
            INT NOT NULL | NUMERIC(12,2) NOT NULL > NUMERIC(14,4) NOT NULL > NUMERIC(20,4)
            SMALLINT | NUMERIC(7,2) > NUMERIC(30,2)
            INT | DOUBLE PRECISION
            DATE | TIMESTAMP
            """)
    void aColumnIsConvertedOnRead(String from, String widenings) throws SQLException {
        try (PlannerRig rig = start(from, OTHERS)) {
            for (String type : widenings.split(" > ", -1)) {
                assertThat(worked(widen(rig, type, OTHERS))).doesNotContain("t", "plain", "unrelated");
                rig.epoch(writes.next(rig.live().catalog(), 10), 0);
                rig.verify("as " + type);
            }
            rig.epoch(writes.deletes(rig.live().catalog()), 0);
            rig.verify("after deletes");
        }
    }

    @Test
    void aConvertedValueKeepsItsScaleWhenTheColumnHasNone() throws SQLException {
        try (PlannerRig rig = start("INT", "")) {
            widen(rig, "NUMERIC(12,2)", "");
            widen(rig, "NUMERIC", "CREATE MATERIALIZED VIEW plain AS SELECT * FROM t");
            rig.verify("without a scale");
        }
    }

    @Test
    void aRenamedTableAndItsRenamedColumnsKeepTheirRowsAndState() throws SQLException {
        String renamed =
                "CREATE TABLE u /* renamed from t */ (y /* Renamed From X */ INT, n /* renamed from id */ BIGINT PRIMARY KEY, k INT NOT NULL);"
                        + OTHERS.replaceAll("\\bt\\b", "u")
                                .replaceAll("\\bx\\b", "y")
                                .replace("b.id", "b.n");
        try (PlannerRig rig = start("INT", OTHERS)) {
            Plan plan = rig.begin(graph(renamed), CAREFUL);
            assertThat(worked(plan)).isEmpty();
            assertThat(plan.tables().getFirst().reason()).startsWith("it was t; y was x; n was id; ");
            rig.swap(plan);
            Postgres.execute(postgres, "CREATE TABLE u AS SELECT x AS y, id AS n, k FROM t");
            rig.epoch(List.of(new Write("u", "UPDATE u SET y = y + 1 WHERE n > 30")), 0);
            rig.verify("after the swap");

            assertThat(rig.begin(graph(renamed + " -- The comments may stay."), CAREFUL)
                            .tables())
                    .isEmpty();
        }
    }

    @Test
    void goingBackUndoesRenamesAndKeepsTheRows() throws SQLException {
        String renamed =
                "CREATE TABLE u /* renamed from t */ (id BIGINT PRIMARY KEY, k INT NOT NULL, \"Y y\" /* renamed from x */ INT)";
        try (PlannerRig rig = start("/* renamed from w */ INT", "")) {
            GraphVersion earlier = rig.live();
            rig.swap(rig.begin(graph(renamed), CAREFUL));

            Plan back = rig.begin(Reversal.sources(rig.live(), earlier), CAREFUL);
            rig.swap(back);

            assertThat(back.next().catalog().tables())
                    .isEqualTo(earlier.catalog().tables());
            rig.verify("after going back");
        }
    }

    @Test
    void goingBackTakesNoColumnForAnotherThatCameAsItWent() throws SQLException {
        try (PlannerRig rig = start("INT", "")) {
            GraphVersion earlier = rig.live();
            Plan plan = rig.begin(graph(TABLE.formatted("INT").replace(" x ", " y ")), PlannerRig.USUAL);

            assertThat(Reversal.sources(plan.next(), earlier)).isEqualTo(earlier.sources());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id INT PRIMARY KEY, x INT | id INT PRIMARY KEY, y INT | write /* renamed from OLD_NAME */
            id INT PRIMARY KEY, x INT | id INT PRIMARY KEY, y /* renamed from z */ INT | Dropping column t.x
            id INT PRIMARY KEY, x INT | id INT PRIMARY KEY, /* renamed from x */ y INT | Dropping column t.x
            id INT PRIMARY KEY, x INT | id INT PRIMARY KEY, y /* renamed from x */ INT, x INT | Cannot tell whether to rename column t.x to y
            id INT PRIMARY KEY, x INT, y INT | id INT PRIMARY KEY, y /* renamed from x */ INT | Cannot tell
            id INT PRIMARY KEY, x INT, y INT | id INT PRIMARY KEY, x /* renamed from y */ INT, y /* renamed from x */ INT | Cannot tell
            id INT PRIMARY KEY, x INT | id INT PRIMARY KEY, y /* renamed from x */ INT, z /* renamed from x */ INT | Cannot tell
            id INT PRIMARY KEY, x INT NOT NULL | id INT, y /* renamed from x */ INT PRIMARY KEY | key of t together with a name
            id INT PRIMARY KEY | id INT, x INT, PRIMARY KEY (id, x) | Give it a DEFAULT
            id INT PRIMARY KEY, x INT | id INT PRIMARY KEY, x DATE | no cast
            id INT PRIMARY KEY, x TIMESTAMP | id INT PRIMARY KEY, x TIME | no cast
            id INT PRIMARY KEY, x TIMESTAMP | id INT PRIMARY KEY, x TIMESTAMPTZ); SET TIME ZONE 'Asia/Tokyo'; CREATE TABLE u (id INT | time zone
            """)
    void whatCouldLoseOrMisnameAValueIsRefused(String before, String after, String message) {
        var planner = new Planner();
        Plan first = planner.plan(GraphVersion.EMPTY, graph("CREATE TABLE t (" + before + ")"), CAREFUL, 1);

        assertThatThrownBy(() -> planner.plan(first.next(), graph("CREATE TABLE t (" + after + ")"), CAREFUL, 9))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE a (id INT PRIMARY KEY); | CREATE TABLE t /* renamed from a */ (id INT PRIMARY KEY); | CREATE TABLE t /* renamed from a */ (id INT PRIMARY KEY); CREATE TABLE a (day DATE PRIMARY KEY);
            CREATE TABLE t (id INT PRIMARY KEY, x INT); | CREATE TABLE t (id INT PRIMARY KEY, y /* renamed from x */ INT); | CREATE TABLE t (id INT PRIMARY KEY, y /* renamed from x */ INT, x TEXT);
            """)
    void aCommentThatIsLiveDoesNotBlockPlansOnceTheOldNameIsUsedAgain(String first, String renamed, String reused) {
        String view = "CREATE MATERIALIZED VIEW v AS SELECT id % 2 AS k, count(*) AS n FROM t GROUP BY 1;";
        var planner = new Planner();
        GraphVersion live = GraphVersion.EMPTY;
        int free = 1;
        for (String sql : List.of(first, renamed, reused, reused + view)) {
            Plan plan = planner.plan(live, graph(sql), CAREFUL, free);
            live = plan.next();
            free = plan.nextFreeNumber();
        }

        String other = reused.replace("x TEXT", "x TEXT, z INT");
        assertThat(planner.plan(live, graph(other), CAREFUL, free).next().views())
                .isEmpty();
        List<StoreId> setAside = live.catalog().relations().get("v").stores().toList();
        Plan rebuild =
                new SetAsidePlanning(planner, live, List.of(setAside)).plan(live.sources(), CAREFUL, free, setAside);
        assertThat(rebuild.next().catalog().tables()).isEqualTo(live.catalog().tables());
    }

    /** The first three are applied in turn, and then the fourth is applied and reverted, back and forth. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE s.a (id INT) | CREATE TABLE s.b /* renamed from s.a */ (id INT) | ; CREATE TABLE s.a (n INT) | CREATE TABLE s.c /* renamed from s.b */ (id INT); CREATE TABLE s.a (n INT)
            CREATE TABLE a (id INT) | CREATE TABLE b /* renamed from a */ (id INT) | ; CREATE TABLE a (n INT) | CREATE TABLE b (id INT); CREATE TABLE a (n INT); CREATE VIEW v AS SELECT 1
            CREATE TABLE t (x INT) | CREATE TABLE t (y /* renamed from x */ INT) | , x INT) | CREATE TABLE t (y /* renamed from x */ INT, x INT); CREATE VIEW v AS SELECT 1
            """)
    void norDoesItAfterGoingBack(String first, String renamed, String reuse, String later) {
        String reused = (reuse.startsWith(",") ? renamed.substring(0, renamed.length() - 1) : renamed) + reuse;
        var planner = new Planner();
        var versions = new ArrayList<>(List.of(GraphVersion.EMPTY));
        Consumer<List<SourceFile>> apply =
                files -> versions.add(planner.plan(versions.getLast(), files, CAREFUL, 100 * versions.size())
                        .next());
        List.of(first, renamed, reused, later).forEach(sql -> apply.accept(graph(sql)));
        for (int revert = 0; revert < 3; revert++) {
            apply.accept(Reversal.sources(versions.getLast(), versions.get(versions.size() - 2)));
        }

        apply.accept(graph(reused + "; CREATE VIEW w AS SELECT 2"));

        assertThat(versions.getLast().catalog().tables())
                .isEqualTo(versions.get(3).catalog().tables());
    }

    @Test
    void aTimestampBecomesAnInstantInUtc() throws SQLException {
        Postgres.execute(postgres, "DROP SCHEMA public CASCADE; CREATE SCHEMA public; " + TABLE.formatted("TIMESTAMP"));
        try (var rig = new PlannerRig(postgres, graph(TABLE.formatted("TIMESTAMP")))) {
            rig.mirror("INSERT INTO t VALUES (1, 1, '2026-03-02 10:00')");
            Plan plan = rig.begin(graph(TABLE.formatted("TIMESTAMPTZ")), CAREFUL);
            assertThat(rig.fill().failures()).isEmpty();
            rig.swap(plan);

            assertThat(rig.read("t")).containsExactly(List.of("1", "1", "2026-03-02 10:00:00+00"));
        }
    }

    @Test
    void aRenameMustGiveOneName() {
        assertThatThrownBy(() -> new Planner()
                        .plan(
                                GraphVersion.EMPTY,
                                graph("CREATE TABLE t (id /* renamed from t.key */ INT PRIMARY KEY)"),
                                CAREFUL,
                                1))
                .isInstanceOf(SqlException.class)
                .hasMessageContainingAll("graph.sql:1:", "one name");
    }

    private PlannerRig start(String type, String views) throws SQLException {
        Postgres.execute(postgres, "DROP SCHEMA public CASCADE; CREATE SCHEMA public; " + TABLE.formatted(type));
        var rig = new PlannerRig(postgres, graph(TABLE.formatted(type) + views));
        rig.epoch(writes.next(rig.live().catalog(), 100), 0);
        return rig;
    }

    private Plan widen(PlannerRig rig, String type, String views) throws SQLException {
        Plan plan = rig.begin(graph(TABLE.formatted(type) + views), CAREFUL);
        rig.epoch(writes.next(rig.live().catalog(), 5), 3);
        rig.fill();
        rig.swap(plan);
        Postgres.execute(postgres, "ALTER TABLE t ALTER x TYPE " + type.replace("NOT NULL", ""));
        Postgres.execute(postgres, "ALTER TABLE t ALTER x DROP NOT NULL");
        return plan;
    }

    private static List<String> worked(Plan plan) {
        return plan.tables().stream()
                .filter(table -> table.changeClass() != ChangeClass.METADATA)
                .map(TableChange::name)
                .toList();
    }

    private static List<SourceFile> graph(String statements) {
        return List.of(new SourceFile("graph.sql", statements));
    }
}
