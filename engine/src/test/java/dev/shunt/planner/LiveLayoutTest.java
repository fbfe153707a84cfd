package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Identities are hashes of the tables' numbers. Each test runs with several, as no layout and no edit's cost may depend on them. */
class LiveLayoutTest {
    private static final String TABLES = """
            CREATE TABLE loans (id INT PRIMARY KEY, member INT NOT NULL, book INT NOT NULL, kind TEXT, day DATE NOT NULL);
            CREATE TABLE old_loans (id INT PRIMARY KEY, member INT NOT NULL, book INT NOT NULL, day DATE NOT NULL);
            CREATE TABLE bills (loan INT PRIMARY KEY, clerk INT NOT NULL, cents INT NOT NULL);
            CREATE TABLE members (id INT PRIMARY KEY, town INT NOT NULL);
            """;
    private static final String LOANS = "(SELECT l.id, m.town FROM loans l LEFT JOIN members m ON m.id = l.member) l";
    private static final String BILLS =
            "(SELECT b.loan, b.cents, m.town FROM bills b LEFT JOIN members m ON m.id = b.clerk WHERE b.cents > 0) b";

    private final Planner planner = new Planner();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aNewFullJoinKeepsTheSideWithMoreJoins(int firstNumber) {
        Plan plan = first(fullJoin("bills b", LOANS), firstNumber);

        assertThat(keptSide(plan)).isEqualTo(table(plan, "loans"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void ofLikeSidesItKeepsTheFirst(int firstNumber) {
        Plan plan = first(fullJoin("bills b", "loans l"), firstNumber);

        assertThat(keptSide(plan)).isEqualTo(table(plan, "bills"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aLiveFullJoinKeepsItsSide(int firstNumber) {
        Plan plan = next(first(fullJoin("loans l", "bills b"), firstNumber), fullJoin(BILLS, "loans l"));

        assertThat(keptSide(plan)).isEqualTo(table(plan, "loans"));
    }

    private static String fullJoin(String first, String second) {
        return "CREATE VIEW v AS SELECT l.*, b.cents FROM %s FULL JOIN %s ON b.loan = l.id;".formatted(first, second);
    }

    private static StoreId keptSide(Plan plan) {
        Flow leftJoin = plan.next().catalog().relations().get("v").flows().getFirst();
        return ((Source.LookedUp) leftJoin.source()).rows().store();
    }

    private static StoreId table(Plan plan, String name) {
        return plan.next().catalog().tables().get(name).store().id();
    }

    /** Every term below the edited formula gets another identity, and the keys are of one type. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void rankingsBelowANewFormulaAreForks(int firstNumber) {
        String views = """
                CREATE VIEW days AS SELECT member, book, day, max(CASE WHEN kind IN (%s) THEN 1 ELSE 0 END) AS late
                FROM loans GROUP BY 1, 2, 3;
                CREATE VIEW gaps AS SELECT *, lag(book) OVER (PARTITION BY member, late ORDER BY day) AS earlier FROM days;
                CREATE VIEW runs AS SELECT *, max(late) OVER w AS ever, max(earlier) OVER w AS most
                FROM gaps WINDOW w AS (PARTITION BY late, earlier ORDER BY day);
                """;

        Plan plan = next(first(views.formatted("'late'"), firstNumber), views.formatted("'late', 'lost'"));

        assertThat(rankings(plan.transition().stores()))
                .filteredOn(store -> plan.next().dataflow().storesById().containsKey(store.id()))
                .hasSize(2)
                .allMatch(store -> store.forkOf().isPresent());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aSumOfKeysBelowANewFormulaIsNoNewFormula(int firstNumber) {
        String views = """
                CREATE VIEW runs AS SELECT *, max(book) FILTER (WHERE kind IN (%s)) OVER (PARTITION BY member ORDER BY id) AS run FROM loans;
                CREATE VIEW sizes AS SELECT member * 100 + book * 7 + id AS ref, run, count(*) AS n FROM runs GROUP BY 1, 2;
                """;

        Plan plan = next(first(views.formatted("'late'"), firstNumber), views.formatted("'late', 'lost'"));

        assertThat(builtFromNothing(plan, "sizes")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aJoinOfKeyToKeyKeepsTheLiveRoot(int firstNumber) {
        String view = "CREATE VIEW v AS SELECT book, count(*) AS n FROM loans l %s GROUP BY 1;";

        Plan plan = next(first(view.formatted(""), firstNumber), view.formatted("JOIN bills b ON b.loan = l.id"));

        assertThat(builtFromNothing(plan, "v")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void groupsWhoseKeyIsNewlyEquatedShieldTheirReaders(int firstNumber) {
        String views = """
                CREATE VIEW pairs AS SELECT DISTINCT l.book, o.day FROM loans l JOIN old_loans o ON o.member = l.member %s;
                CREATE VIEW counts AS SELECT book, count(*) AS n FROM pairs GROUP BY 1;
                """;

        Plan plan = next(first(views.formatted(""), firstNumber), views.formatted("AND o.book = l.book"));

        assertThat(builtFromNothing(plan, "counts")).isEmpty();
    }

    @Test
    void sessionsWithANewThresholdKeepTheirRows() {
        String views = """
                CREATE VIEW gaps AS SELECT *, book - lag(book) OVER (PARTITION BY member ORDER BY id) AS gap FROM loans;
                CREATE VIEW runs AS SELECT *, count(*) FILTER (WHERE gap > %d) OVER (PARTITION BY member ORDER BY id) AS run FROM gaps;
                CREATE VIEW ends AS SELECT *, first_value(kind) OVER (PARTITION BY member, run ORDER BY id) AS opening FROM runs;
                CREATE VIEW v AS SELECT member, run, opening, min(id), count(DISTINCT book) FROM ends GROUP BY 1, 2, 3;
                """;
        Plan first = first(views.formatted(20), 1);

        Plan plan = next(first, views.formatted(15));

        assertThat(rankings(plan.transition().stores()))
                .singleElement()
                .returns(rankings(first.next().dataflow().stores()).getFirst().id(), Store::id);
        assertThat(rankings(plan.next().released().dataflow().stores())
                        .getFirst()
                        .calls())
                .hasSameSizeAs(
                        rankings(first.next().dataflow().stores()).getFirst().calls());
    }

    @Test
    void aRetainedRankingKeepsItsLimit() {
        String view =
                "CREATE VIEW v AS SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY member ORDER BY %s, id) AS place FROM loans) r WHERE place <= 10;";
        Plan first = first(view.formatted("book"), 1);
        var retaining = new PlanOptions(false, false, true, Optional.empty(), 60_000, false);

        Plan plan = planner.plan(first.next(), graph(view.formatted("book DESC")), retaining, first.nextFreeNumber());

        assertThat(rankings(plan.next().dataflow().stores()))
                .hasSize(2)
                .allMatch(store -> store.limit().equals(OptionalLong.of(10)));
    }

    private static List<Store.Groups> builtFromNothing(Plan plan, String view) {
        List<StoreId> read =
                plan.next().catalog().relations().get(view).stores().toList();
        return plan.transition().stores().stream()
                .filter(store -> store instanceof Store.Groups && read.contains(store.id()))
                .map(Store.Groups.class::cast)
                .filter(groups -> groups.forkOf().isEmpty())
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRewordedWindowKeepsItsStore(int firstNumber) {
        Plan live = first(window("v", "member", "book"), firstNumber);

        Plan plan = next(live, window("v", "book", "member"));

        assertThat(plan.transition()).isEqualTo(live.next().dataflow());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void twoWordingsOfAWindowShareAStore(int firstNumber) {
        Plan plan = first(window("v", "member", "book") + window("w", "book", "member"), firstNumber);

        assertThat(rankings(plan.next().dataflow().stores())).hasSize(1);
    }

    /** Its rows have no key, so each column breaks ties. */
    private static String window(String name, String one, String other) {
        return """
                CREATE VIEW %1$s AS SELECT max(%2$s) OVER w AS max_%2$s, max(%3$s) OVER w AS max_%3$s, %2$s_2, %3$s_2
                FROM (SELECT member, book, day, id AS member_2, book + 1 AS book_2 FROM loans
                      UNION ALL SELECT book, member, day, member, id FROM loans) u
                WINDOW w AS (PARTITION BY %2$s, %3$s ORDER BY day);
                """.formatted(name, one, other);
    }

    private static List<Store.Ranking> rankings(List<Store> stores) {
        return stores.stream()
                .filter(Store.Ranking.class::isInstance)
                .map(Store.Ranking.class::cast)
                .toList();
    }

    private Plan first(String views, int firstNumber) {
        return planner.plan(GraphVersion.EMPTY, graph(views), PlannerRig.USUAL, firstNumber);
    }

    private Plan next(Plan live, String views) {
        return planner.plan(live.next(), graph(views), PlannerRig.USUAL, live.nextFreeNumber());
    }

    private static List<SourceFile> graph(String views) {
        return List.of(new SourceFile("graph.sql", TABLES + views));
    }
}
