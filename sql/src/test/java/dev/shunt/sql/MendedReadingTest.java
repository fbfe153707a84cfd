package dev.shunt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.value.Mends;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MendedReadingTest {
    private static final List<SourceFile> GRAPH = List.of(new SourceFile("graph.sql", """
            CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP);
            CREATE MATERIALIZED VIEW early AS SELECT id FROM t WHERE at < '2024-03-05T14';
            """));

    @AfterEach
    void enact() {
        Mends.enact();
    }

    @Test
    void whatWasBoundBeforeTheMendsIsBoundAgain() {
        var reader = new GraphReader();
        Mends.withhold();
        Graph before = reader.read(GRAPH);

        Mends.enact();

        assertThat(reader.read(GRAPH)).isEqualTo(new GraphReader().read(GRAPH)).isNotEqualTo(before);
    }
}
