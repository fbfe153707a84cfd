package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.TableChange;
import dev.shunt.rehearsal.RehearsalOutcome;
import dev.shunt.rehearsal.Rehearser;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A planner that keeps views as they are written stands in for an earlier release, which had other rewrites. */
class SettledViewsTest {
    private static final String GRAPH = """
            CREATE TABLE t (id INT PRIMARY KEY, k INT NOT NULL, s TEXT, m NUMERIC(9,2));
            CREATE MATERIALIZED VIEW kept AS SELECT k, s, m FROM t WHERE m > 1;
            CREATE MATERIALIZED VIEW fine AS SELECT k, s, SUM(m) AS total FROM kept GROUP BY k, s;
            CREATE MATERIALIZED VIEW coarse AS SELECT k, SUM(total) AS total FROM fine GROUP BY k;
            CREATE MATERIALIZED VIEW top AS SELECT k FROM coarse ORDER BY total, k LIMIT 3;
            CREATE MATERIALIZED VIEW other AS SELECT id FROM t;
            """;

    private Plan last = new Planner()
            .taking(new Precautions(Set.of(), Set.of(), Set.of("fine", "coarse", "top")))
            .plan(GraphVersion.EMPTY, sources(GRAPH), PlannerRig.USUAL, 1);

    @Test
    void freeEditsStayFreeThoughTheNormalFormHasChanged() {
        String edited = GRAPH.replace("SELECT id FROM t", "SELECT id, k FROM t");
        assertThat(apply(edited).tables()).extracting(TableChange::name).containsExactly("other");

        Plan plan =
                apply(edited.replace("m > 1", "1 < m").replace("SELECT k FROM coarse", "SELECT k AS best FROM coarse"));

        assertThat(plan.tables()).extracting(TableChange::name).containsExactly("kept", "top");
        assertThat(plan.work()).isEmpty();
    }

    @Test
    void aRealEditAboveBringsThemToTheNewForm() {
        String edited = GRAPH.replace("m > 1", "m > 2");

        assertThat(apply(edited).work()).containsKeys("fine", "top");
        assertThat(last.next().views())
                .isEqualTo(new Planner()
                        .plan(GraphVersion.EMPTY, sources(edited), PlannerRig.USUAL, 1)
                        .next()
                        .views());
    }

    private Plan apply(String graph) {
        var planner = new Planner();
        GraphVersion live = last.next();
        last = planner.plan(live, sources(graph), PlannerRig.USUAL, last.nextFreeNumber());
        assertThat(new Rehearser(live, last, planner.read(sources(graph))).rehearse(Duration.ofMinutes(1)))
                .isInstanceOf(RehearsalOutcome.Passed.class);
        return last;
    }

    private static List<SourceFile> sources(String graph) {
        return List.of(new SourceFile("graph.sql", graph));
    }
}
