package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.RowChange;
import dev.shunt.estimate.EstimateRig;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.value.SqlException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Joins of equal rows reach any total with few stored rows. PostgreSQL would take hours over them. */
class TotalLimitsTest {
    private static final String GRAPH = """
            CREATE TABLE t (id INT PRIMARY KEY, k INT NOT NULL, v INT NOT NULL);
            CREATE MATERIALIZED VIEW sums AS SELECT k, SUM(a.v) AS total FROM t a JOIN t b USING (k) JOIN t c USING (k) GROUP BY k;
            CREATE MATERIALIZED VIEW ninefold AS SELECT total * 9 AS product FROM sums;
            CREATE MATERIALIZED VIEW large AS SELECT COUNT(*) AS n FROM sums WHERE total > 100;
            CREATE MATERIALIZED VIEW counts AS
            SELECT COUNT(*) * 100000 AS n FROM t a JOIN t b USING (k) JOIN t c USING (k) JOIN t d USING (k);
            CREATE MATERIALIZED VIEW plain AS SELECT COUNT(*) AS n FROM t;
            """;

    private final EstimateRig rig = new EstimateRig(GRAPH);

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void aViewFailsWhileATotalIsBeyondItsLimitAndThenRecovers() {
        resize(0, 500);
        assertThat(read("ninefold")).isEqualTo("2250000000000000000");

        resize(500, 900);
        assertFails("ninefold", "a sum of integers has reached 10^18");
        assertThat(read("counts")).isEqualTo("65610000000000000");

        // The sum is now beyond a BIGINT too.
        resize(900, 4_000);
        assertFails("large", "a sum of integers has reached 10^18");
        assertFails("counts", "a count has reached 10^13");
        assertThat(read("plain")).isEqualTo("4000");

        resize(4_000, 10);
        assertThat(read("ninefold")).isEqualTo("18000000000000");
        assertThat(read("large")).isEqualTo("1");
        assertThat(read("counts")).isEqualTo("1000000000");
    }

    private void resize(long from, long to) {
        List<RowChange> changes = LongStream.range(Math.min(from, to), Math.max(from, to))
                .mapToObj(id -> rig.upsert("t", id, 1L, 2_000_000_000L))
                .map(row -> from < to ? row : RowChange.delete(row.table(), row.key()))
                .toList();
        rig.engine().write(rig.live().dataflow(), changes);
    }

    private void assertFails(String view, String message) {
        assertThatThrownBy(() -> read(view)).isInstanceOf(SqlException.class).hasMessageContaining(message);
    }

    private String read(String view) {
        try (Snapshot snapshot = rig.engine().snapshot(rig.live().catalog())) {
            var query = (BoundStatement.Query) StatementBinder.bind("TABLE " + view, snapshot.catalog(), List.of());
            return MemorySnapshot.text(new QueryRunner().run(query.rows(), List.of(), snapshot))
                    .getFirst()
                    .getFirst();
        }
    }
}
