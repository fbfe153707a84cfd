package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What docs/tables.md says, on three nodes. */
class TableChangesIT {
    private static final String FIRST = "id INT PRIMARY KEY, shop TEXT, amount BIGINT";
    private static final String BY_SHOP = "id INT, shop TEXT, amount BIGINT, PRIMARY KEY (shop, id)";
    private static final String TOTALS = "SELECT sum(n), sum(amount) FROM totals";

    @TempDir
    private static Path folder;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.start(folder, 3);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void fill() throws SQLException {
        cluster.apply("CREATE TABLE other (id INT);", "--allow-data-loss");
        cluster.apply(graph(FIRST), "--allow-data-loss");
        execute("INSERT INTO sales SELECT i, 'shop ' || i % 7, 1 FROM generate_series(1, 20000) i");
    }

    @Test
    void noAcknowledgedWriteIsLostThroughChangesOfTheKeyAndACrashOfAllNodes() throws SQLException {
        var stop = new AtomicBoolean();
        CompletableFuture<Integer> written = CompletableFuture.supplyAsync(() -> {
            int count = 0;
            try (Connection writer = cluster.connect(1)) {
                for (; !stop.get(); count++) {
                    Postgres.execute(writer, "INSERT INTO sales VALUES (%d, 'late', 1)".formatted(100_000 + count));
                }
            } catch (SQLException refused) {
                throw new AssertionError(refused);
            }
            return count;
        });
        cluster.apply(graph(BY_SHOP));
        cluster.apply(graph("id INT, shop TEXT, amount SMALLINT NOT NULL"));
        assertThat(cluster.shunt("revert", "--yes").exit()).isZero();
        cluster.apply(graph("id TEXT PRIMARY KEY, shop TEXT, amount BIGINT"));
        stop.set(true);
        String rows = Integer.toString(20_000 + written.join());
        List.of(0, 1, 2).forEach(node -> cluster.signal("KILL", node));
        cluster.up();

        assertThat(query(TOTALS)).containsExactly(rows, rows);
        assertThat(query("SELECT count(*), max(shop) FROM sales WHERE id = '8'"))
                .containsExactly("1", "shop 1");
    }

    @Test
    void aRowThatDoesNotFitIsNamedAndNothingChanges() throws SQLException {
        execute("INSERT INTO sales VALUES (0, NULL, 40000)");

        requireRollBack(BY_SHOP, "sales fails on the row (0, null): null value in column \"shop\"");
        requireRollBack(
                FIRST.replace("BIGINT", "SMALLINT"),
                "(0, 40000): the value in column \"amount\" does not fit the type smallint");
        requireRollBack("id INT, shop TEXT, amount BIGINT PRIMARY KEY", "another row has the key (1) too");
        assertThat(query(TOTALS)).containsExactly("20001", "60000");
    }

    @Test
    void aHoldIsPromotedOnlyOnceItsRowsFitAndNoRevertMakesRowsCollide() throws SQLException {
        cluster.apply(graph(BY_SHOP), "--hold");
        assertThat(query("SELECT count(*) FROM held.sales")).containsExactly("20000");
        execute("INSERT INTO sales VALUES (0, NULL, 1)");
        LocalCluster.Result refused = cluster.shunt("promote");
        assertThat(refused.err()).contains("stays held", "(0, null)");

        execute("DELETE FROM sales WHERE id = 0");
        assertThat(cluster.shunt("promote").exit()).isZero();
        execute("INSERT INTO sales VALUES (1, 'another', 1)");
        LocalCluster.Result reverted = cluster.shunt("revert", "--yes");

        assertThat(reverted.out() + reverted.err()).contains("another row has the key (1) too");
        assertThat(query(TOTALS)).containsExactly("20001", "20001");
    }

    @Test
    void aTransactionFromBeforeTheSwapIsRefused() throws SQLException {
        try (Connection open = cluster.connect(2)) {
            Postgres.execute(open, "BEGIN; INSERT INTO sales VALUES (0, NULL, 1)");
            cluster.apply(graph(BY_SHOP));

            assertThatThrownBy(() -> Postgres.execute(open, "COMMIT"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            refusal -> assertThat(refusal.getSQLState()).isEqualTo("40001"));
        }
        assertThat(query(TOTALS)).containsExactly("20000", "20000");
    }

    @Test
    void aBackupOfFilesHasTheChangedTable(@TempDir Path other) throws SQLException {
        cluster.apply(graph("id INT, shop TEXT, amount TEXT, PRIMARY KEY (shop, id)"));
        cluster.apply(graph("id INT, shop TEXT, amount INT, PRIMARY KEY (shop, id)"));
        String backup = other.resolve("backup").toString();
        assertThat(cluster.shunt("backup", "--files", backup).exit()).isZero();

        try (LocalCluster restored = LocalCluster.start(other.resolve("cluster"), 1)) {
            assertThat(restored.shunt("restore", backup).exit()).isZero();
            try (Connection reader = restored.connect(0)) {
                assertThat(Postgres.query(reader, "SELECT id, shop, amount FROM sales WHERE id = 8"))
                        .containsExactly(List.of("8", "shop 1", "1"));
                assertThat(Postgres.query(reader, TOTALS)).containsExactly(List.of("20000", "20000"));
            }
        }
    }

    private static void requireRollBack(String columns, String message) {
        LocalCluster.Result result =
                cluster.shunt("apply", cluster.graph(graph(columns)).toString(), "--yes");
        assertThat(result.out() + result.err()).contains(message);
        assertThat(result.exit()).isEqualTo(4);
    }

    private static String graph(String columns) {
        return """
                CREATE TABLE sales (%s);
                CREATE MATERIALIZED VIEW totals AS SELECT shop, count(*) AS n, sum(amount::int) AS amount FROM sales GROUP BY shop;
                """.formatted(columns);
    }

    private static void execute(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, sql);
        }
    }

    private static List<String> query(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, "FLUSH");
            return Postgres.query(connection, sql).getFirst();
        }
    }
}
