package dev.shunt.impact;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Lineage;
import dev.shunt.change.PlanOptions;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutlineTest {
    private static final String TABLES =
            "CREATE TABLE a (id INT PRIMARY KEY, x INT, y INT); CREATE TABLE b (id INT PRIMARY KEY, z INT);";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT x + y AS c FROM a WHERE id > 0                                   | [a.x, a.y] | [a.id]
            SELECT x AS c FROM (SELECT x, y FROM a) s                               | [a.x]      | []
            SELECT z AS c FROM a LEFT JOIN b ON b.id = a.x                          | [b.z]      | [a.x, b.id]
            SELECT sum(x) FILTER (WHERE id > 0) AS c FROM a GROUP BY y              | [a.id, a.x]| [a.y]
            SELECT count(*) AS c FROM a                                             | []         | []
            SELECT x AS c FROM a UNION ALL SELECT z FROM b                          | [a.x, b.z] | []
            SELECT x AS c FROM a EXCEPT SELECT z FROM b                             | [a.x, b.z] | [a.x, b.z]
            SELECT y AS c FROM a WHERE EXISTS (SELECT 1 FROM b WHERE z = x)         | [a.y]      | [a.x, b.z]
            SELECT x AS c FROM a ORDER BY id LIMIT 3                                | [a.x]      | [a.id]
            """)
    void tracesAColumnAndTheRows(String query, String column, String rows) {
        GraphVersion version = new Planner()
                .plan(
                        GraphVersion.EMPTY,
                        List.of(new SourceFile("all.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + query)),
                        new PlanOptions(false, false, false, Optional.empty()),
                        1)
                .next();

        Lineage.Relation view = new Outline(version).lineage().relations().getLast();

        assertThat(view.columns().getFirst().from()).hasToString(column);
        assertThat(view.rowsFrom()).hasToString(rows);
    }
}
