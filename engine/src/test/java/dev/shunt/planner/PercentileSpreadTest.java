package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Store;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The values of a few categories must not lie on a few shards. */
class PercentileSpreadTest {
    private static final String GRAPH = """
            CREATE TABLE hits (id BIGINT PRIMARY KEY, shop INT, platform TEXT, at TIMESTAMP, ms INT);
            CREATE VIEW v AS SELECT %s, at::date, %s FROM hits WHERE ms > %d GROUP BY 1, 2;
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            platform | percentile_cont(0.5) WITHIN GROUP (ORDER BY ms) | 2
            platform | percentile_disc(0.9) WITHIN GROUP (ORDER BY ms) | 2
            shop     | percentile_cont(0.5) WITHIN GROUP (ORDER BY ms) | 1
            platform | count(*)                                        | 1
            """)
    void daysSpreadThePercentilesOfACategoryAlsoInAFork(String thing, String aggregate, int partitionWidth) {
        var planner = new Planner();
        Plan first = planner.plan(GraphVersion.EMPTY, graph(thing, aggregate, 0), PlannerRig.USUAL, 1);
        Plan edit = planner.plan(first.next(), graph(thing, aggregate, 1), PlannerRig.USUAL, first.nextFreeNumber());

        assertThat(edit.transition().forks()).isPositive();
        assertThat(edit.transition().stores())
                .filteredOn(Store.Groups.class::isInstance)
                .hasSize(2)
                .allMatch(groups -> groups.partitionWidth() == partitionWidth);
    }

    private static List<SourceFile> graph(String thing, String aggregate, int least) {
        return List.of(new SourceFile("g.sql", GRAPH.formatted(thing, aggregate, least)));
    }
}
