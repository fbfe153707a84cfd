package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrantPlanningTest {
    private static final String TABLE = "CREATE TABLE t (id INT PRIMARY KEY, a INT);";
    private static final String VIEW = "CREATE VIEW v AS SELECT a, count(*) AS n FROM t GROUP BY a;";
    private static final String GRANT = "GRANT SELECT ON v TO ana, ben;";

    @Test
    void aNewGrantCannotPassTheDropOfItsView() {
        GraphVersion live = plan(GraphVersion.EMPTY, TABLE + VIEW).next();
        PlanFootprint drop = PlanFootprint.of(live, plan(live, TABLE), Set.of("v"));
        PlanFootprint grant =
                PlanFootprint.of(live, plan(live, TABLE + VIEW + GRANT), Set.of("grant select on v to ana, ben"));

        assertThat(grant.overlapWith(drop)).isPresent();
    }

    @Test
    void anotherWordingIsNoChange() {
        GraphVersion live = plan(GraphVersion.EMPTY, TABLE + VIEW + GRANT).next();

        assertThat(plan(live, "grant select on table public.v to Ben, ana;" + TABLE + VIEW)
                        .tables())
                .isEmpty();
    }

    @Test
    void grantsOutliveARebuildAndTheWayBackFromIt() {
        GraphVersion live = plan(GraphVersion.EMPTY, TABLE + VIEW + GRANT).next();
        Plan rebuild =
                plan(live, TABLE + "CREATE VIEW v AS SELECT id % 7 AS a, count(*) AS n FROM t GROUP BY 1;" + GRANT);

        assertThat(List.of(rebuild, rebuild.rebuild().orElseThrow().restoration()))
                .allSatisfy(way ->
                        assertThat(way.next().catalog().grants().readersOf("v")).containsExactly("ana", "ben"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GRANT SELECT ON missing TO ana               | "missing" does not exist
            GRANT SELECT (a) ON t TO ana                 | single columns
            GRANT TRUNCATE ON t TO ana                   | there are SELECT, INSERT
            GRANT ALL ON SCHEMA public TO ana            | ON ALL TABLES IN SCHEMA
            GRANT SELECT ON SCHEMA held TO ana           | the schema "held"
            GRANT SELECT ON t TO ana WITH GRANT OPTION   | WITH GRANT OPTION
            GRANT analysts TO ana                        | have an admin send
            REVOKE SELECT ON t FROM ana                  | delete the GRANT
            """)
    void whatCannotBeGrantedIsNamed(String statement, String message) {
        assertThatThrownBy(() -> plan(GraphVersion.EMPTY, TABLE + statement)).hasMessageContaining(message);
    }

    private static Plan plan(GraphVersion live, String graph) {
        return new Planner()
                .plan(
                        live,
                        List.of(new SourceFile("graph.sql", graph)),
                        new PlanOptions(true, true, true, Optional.empty()),
                        1 + 100 * (int) live.number());
    }
}
