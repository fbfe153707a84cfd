package dev.shunt.cluster;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi;
import dev.shunt.change.MigrationReport;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevertIT {
    private static final String TABLE = "CREATE TABLE sales (id INT PRIMARY KEY, shop INT, clerk INT);";
    private static final String BY_SHOP =
            TABLE + "CREATE MATERIALIZED VIEW v AS SELECT shop AS k, MAX(id) FROM sales GROUP BY 1;";
    private static final String BY_CLERK = BY_SHOP.replace("shop AS k", "clerk AS k");

    @Test
    void revertTakesNoWorkWhileTheVersionIsRetainedAndIsAnOrdinaryChangeAfterwards(@TempDir Path folder)
            throws Exception {
        try (LocalCluster cluster = LocalCluster.start(folder, 3)) {
            cluster.apply(BY_SHOP);
            write(cluster, "INSERT INTO sales VALUES (1, 1, 7), (2, 1, 8), (3, 2, 8)");
            cluster.apply(BY_CLERK);
            write(cluster, "DELETE FROM sales WHERE id = 2; INSERT INTO sales VALUES (4, 2, 7)");
            cluster.signal("KILL", cluster.status().coordinator());
            cluster.up();

            assertThat(revert(cluster).work()).isEmpty();
            assertThat(view(cluster)).containsExactly(List.of("1", "1"), List.of("2", "4"));

            cluster.apply(BY_CLERK, "--retain", "100ms");
            String byShop = cluster.graph(BY_SHOP).toString();
            eventually(() ->
                    assertThat(cluster.shunt("plan", byShop, "--json").out()).contains("green"));
            write(cluster, "DELETE FROM sales WHERE id = 4");
            assertThat(view(cluster)).containsExactly(List.of("7", "1"), List.of("8", "3"));

            assertThat(revert(cluster).work()).singleElement().matches(work -> work.rowsRead() == 2);
            assertThat(view(cluster)).containsExactly(List.of("1", "1"), List.of("2", "3"));
            assertThat(Json.read(cluster.shunt("history", "--json").out(), MigrationApi.History.class)
                            .migrations())
                    .hasSize(5);
        }
    }

    private static MigrationReport revert(LocalCluster cluster) {
        LocalCluster.Result result = cluster.shunt("revert", "--yes", "--json");
        assertThat(result.exit()).as(result.err()).isZero();
        return Json.read(result.out(), MigrationReport.class);
    }

    private static void write(LocalCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, sql + "; FLUSH");
        }
    }

    private static List<List<String>> view(LocalCluster cluster) throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            return Postgres.query(connection, "SELECT * FROM v ORDER BY k");
        }
    }
}
