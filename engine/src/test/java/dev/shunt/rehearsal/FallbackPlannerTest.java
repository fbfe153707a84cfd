package dev.shunt.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Refusal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FallbackPlannerTest {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());
    private static final String GRAPH =
            "CREATE TABLE t (id INT PRIMARY KEY, a INT); CREATE VIEW v AS SELECT a, count(*) FROM t WHERE id > %d GROUP BY a;";

    private final Planner planner = new Planner();
    private final GraphVersion live =
            planner.plan(GraphVersion.EMPTY, graph(1), OPTIONS, 1).next();

    @Test
    void aPlanThatFailsGivesWayToACostlierOne() {
        assertThat(planFailing(0).tables().getFirst().changeClass()).isEqualTo(ChangeClass.BACKFILL);
        TableChange costlier = planFailing(2).tables().getFirst();
        assertThat(costlier.changeClass()).isEqualTo(ChangeClass.GREEN);
        assertThat(costlier.obstacle()).contains("could not be proven", "invalid plan");
    }

    @Test
    void ifAllFailTheAuthorIsToldWhy() {
        assertThatThrownBy(() -> planFailing(100)).isInstanceOf(Refusal.class).hasMessageContaining("invalid plan");
    }

    private Plan planFailing(int times) {
        var tries = new AtomicInteger();
        return FallbackPlanner.plan(planner, live, graph(2), given -> {
            if (tries.getAndIncrement() < times) {
                throw new IllegalStateException("invalid plan");
            }
            return given.plan(live, graph(2), OPTIONS, 100);
        });
    }

    private static List<SourceFile> graph(int floor) {
        return List.of(new SourceFile("graph.sql", GRAPH.formatted(floor)));
    }
}
