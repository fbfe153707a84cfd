package dev.shunt.impact;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Impact;
import dev.shunt.change.PlanOptions;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class InvalidLiveGraphTest {
    @Test
    void thePlanThatMendsItCanBeShown() {
        var options = new PlanOptions(false, false, false, Optional.empty());
        String table = "CREATE TABLE t (id INT PRIMARY KEY);";
        String view = "CREATE VIEW v AS WITH unused AS (TABLE %s) SELECT id FROM t;";
        GraphVersion valid = new Planner()
                .plan(GraphVersion.EMPTY, files(table + view.formatted("t")), options, 1)
                .next();
        var live = new GraphVersion(
                1,
                files(table + view.formatted("gone")),
                valid.catalog(),
                valid.dataflow(),
                valid.labels(),
                valid.views(),
                0);

        Plan mending = new Planner().plan(live, files(table), options, 100);

        assertThat(GraphComparison.of(live, mending).effects())
                .extracting(Impact.Effect::name)
                .containsExactly("v");
    }

    private static List<SourceFile> files(String sql) {
        return List.of(new SourceFile("graph.sql", sql));
    }
}
