package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.change.Phase;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HoldIT {
    private static final String TABLE = "CREATE TABLE sales (id INT PRIMARY KEY, shop INT, amount INT);";
    private static final String OLD = TABLE + """
            CREATE MATERIALIZED VIEW totals AS SELECT shop, SUM(amount) FROM sales GROUP BY shop;
            CREATE MATERIALIZED VIEW untouched AS SELECT COUNT(*) FROM sales;
            """;
    private static final String NEW = OLD.replace("GROUP BY", "WHERE amount > 1 GROUP BY")
            + "CREATE MATERIALIZED VIEW shares AS SELECT id, 100 / amount FROM sales;";

    @Test
    void aHeldVersionStaysFreshAndUnseenUntilItIsPromoted(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(folder, 3)) {
            cluster.apply(OLD);
            write(cluster, "INSERT INTO sales VALUES (1, 1, 1), (2, 1, 5), (3, 2, 7)");
            long migration = cluster.apply(NEW, "--hold", "--allow-rebuild").id();
            write(cluster, "INSERT INTO sales VALUES (4, 2, 0)");
            cluster.signal("KILL", cluster.status().coordinator());
            cluster.up();

            assertThat(cluster.shunt("promote"))
                    .matches(result -> result.exit() == 3 && result.err().contains("division by zero"));
            write(cluster, "INSERT INTO sales VALUES (4, 2, 2)");
            assertThat(cluster.status().migration().orElseThrow().phase()).isEqualTo(Phase.HELD);
            assertThat(
                            query(
                                    cluster,
                                    "SELECT shop, old.sum, totals.sum FROM totals old JOIN held.totals USING (shop) ORDER BY 1"))
                    .containsExactly(List.of("1", "6", "5"), List.of("2", "9", "9"));
            assertThat(cluster.shunt("diff").out())
                    .contains(
                            "totals: 1 rows would go (-) and 1 would come (+), of 2",
                            "+  1     5",
                            "-  1     6",
                            "it is new",
                            "2 would change")
                    .doesNotContain("untouched");
            assertThat(cluster.shunt("apply", cluster.graph(NEW).toString(), "--yes")
                            .exit())
                    .isEqualTo(3);

            assertThat(cluster.shunt("promote").exit()).isZero();
            assertThat(cluster.shunt("promote", Long.toString(migration)).exit())
                    .isZero();
            assertThat(query(cluster, "SELECT sum FROM totals WHERE shop = 1")).containsExactly(List.of("5"));
            assertThatThrownBy(() -> query(cluster, "TABLE held.totals")).hasMessageContaining("does not exist");
            assertThat(cluster.shunt("verify"))
                    .matches(result -> result.exit() == 0 && result.out().contains("3 right, 0 wrong"));

            cluster.apply(NEW + "CREATE TABLE notes (id INT PRIMARY KEY);", "--hold");
            assertThat(query(cluster, "TABLE held.notes")).isEmpty();
            assertThat(cluster.shunt("cancel").exit()).isZero();
            assertThat(cluster.shunt("promote").exit()).isEqualTo(4);
        }
    }

    private static void write(LocalCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, sql + "; FLUSH");
        }
    }

    private static List<List<String>> query(LocalCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            return Postgres.query(connection, sql);
        }
    }
}
