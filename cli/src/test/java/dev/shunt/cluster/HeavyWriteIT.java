package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.StatusApi;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.testing.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writes with far more consequences than fit in an epoch, on nodes with little memory. */
class HeavyWriteIT {
    private static final int SALES = 120_000;
    private static final String TABLES = """
            CREATE TABLE shops (id INT PRIMARY KEY, region INT NOT NULL);
            CREATE TABLE sales (id INT PRIMARY KEY, shop INT NOT NULL);
            CREATE TABLE visits (id INT PRIMARY KEY, trip INT NOT NULL);
            CREATE MATERIALIZED VIEW regions AS SELECT region, count(*) AS n FROM shops GROUP BY region;
            """;
    private static final String SPEND =
            IntStream.rangeClosed(1, 4).mapToObj(n -> """
                    CREATE MATERIALIZED VIEW spend_%d AS SELECT region, s.id * %<d + shop AS customer, count(*) AS n
                    FROM sales s JOIN shops ON shops.id = shop GROUP BY 1, 2;
                    """.formatted(n)).collect(Collectors.joining());
    private static final String PAIRS = """
            CREATE MATERIALIZED VIEW pairs AS SELECT a.id / 2 AS page, b.id / 2 AS other, count(*) AS n
            FROM visits a JOIN visits b ON a.trip = b.trip GROUP BY 1, 2;
            """;
    private static final String SUMMARY = "SELECT min(region) || '-' || max(region) || ':' || sum(n) FROM spend_4";

    private LocalCluster cluster;
    private Statement sql;

    @Test
    @Timeout(300)
    void theirViewsAreSetAsideAndReturnOrCanBeDropped(@TempDir Path folder) throws Exception {
        try (var started = LocalCluster.start(folder, 1, "--shards", "2", "--memory", "1g")) {
            cluster = started;
            cluster.apply(TABLES + SPEND + PAIRS);
            try (Connection connection = cluster.connect(0)) {
                sql = connection.createStatement();
                updateAHotRow();
                insertIntoASelfJoin();
            }
        }
    }

    @Test
    @Timeout(300)
    void aHoldCatchesUpWithOneAndDoesNotBeginAgain(@TempDir Path folder) throws Exception {
        try (var started = LocalCluster.start(folder, 1, "--shards", "2", "--memory", "1g")) {
            cluster = started;
            cluster.apply(TABLES);
            try (Connection connection = cluster.connect(0)) {
                sql = connection.createStatement();
                insertSalesOfOneShop();
                long began = cluster.apply(TABLES + SPEND, "--hold").startedAtMillis();

                sql.execute("UPDATE shops SET region = 2; INSERT INTO sales VALUES (-1, 1); FLUSH");

                assertThat(cluster.status().migration().orElseThrow())
                        .returns(Phase.HELD, MigrationReport::phase)
                        .returns(began, MigrationReport::startedAtMillis);
                LocalCluster.Result promotion;
                do {
                    promotion = cluster.shunt("promote");
                } while (promotion.err().contains("still catching up"));
                assertThat(promotion.exit()).as(promotion.err()).isZero();
                assertThat(valueOf(SUMMARY)).isEqualTo("2-2:" + (SALES + 1));
                assertThat((Throwable) sql.getWarnings()).isNull();
            }
        }
    }

    @Test
    @Timeout(300)
    void aHoldThatIsBehindShowsNoLiveRowsBesideAnother(@TempDir Path folder) throws Exception {
        String label = "CREATE MATERIALIZED VIEW label AS SELECT '%s' AS word, count(*) AS n FROM sales;";
        String trips = "CREATE MATERIALIZED VIEW trips AS SELECT count(*) AS n FROM visits;";
        try (var started = LocalCluster.start(folder, 1, "--shards", "2", "--memory", "1g")) {
            cluster = started;
            cluster.apply(TABLES + label.formatted("live"));
            try (Connection connection = cluster.connect(0)) {
                sql = connection.createStatement();
                insertSalesOfOneShop();
                cluster.apply(TABLES + label.formatted("held") + SPEND, "--hold");
                cluster.apply(TABLES + label.formatted("live") + trips, "--hold", "--overwrite");

                // Its rest doubles with each such write, so a read soon meets it behind.
                String answer;
                do {
                    answer = valueOrState("UPDATE shops SET region = region + 1; FLUSH", "SELECT word FROM held.label");
                } while (answer.equals("held") || answer.equals("40001"));

                assertThat(answer).isEqualTo("55000");
                assertThat(valueOf("SELECT n FROM held.trips")).isEqualTo("0");
            }
        }
    }

    private String valueOrState(String write, String query) {
        try {
            sql.execute(write);
            return valueOf(query);
        } catch (SQLException error) {
            return error.getSQLState();
        }
    }

    private void insertSalesOfOneShop() throws SQLException {
        sql.execute("INSERT INTO shops VALUES (1, 1)");
        for (int first = 0; first < SALES; first += 20_000) {
            sql.execute("INSERT INTO sales VALUES " + rows(first, 20_000) + "; FLUSH");
        }
    }

    private void updateAHotRow() throws Exception {
        insertSalesOfOneShop();
        assertThat(cluster.status().setAside()).as("after ordinary writes").isEmpty();

        sql.execute("UPDATE shops SET region = 2");

        assertThat(valueOf("SELECT region FROM regions")).isEqualTo("2");
        assertThat(valueOf(SUMMARY)).isEqualTo("1-1:" + SALES);
        assertThat(sql.getWarnings().getSQLState()).isEqualTo("01U01");
        assertThatThrownBy(() -> valueOf("SELECT 1 FROM spend_4, regions")).hasMessageContaining("cannot combine");

        sql.execute("INSERT INTO sales VALUES (-1, 1)");
        do {
            sql.execute("FLUSH");
        } while (sql.getWarnings() != null);
        assertThat(valueOf(SUMMARY)).isEqualTo("2-2:" + (SALES + 1));
        assertThat((Throwable) sql.getWarnings()).isNull();
    }

    private void insertIntoASelfJoin() throws Exception {
        sql.execute("INSERT INTO visits VALUES " + rows(0, 20_000));

        assertThat(valueOf("SELECT count(*) FROM visits")).isEqualTo("20000");
        assertThat(cluster.status().setAside()).singleElement().returns(List.of("pairs"), StatusApi.StaleViews::views);

        cluster.apply(TABLES + SPEND);
        assertThat(cluster.status().setAside()).isEmpty();
        assertThat(valueOf(SUMMARY)).isEqualTo("2-2:" + (SALES + 1));
    }

    private static String rows(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(id -> "(" + id + ", 1)")
                .collect(Collectors.joining(","));
    }

    private String valueOf(String query) throws SQLException {
        try (ResultSet result = sql.executeQuery(query)) {
            result.next();
            return result.getString(1);
        }
    }
}
