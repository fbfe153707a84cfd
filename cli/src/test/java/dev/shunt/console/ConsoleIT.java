package dev.shunt.console;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.Json;
import dev.shunt.admin.Vitals;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.topology.Peer;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes without credentials. Each test starts and ends on the first graph. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleIT {
    private static final int SALES = 30_000;
    private static final String FIRST = """
            CREATE TABLE sale (id INT PRIMARY KEY, shop TEXT, amount INT);
            CREATE MATERIALIZED VIEW by_shop AS
            SELECT shop, sum(amount) AS total FROM sale WHERE shop <> '<img src=x>' GROUP BY shop;
            CREATE MATERIALIZED VIEW big_shops AS SELECT shop, total AS takings FROM by_shop WHERE total > 10;
            CREATE MATERIALIZED VIEW sale_count AS SELECT count(*) AS sales FROM sale;
            CREATE MATERIALIZED VIEW turnover AS SELECT sum(total) AS total FROM by_shop;
            """;
    private static final String SECOND = FIRST.replace("sum(amount)", "sum(amount) FILTER (WHERE amount > 5)")
            + "CREATE MATERIALIZED VIEW small_sales AS SELECT id FROM sale WHERE amount <= 5;";
    private static final long FIRST_TOTAL = SALES / 10 * 45;
    private static final long SECOND_TOTAL = SALES / 10 * 30;

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Browser browser;
    private static WebClient web;

    @BeforeAll
    static void start() throws SQLException {
        cluster = LocalCluster.start(folder, 2);
        cluster.apply(FIRST);
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(
                    connection,
                    IntStream.range(0, SALES)
                            .mapToObj(id -> "(%d, 'shop %d', %d)".formatted(id, id % 7, id % 10))
                            .collect(Collectors.joining(",", "INSERT INTO sale VALUES ", "; FLUSH")));
        }
        String url = "http://127.0.0.1:" + Peer.consolePort(cluster.port(1));
        browser = new Browser(folder, url);
        web = new WebClient(HttpClient.newHttpClient(), url);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void theGraphCanBeSearchedAndAColumnTraced() {
        browser.play("browse");
    }

    @Test
    void onlyTheConsolesOwnPageCanCancel() throws SQLException {
        // Not the second graph, whose state may have been retained and would need no backfill.
        long held =
                cluster.apply(SECOND.replace('5', '6'), "--hold", "--overwrite").id();
        browser.play("attack", String.valueOf(held));
        String cancel = "{\"migration\": " + held + "}";
        assertThat(web.call("cancel", cancel, "Origin", "http://127.0.0.1:1").statusCode())
                .isEqualTo(403);
        assertThat(web.call("cancel", cancel, "Origin", "null").statusCode()).isEqualTo(403);
        assertThat(web.call("cancel", cancel, "Sec-Fetch-Site", "same-site").statusCode())
                .isEqualTo(403);
        assertThat(web.call("cancel", cancel, "Content-Type", "text/plain").statusCode())
                .isEqualTo(403);
        assertThat(web.get("/api/cancel").statusCode()).isEqualTo(405);
        assertThat(vitals().status().migration()).map(MigrationReport::phase).contains(Phase.HELD);

        browser.play("cancel");
        assertThat(vitals().status().migration()).isEmpty();
        assertThat(total()).isEqualTo(FIRST_TOTAL);
    }

    @Test
    void aMigrationShowsProgressBetweenCheckpointsAndIsPromotedAndReverted() throws SQLException {
        var applying = CompletableFuture.supplyAsync(
                () -> cluster.apply(SECOND, "--hold", "--overwrite", "--cpu-share", "10%"));
        var seen = new ArrayList<MigrationReport>();
        while (!applying.isDone()) {
            vitals().status().migration().ifPresent(seen::add);
        }
        long allRows = applying.join().rowsDone(_ -> true);
        assertThat(applying.join().rowsDone("turnover"::equals))
                .as("a view that has no fill of its own")
                .isPositive();
        assertThat(seen.stream().map(report -> report.rowsDone(_ -> true)))
                .isSorted()
                .allMatch(rows -> rows <= allRows);
        assertThat(seen).anyMatch(report -> report.unsavedWork().stream().anyMatch(work -> work.rowsRead() > 0));

        browser.play("promote");
        assertThat(total()).isEqualTo(SECOND_TOTAL);

        String overtaken = Json.read(web.call("plan_revert", "{}").body(), JsonNode.class)
                .get("token")
                .asText();
        browser.play("revert");
        assertThat(total()).isEqualTo(FIRST_TOTAL);
        assertThat(web.call("revert", "{\"token\": \"" + overtaken + "\"}").statusCode())
                .isEqualTo(409);
    }

    @Test
    void itOpensFoldedByFolderAndShowsWhoWaitsForWhom() throws IOException {
        String table = FIRST.substring(0, FIRST.indexOf(';') + 1);
        Path graph = cluster.graph("");
        write(graph, "base/sale.sql", table);
        write(
                graph,
                "marts/by_shop.sql",
                "CREATE MATERIALIZED VIEW by_shop AS SELECT shop, count(*) FROM sale GROUP BY 1");
        write(graph, "marts/top/shops.sql", "CREATE MATERIALIZED VIEW shops AS SELECT shop FROM by_shop");
        write(graph, "other/ids.sql", "CREATE MATERIALIZED VIEW ids AS SELECT id FROM sale");
        assertThat(cluster.shunt("apply", graph.toString(), "--yes", "--overwrite")
                        .exit())
                .isZero();
        write(
                graph,
                "marts/by_shop.sql",
                "CREATE MATERIALIZED VIEW by_shop AS SELECT shop, count(*), max(id) FROM sale GROUP BY 1");
        cluster.shunt("apply", graph.toString(), "--yes", "--hold", "--author", "ann");
        long held = vitals().lastMigration();
        Files.delete(graph.resolve("marts/top/shops.sql"));
        var waiting = CompletableFuture.supplyAsync(() -> cluster.shunt(
                "apply", graph.toString(), "--yes", "--author", "bob", "--overwrite", "-m", "Nobody reads it"));
        eventually(() -> assertThat(vitals().status().migrations()).hasSize(2));

        try {
            browser.play("team", String.valueOf(held), String.valueOf(held + 1));
        } finally {
            cluster.shunt("cancel", String.valueOf(held + 1));
            cluster.shunt("cancel", String.valueOf(held));
            cluster.apply(FIRST, "--overwrite");
        }
        assertThat(waiting.join().exit()).isEqualTo(4);
    }

    @Test
    void nothingIsServedButThePagesAndTheListedCalls() {
        assertThat(web.get("/../../system/shunt.sql").statusCode()).isEqualTo(404);
        assertThat(web.call("drain", "{\"node\": 0}").statusCode()).isEqualTo(404);
        for (String nonsense :
                new String[] {"", "null", "[]", "{\"widths\": [1], \"links\": [{\"from\": 0, \"to\": 1}]}"}) {
            assertThat(web.call("draw", nonsense).statusCode()).as(nonsense).isEqualTo(400);
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aNodeWithoutACoordinatorIsAliveButNotReady() {
        eventually(() -> assertThat(web.get("/ready").statusCode()).isEqualTo(200));
        assertThat(web.get("/metrics").body().lines())
                .contains(
                        "shunt_coordinator_reachable 1.0",
                        "shunt_ingested_rows_total " + SALES + ".0",
                        "shunt_view_lag_seconds{view=\"by_shop\"} 0.0",
                        "shunt_node_up{node=\"0\"} 1.0");

        cluster.signal("KILL", 0);
        eventually(() -> assertThat(web.get("/ready").statusCode()).isEqualTo(503));
        eventually(() -> assertThat(web.get("/metrics").body().lines()).contains("shunt_coordinator_reachable 0.0"));
        assertThat(web.get("/health").statusCode()).isEqualTo(200);
    }

    private static void write(Path graph, String file, String sql) throws IOException {
        Files.createDirectories(graph.resolve(file).getParent());
        Files.writeString(graph.resolve(file), sql);
    }

    private static Vitals vitals() {
        HttpResponse<String> response = web.call("vitals", Json.write(Vitals.Request.WITHOUT_SAMPLES));
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return Json.read(response.body(), Vitals.class);
    }

    private static long total() throws SQLException {
        try (Connection connection = cluster.connect(0);
                ResultSet rows = connection.createStatement().executeQuery("SELECT total FROM turnover")) {
            rows.next();
            return rows.getLong(1);
        }
    }
}
