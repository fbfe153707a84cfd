package dev.shunt.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.differential.model.Dice;
import dev.shunt.differential.model.Query;
import dev.shunt.differential.model.Schema;
import dev.shunt.differential.model.Table;
import dev.shunt.differential.model.View;
import dev.shunt.differential.model.Write;
import dev.shunt.planner.Plan;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What only long runs found, cut down. A seed would not do, as it means something else once the generator changes. */
class FoundByFuzzingTest {
    private static final Table TABLE = new Table(
            "t",
            List.of(
                    new Table.Column("i_1", "INT", true, ""),
                    new Table.Column("i_2", "INT", false, ""),
                    new Table.Column("s_3", "TEXT", false, ""),
                    new Table.Column("day_4", "DATE", false, "")),
            1);

    @Test
    void aDifferenceOfDatesDoesNotFollowFromOneOfThem() throws SQLException {
        migrateThrough("SELECT DISTINCT a.day_4 - b.day_4 AS i_0, b.day_4 FROM t a, t b");
    }

    @Test
    void groupsAreNotFedFromTheirOwnFork() throws SQLException {
        migrateThrough(
                "SELECT COUNT(*) AS i_0 FROM t WHERE i_2 <> 3",
                "SELECT COUNT(DISTINCT 2) AS i_0 FROM t WHERE i_2 <> 3");
    }

    @Test
    void theColumnsOfAnEmptyUnionStayApart() throws SQLException {
        migrateThrough("""
                WITH none AS (SELECT i_2, s_3 FROM t WHERE FALSE UNION ALL SELECT i_1, s_3 FROM t WHERE FALSE)
                SELECT b.i_2 AS i_0, COUNT(*) FILTER (WHERE b.s_3 LIKE 'a%' OR ABS(b.i_2) > 1) AS i_5
                FROM t a LEFT JOIN none b ON a.i_2 = b.i_2 GROUP BY b.i_2""");
    }

    @Test
    void aFailureAboveAFilteredUnionIsNoticed() throws SQLException {
        migrateThrough(
                "SELECT 7 / x AS i_0 FROM (SELECT i_1 AS x FROM t UNION ALL SELECT i_2 FROM t) u WHERE x < 4",
                "SELECT SUM(y) AS i_0 FROM (SELECT 7 / x AS y"
                        + " FROM (SELECT i_1 AS x FROM t UNION ALL SELECT i_2 FROM t) u WHERE x < 4) q");
    }

    @Test
    void aFailingInputFailsAQueryBeforeAnyBranchOfItsUnionIsRead() throws SQLException {
        var dice = new Dice(1);
        var view = new View("v", new Query.Written("SELECT 7 / (i_1 - i_1) AS i_0 FROM t", List.of("i_0")), true, 1);
        try (var oracle = new Oracle();
                var graph = new LocalGraph(dice, oracle, new Schema(List.of(TABLE), List.of(view)))) {
            graph.epoch(Write.drawLoad(dice, graph.schema()), 0);

            assertThat(List.of(
                            "SELECT (i_1 || 'x')::INT FROM t UNION ALL SELECT i_0 FROM v",
                            "SELECT i_1 FROM t UNION ALL SELECT i_0 FROM v LIMIT 1"))
                    .map(graph::ask)
                    .allMatch(answer -> answer.satisfies(new Answer.Failure(Set.of("22012"), "")));
        }
    }

    /** Gives one view each of these definitions in turn. */
    private static void migrateThrough(String... queries) throws SQLException {
        var dice = new Dice(1);
        var empty = new Schema(List.of(TABLE), List.of());
        try (var oracle = new Oracle();
                var graph = new LocalGraph(dice, oracle, empty)) {
            for (String query : queries) {
                var view = new View("v", new Query.Written(query, List.of("i_0")), true, 1);
                var next = new Schema(List.of(TABLE), List.of(view));
                Plan plan = graph.begin(next, false);
                boolean filled = false;
                while (!filled) {
                    filled = graph.epoch(Write.drawLoad(dice, empty), 2);
                }
                graph.swap(plan, next);
                for (int batch = 0; batch < 5; batch++) {
                    graph.epoch(Write.drawBatch(dice, next), 0);
                    graph.check("after batch " + batch, dice);
                }
            }
        }
    }
}
