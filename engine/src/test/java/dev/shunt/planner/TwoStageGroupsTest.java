package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which groups get a first stage. Their rows and edits are in {@code two-stages.txt}. */
class TwoStageGroupsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            2 | SELECT MAX(placed) FROM orders
            2 | SELECT MAX(id) FROM orders
            2 | SELECT quantity > 2, MIN(weight) FROM orders GROUP BY 1
            2 | SELECT CASE WHEN quantity > 2 THEN 'bulk' ELSE 'single' END, MAX(placed) FROM orders GROUP BY 1
            1 | SELECT shop, MAX(placed) FROM orders GROUP BY 1
            1 | SELECT channel, MAX(placed) FROM orders GROUP BY 1
            2 | SELECT channel, MAX(last) FROM (SELECT channel, MAX(placed) AS last FROM orders GROUP BY 1, id % 127) b GROUP BY 1
            1 | SELECT MAX(quantity), MIN(date_trunc('month', placed)) FROM orders
            1 | SELECT SUM(weight), COUNT(*) FROM orders
            """)
    void onlyManyValuesInFewGroupsAreWorthIt(int stages, String query) throws IOException {
        String graph = Files.readString(Scenario.TABLES) + "CREATE MATERIALIZED VIEW v AS " + query + ";";

        Plan plan = new Planner()
                .plan(GraphVersion.EMPTY, List.of(new SourceFile("graph.sql", graph)), PlannerRig.USUAL, 1);

        assertThat(plan.next().dataflow().stores())
                .filteredOn(Store.Groups.class::isInstance)
                .hasSize(stages);
    }
}
