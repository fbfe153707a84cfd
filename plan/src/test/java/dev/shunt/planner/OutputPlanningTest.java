package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Store;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OutputPlanningTest {
    private static final PlanOptions USUAL = new PlanOptions(false, false, false, Optional.empty());

    private final Planner planner = new Planner();
    private final List<SourceFile> sources = graph("1 hour", "n > 1");
    private final Plan first = planner.plan(GraphVersion.EMPTY, sources, USUAL, 1);

    @Test
    void aViewThatKeepsItsRowsKeepsItsOutput() {
        Plan plan = plan(graph("2 days", "(t.n > 1)"), USUAL);

        assertThat(plan.transition().fills()).isEmpty();
        assertThat(outputOf(plan).id()).isEqualTo(outputOf(first).id());
        assertThat(outputOf(plan).keptMillis()).isEqualTo(Duration.ofDays(2).toMillis());
    }

    @Test
    void aViewWithoutOtherStateIsComparedWithItsOutputWhenItIsEditedRefreshedOrRebuilt() {
        for (Plan plan : List.of(
                plan(graph("1 hour", "n > 2"), USUAL),
                plan(graph("1 hour", "(n > 1)"), new PlanOptions(true, false, false, Optional.empty())),
                plan(sources, USUAL.rebuilding(List.of("v"))))) {
            assertThat(outputOf(plan).predecessor()).contains(outputOf(first).id());
            assertThat(plan.tables()).extracting(TableChange::changeClass).doesNotContain(ChangeClass.METADATA);
        }
    }

    @Test
    void whatCannotBeKeptIsRefused() {
        assertThatThrownBy(() -> plan(graph("1 hour", "now()"), USUAL)).hasMessageContaining("kept in a changelog");
        assertThatThrownBy(() -> plan(graph("soon", "n"), USUAL)).hasMessageContaining("type interval");
        assertThatThrownBy(() -> plan(graph("-1 hour", "n"), USUAL)).hasMessageContaining("at least 1 second");
    }

    private Plan plan(List<SourceFile> desired, PlanOptions options) {
        return new SetAsidePlanning(planner, first.next(), List.of())
                .plan(desired, options, first.nextFreeNumber(), List.of());
    }

    private static Store.Output outputOf(Plan plan) {
        return plan.next().dataflow().outputs().getFirst();
    }

    private static List<SourceFile> graph(String kept, String column) {
        return List.of(new SourceFile(
                "graph.sql",
                "CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE VIEW v WITH (changelog = '%s') AS SELECT id, %s AS x FROM t;"
                        .formatted(kept, column)));
    }
}
