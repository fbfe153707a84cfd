package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeGroupIT {
    /** The group's 27 MB ran the node out of heap, and did so again each time that the view had been built anew. */
    @Test
    void aGroupThatGathersTooMuchSetsItsViewAside(@TempDir Path folder) throws SQLException {
        try (var cluster = LocalCluster.start(folder, 1, "--memory", "1500m");
                Connection client = cluster.connect(0)) {
            cluster.apply("CREATE TABLE t (id INT PRIMARY KEY, note TEXT); CREATE VIEW v AS SELECT json_agg(t) FROM t");

            Postgres.execute(client, "INSERT INTO t SELECT n, repeat('x', 900) FROM generate_series(1, 30000) n");
            Postgres.execute(client, "FLUSH");

            assertThat(cluster.status().setAside("v")).isPresent();
            assertThat(Postgres.query(client, "SELECT count(*) FROM t")).containsExactly(List.of("30000"));
        }
    }
}
