package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DroppedTableIT {
    private static final String KEPT = "CREATE TABLE kept (id INT PRIMARY KEY, body TEXT);";

    @Test
    void aLookupOfItsKeysDoesNotWaitForANodeToComeBack(@TempDir Path folder) throws SQLException {
        try (var cluster = LocalCluster.start(folder, 1, "--memory", "1g");
                Connection connection = cluster.connect(0)) {
            cluster.apply(KEPT + "CREATE TABLE gone (id INT PRIMARY KEY);");
            Postgres.execute(connection, "BEGIN; DELETE FROM gone WHERE id = 1");
            Postgres.execute(connection, "INSERT INTO kept VALUES (1, repeat('x', 1200000))");
            for (String graph : new String[] {KEPT, KEPT + "CREATE TABLE gone (id INT PRIMARY KEY);"}) {
                assertThat(cluster.shunt("apply", cluster.graph(graph).toString(), "--yes", "--allow-data-loss")
                                .exit())
                        .isZero();
            }
            Postgres.execute(connection, "FLUSH");

            assertThatThrownBy(() -> Postgres.execute(connection, "COMMIT")).hasMessageContaining("redefined");
        }
    }
}
