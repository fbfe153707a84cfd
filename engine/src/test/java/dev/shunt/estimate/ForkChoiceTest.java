package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Store;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Precautions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ForkChoiceTest {
    private static final int ROWS = 20_000;

    @ParameterizedTest
    @EnumSource
    void forksStayWhereFewRowsDiffer(ForkCase edit) {
        try (EstimateRig rig = edit.loaded(ROWS)) {
            Plan plan = rig.plan(edit.after(1));

            assertThat(plan.transition().forks()).isPositive();
            assertThat(rig.forkChoice(plan)).isEqualTo(ForkChoice.ALL_FORKS);
        }
    }

    @ParameterizedTest
    @EnumSource
    void allIsBuiltAnewWhereManyRowsDiffer(ForkCase edit) {
        try (EstimateRig rig = edit.loaded(ROWS)) {
            assertThat(chosen(rig, edit.after(100)).transition().forks()).isZero();
            assertThat(chosen(rig, edit.after(40)).transition().forks()).isZero();
        }
    }

    /** Building even one of them would turn the scan that they share into one of all loans. */
    @Test
    void forksStayWhereFewRowsOfADimensionLeadToTheirDifference() {
        String tables = """
                CREATE TABLE loans (id BIGINT PRIMARY KEY, member BIGINT, book BIGINT, fee BIGINT);
                CREATE TABLE members (id BIGINT PRIMARY KEY, town BIGINT, kind BIGINT);
                CREATE TABLE books (id BIGINT PRIMARY KEY, shelf BIGINT);
                """;
        String views = tables + """
                CREATE VIEW lent AS
                  SELECT l.*, town, shelf FROM loans l JOIN members m ON m.id = member JOIN books b ON b.id = book WHERE kind >= %d;
                CREATE VIEW by_town AS SELECT town, sum(fee / (shelf + 1)) AS share FROM lent GROUP BY 1;
                CREATE VIEW by_shelf AS SELECT shelf, sum(fee * town) AS fees FROM lent GROUP BY 1;
                """;
        try (var rig = new EstimateRig(tables)) {
            rig.load("loans", ROWS, id -> new Object[] {id, id * 7919 % (ROWS / 2), id * 31 % (ROWS / 2), id % 13});
            rig.load("members", ROWS / 2, id -> new Object[] {id, id % 7, id % 101});
            rig.load("books", ROWS / 2, id -> new Object[] {id, id % 11});
            rig.migrate(rig.plan(views.formatted(0)));
            Plan plan = rig.plan(views.formatted(1));

            assertThat(plan.transition().forks()).isGreaterThan(2);
            assertThat(rig.forkChoice(plan)).isEqualTo(ForkChoice.ALL_FORKS);
        }
    }

    /** A sample seldom has two loans of one member, so each loan that goes seems to change the totals of another. */
    @Test
    void groupsStayForksBelowTotalsOfWhichFewGo() {
        String tables = """
                CREATE TABLE loans (id BIGINT PRIMARY KEY, member BIGINT, book BIGINT, fee BIGINT);
                CREATE TABLE members (id BIGINT PRIMARY KEY, town BIGINT, kind BIGINT);
                """;
        String views = tables + """
                CREATE VIEW lent AS SELECT l.*, town FROM loans l JOIN members m ON m.id = member WHERE kind >= %d;
                CREATE VIEW owed AS SELECT member, sum(fee) AS fees FROM lent GROUP BY 1;
                CREATE VIEW shares AS SELECT l.*, length(md5(md5((fee + fees)::text)) || town) AS share FROM lent l JOIN owed USING (member);
                CREATE VIEW by_town AS SELECT town, sum(share) AS shares FROM shares GROUP BY 1;
                CREATE VIEW by_book AS SELECT book, sum(share * town) AS shares FROM shares GROUP BY 1;
                CREATE VIEW by_fee AS SELECT fee, sum(share + book) AS shares FROM shares GROUP BY 1;
                """;
        try (var rig = new EstimateRig(tables)) {
            rig.load("loans", 3 * ROWS, id -> new Object[] {id, id * 7919 % ROWS, id % 11, id % 13});
            rig.load("members", ROWS, id -> new Object[] {id, id % 7, id % 17});
            rig.migrate(rig.plan(views.formatted(0)));
            Plan plan = rig.plan(views.formatted(1));

            assertThat(plan.transition().forks()).isGreaterThan(4);
            assertThat(rig.forkChoice(plan)).isEqualTo(ForkChoice.ALL_FORKS);
        }
    }

    /** One late loan more moves all of a member's later loans into other runs. */
    @Test
    void aWindowOverRenumberedRunsIsBuiltAnewBelowAFork() {
        String table = "CREATE TABLE loans (id BIGINT PRIMARY KEY, member BIGINT, kind BIGINT, book BIGINT);";
        String views = table + """
                CREATE VIEW runs AS SELECT *, count(*) FILTER (WHERE kind < %d) OVER (PARTITION BY member ORDER BY id) AS run FROM loans;
                CREATE VIEW v AS SELECT id, lag(book) OVER (PARTITION BY member, run ORDER BY book, id) AS later FROM runs;
                """;
        try (var rig = new EstimateRig(table)) {
            rig.load("loans", ROWS, id -> new Object[] {id, id % 101, id % 97, id % 13});
            rig.migrate(rig.plan(views.formatted(10)));
            List<Store> live = rig.live().dataflow().stores();

            assertThat(chosen(rig, views.formatted(12)).transition().stores())
                    .filteredOn(store ->
                            store instanceof Store.Ranking && store.keyColumns().size() == 2 && !live.contains(store))
                    .singleElement()
                    .matches(store -> store.forkOf().isEmpty());
        }
    }

    /** A patch would retract and insert most rows. */
    @Test
    void sessionsWithANewThresholdAreGroupedAnew() {
        String table = "CREATE TABLE loans (id BIGINT PRIMARY KEY, member BIGINT, kind BIGINT, book BIGINT);";
        String views = table + """
                CREATE VIEW gaps AS SELECT *, book - lag(book) OVER (PARTITION BY member ORDER BY id) AS gap FROM loans;
                CREATE VIEW runs AS SELECT *, count(*) FILTER (WHERE gap > %d) OVER (PARTITION BY member ORDER BY id) AS run FROM gaps;
                CREATE VIEW ends AS SELECT *, first_value(kind) OVER (PARTITION BY member, run ORDER BY id) AS opening FROM runs;
                CREATE VIEW v AS SELECT member, run, opening, min(id), count(DISTINCT book) FROM ends GROUP BY 1, 2, 3;
                """;
        try (var rig = new EstimateRig(table)) {
            rig.load("loans", ROWS, id -> new Object[] {id, id % 101, id % 97, id * id % 53});
            rig.migrate(rig.plan(views.formatted(20)));

            assertThat(chosen(rig, views.formatted(15)).transition().forks()).isZero();
        }
    }

    /** Each leaves out one row in fifty. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            WHERE member % 50 > 0                                           | true
            WHERE member NOT IN (SELECT id FROM members WHERE is_staff)     | true
            JOIN members m ON m.id = member WHERE NOT is_staff              | true
            WHERE book > 0                                                  | false
            WHERE book > 0 AND member >= 0                                  | false
            """)
    void sessionsArePatchedOnlyIfWholePartitionsGo(String filter, boolean isPatched) {
        String tables = """
                CREATE TABLE loans (id BIGINT PRIMARY KEY, member BIGINT NOT NULL, kind BIGINT, book BIGINT);
                CREATE TABLE members (id BIGINT PRIMARY KEY, is_staff BOOLEAN NOT NULL);
                """;
        String views = tables + """
                CREATE VIEW runs AS SELECT l.*, count(*) FILTER (WHERE kind < 20) OVER (PARTITION BY member ORDER BY l.id) AS run FROM loans l {filter};
                CREATE VIEW v AS SELECT member, run, min(id) AS first, sum(book) AS books FROM runs GROUP BY 1, 2;
                CREATE VIEW w AS SELECT member, max(books) FROM v GROUP BY 1;
                """;
        try (var rig = new EstimateRig(tables)) {
            rig.load("loans", ROWS, id -> new Object[] {id, id * 31 % 199, id % 97, id * 7 % 53});
            rig.load("members", 199, id -> new Object[] {id, id % 50 == 0});
            rig.migrate(rig.plan(views.replace("{filter}", "")));

            assertThat(chosen(rig, views.replace("{filter}", filter))
                            .transition()
                            .stores())
                    .filteredOn(store ->
                            store instanceof Store.Groups && store.forkOf().isPresent())
                    .hasSize(isPatched ? 2 : 0);
        }
    }

    private static Plan chosen(EstimateRig rig, String definitions) {
        ForkChoice choice = rig.forkChoice(rig.plan(definitions));
        return rig.plan(definitions, Precautions.NONE.withoutForksOf(choice.builtAnew()));
    }
}
