package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class GraphWithoutViewsTest {
    private static final List<SourceFile> GRAPH =
            List.of(new SourceFile("graph.sql", "CREATE TABLE t (id INT PRIMARY KEY);"));
    private static final PlanOptions FULL_REFRESH = new PlanOptions(true, false, false, Optional.empty());

    private final Plan first = new Planner().plan(GraphVersion.EMPTY, GRAPH, FULL_REFRESH, 1);
    private final Map<String, Catalog.Writable> tables = first.next().catalog().tables();

    @Test
    void isPlannedOverItsTablesAsAWholeVersion() {
        GraphVersion converted =
                new Planner().planOver(tables, GRAPH, 7, first.nextFreeNumber()).next();

        assertThat(converted.number()).isEqualTo(7);
        assertThat(converted.catalog()).isEqualTo(first.next().catalog());
    }

    @Test
    void keepsItsNumberWithoutTablesToo() {
        assertThat(new Planner().planOver(Map.of(), List.of(), 7, 1).next().number())
                .isEqualTo(7);
    }

    @Test
    void getsBackTheTablesThatAConversionLeftUnreadable() {
        var bare = new GraphVersion(
                6, GRAPH, new Catalog(tables, Map.of()), first.next().dataflow(), List.of(), Map.of(), 0);

        Plan repair = new Planner().plan(bare, GRAPH, FULL_REFRESH, first.nextFreeNumber());

        assertThat(repair.tables()).hasSize(1);
        assertThat(repair.next().catalog()).isEqualTo(first.next().catalog());
    }
}
