package dev.shunt.engine.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.batch.Sizes;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.MadeUpEdits;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CompilingAheadTest {
    private static final List<SourceFile> GRAPH = List.of(new SourceFile("graph.sql", """
            CREATE TABLE sales (id INT PRIMARY KEY, shop INT, note TEXT);
            CREATE MATERIALIZED VIEW staged AS SELECT * FROM sales;
            CREATE MATERIALIZED VIEW by_shop AS SELECT shop, count(*) AS sales FROM staged GROUP BY shop;
            CREATE MATERIALIZED VIEW by_size AS SELECT sales, count(*) AS shops FROM by_shop GROUP BY sales;
            """));

    private final Planner planner = new Planner();
    private final Plan first =
            planner.plan(GraphVersion.EMPTY, GRAPH, new PlanOptions(false, false, false, Optional.empty()), 1);
    private final Dataflow live = first.next().dataflow();
    private final Dataflow transition = new MadeUpEdits(planner, first.next(), first.nextFreeNumber())
            .filtering("staged")
            .transition();
    private final ProgramCompiler compiler = new ProgramCompiler(4, Sizes.STANDARD);

    @Test
    void editsCarryOnlyTheStoresThatDiffer() {
        Dataflow.Edits edits = transition.editsSince(live);

        assertThat(edits.edited()).isNotEmpty().doesNotContainAnyElementsOf(live.stores());
        assertThat(live.with(edits)).isEqualTo(transition);
        assertThat(transition.with(live.editsSince(transition))).isEqualTo(live);
        assertThat(live.with(live.editsSince(live))).isSameAs(live);
    }

    @Test
    void aDataflowThatWasExpectedInVainIsNotRun() {
        compiler.compileAhead(transition);

        assertThat(compiler.compile(live).storesById())
                .containsOnlyKeys(live.storesById().keySet());
    }

    @Test
    void aBackfillGoesBeforeAllThatWaitForIt() {
        compiler.compileAhead(transition);
        List<Backfill> backfills = compiler.compile(transition).backfills();
        Map<BackfillId, Integer> chains = Backfill.longestChains(backfills);

        assertThat(chains).containsValues(1, 2);
        backfills.forEach(backfill ->
                assertThat(backfill.awaited()).allMatch(earlier -> chains.get(earlier) > chains.get(backfill.id())));
    }
}
