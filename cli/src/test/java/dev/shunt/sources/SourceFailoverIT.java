package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceSpec.Format;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.Repeater;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes, of which the one that runs the sources is killed or frozen, under load and during a migration. */
@Tag("long")
class SourceFailoverIT {
    private static final int DEPTH = 12;
    private static final int ACCOUNTS = 1_000;
    private static final int METERS = 100;
    private static final int BULK_ROWS = 600_000;

    /** Transfers keep the money at zero only if each lands whole, and the counts only grow if none lands again. */
    private static final String BANK = """
            CREATE TABLE checking (id INT PRIMARY KEY, balance BIGINT, moves BIGINT);
            CREATE TABLE savings (id INT PRIMARY KEY, balance BIGINT, moves BIGINT);
            """;

    private static final String BANK_TOTALS = """
            SELECT sum(balance) AS money, sum(moves) AS moves
            FROM (SELECT * FROM checking UNION ALL SELECT * FROM savings) accounts""";
    private static final String METER_GRAPH = """
            CREATE TABLE meters (id INT PRIMARY KEY, reading BIGINT);
            CREATE MATERIALIZED VIEW readings AS SELECT sum(reading) AS total FROM meters;
            """;

    @TempDir
    private Path folder;

    private Upstream upstream;
    private SourceRig rig;

    @BeforeEach
    void start() throws SQLException {
        upstream = new Upstream();
        rig = new SourceRig(LocalCluster.start(folder, 3));
    }

    @AfterEach
    void stop() throws SQLException {
        rig.close();
        upstream.close();
    }

    @Test
    void anUpdateReachesAViewTwelveDeepThroughAMigrationAndAFailover() throws IOException {
        String deepest = "SELECT * FROM level_" + DEPTH + " WHERE id = 7";
        upstream.execute("CREATE TABLE parcels (id INT PRIMARY KEY, weight INT);"
                + "INSERT INTO parcels SELECT n, 1 FROM generate_series(1, 5000) n");
        Path graph = rig.cluster.graph(chain(1));
        Files.writeString(graph.resolve("shunt.toml"), """
                [sources.depot]
                tables = { level_0 = "public.parcels" }

                [sources.depot.postgres]
                url = "%s"
                user = "postgres"
                publication = "everything"
                """.formatted(upstream.url()));
        assertThat(rig.cluster.shunt("apply", graph.toString(), "--yes").out()).contains("Add source depot.");
        rig.await("depot", State.STREAMING, "");
        upstream.execute("UPDATE parcels SET weight = 100 WHERE id = 7");
        rig.awaitRows(deepest, "7 112");

        CompletableFuture<?> migration = beginMigration(chain(2));
        upstream.execute("UPDATE parcels SET weight = 200 WHERE id = 7");
        rig.cluster.signal("KILL", rig.admin.status().coordinator());
        upstream.execute("UPDATE parcels SET weight = weight + 100 WHERE id = 7");
        rig.awaitRows(deepest, "7 312");

        finish(migration);
        rig.awaitRows(deepest, "7 324");
        upstream.execute("UPDATE parcels SET weight = 400 WHERE id = 7");
        rig.awaitRows(deepest, "7 424");
        assertThat(rig.status("depot").changes()).isEqualTo(5000 + 4);
    }

    @Test
    void aCopyThatIsKilledMidwayEndsEqualToTheServer() throws Exception {
        String bulk = "CREATE TABLE statements (id INT PRIMARY KEY, account INT, amount BIGINT);";
        String byAccount =
                "SELECT account, count(*) AS lines, sum(amount * id) AS checksum FROM statements GROUP BY account";
        openAccounts();
        upstream.execute(bulk
                + "INSERT INTO statements SELECT n, n %% 50, n FROM generate_series(1, %d) n".formatted(BULK_ROWS));
        rig.cluster.apply(BANK + bulk);
        CompletableFuture<?> migration =
                beginMigration(BANK + bulk + "CREATE MATERIALIZED VIEW by_account AS " + byAccount);
        int coordinator = rig.admin.status().coordinator();

        try (Connection teller = upstream.connect();
                var transfers = new Repeater(round -> transfer(teller, round))) {
            rig.declare(Map.of("bank", upstream.source(Optional.empty(), "checking", "savings", "statements")));
            rig.await("bank", State.COPYING, "rows of statements");
            rig.cluster.signal("STOP", coordinator);
            assertThat(upstream.value("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()"
                            + " AND xact_start IS NOT NULL AND query LIKE 'COPY %statements%'"))
                    .as("copies that are under way")
                    .isEqualTo("1");
            // The dead node has copied these already, and the next snapshot will not mention them.
            upstream.execute("DELETE FROM statements WHERE id <= 100; UPDATE statements SET amount = 0 WHERE id < 200");
            rig.cluster.signal("KILL", coordinator);

            rig.await("bank", State.STREAMING, "");
            assertThat(rig.query(BANK_TOTALS).getFirst().getFirst()).isEqualTo("0");
            assertThat(transfers.rounds()).isPositive();
        }
        finish(migration);
        assertThat(rig.query("SELECT * FROM by_account ORDER BY 1"))
                .isEqualTo(upstream.query(byAccount + " ORDER BY 1"));
        awaitSameAccounts();
        assertThat(upstream.slots("slot_name")).hasSize(1);
    }

    @Test
    void eachChangeLandsOnceAndEachTransactionWholeThoughTheIngestingNodeDiesAndTheNextFreezes() throws Exception {
        String graph = BANK + METER_GRAPH + "CREATE MATERIALIZED VIEW bank AS " + BANK_TOTALS + ";";
        openAccounts();
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                Producer<String, String> producer = broker.producer(Map.of());
                Connection teller = upstream.connect()) {
            rig.cluster.apply(graph);
            broker.createTopic("meters", 3);
            rig.declare(Map.of(
                    "bank", upstream.source(Optional.empty(), "checking", "savings"),
                    "meters", SourceRig.topic(broker, "meters", Format.DEBEZIUM, Optional.empty())));
            rig.await("bank", State.STREAMING, "");
            var watch = new Watch(rig.cluster);
            try (var transfers = new Repeater(round -> transfer(teller, round));
                    var readings = new Repeater(round -> readMeters(producer, round));
                    var _ = new Repeater(watch::look)) {
                CompletableFuture<?> migration = beginMigration(graph
                        + "CREATE MATERIALIZED VIEW by_moves AS SELECT moves, count(*) FROM savings GROUP BY moves");
                killAndThenFreeze(watch);
                finish(migration);
                transfers.stop();
                readings.stop();
                producer.flush();

                awaitSameAccounts();
                rig.awaitRows("SELECT * FROM readings", Long.toString(METERS * readings.rounds()));
                assertThat(rig.status("bank").changes()).isEqualTo(2 * ACCOUNTS + 20 * transfers.rounds());
                assertThat(rig.status("meters").changes()).isEqualTo(METERS * readings.rounds());
            }
            assertThat(rig.query("SELECT * FROM by_moves ORDER BY 1"))
                    .isEqualTo(upstream.query("SELECT moves, count(*) FROM savings GROUP BY 1 ORDER BY 1"));
        }
        rig.await("meters", State.RETRYING, "Kafka");
    }

    /** The frozen node keeps its slot, which its successor must take from it. */
    private void killAndThenFreeze(Watch watch) {
        watch.awaitProgress();
        rig.cluster.signal("KILL", rig.admin.status().coordinator());
        awaitIngest(watch);
        rig.cluster.up();
        eventually(() -> assertThat(rig.admin.status().healthy()).isTrue());

        int frozen = rig.admin.status().coordinator();
        rig.cluster.signal("STOP", frozen);
        try {
            awaitIngest(watch);
        } finally {
            rig.cluster.signal("CONT", frozen);
        }
        eventually(() -> assertThat(rig.admin.status().healthy()).isTrue());
        watch.awaitProgress();
    }

    private void awaitIngest(Watch watch) {
        rig.await("bank", State.STREAMING, "");
        rig.await("meters", State.STREAMING, "");
        watch.awaitProgress();
    }

    /** It is held before its swap, so that it is surely still running when the fault comes. */
    private CompletableFuture<?> beginMigration(String graph) {
        CompletableFuture<?> held = CompletableFuture.runAsync(() -> rig.cluster.apply(graph, "--hold"));
        eventually(() -> assertThat(rig.admin.status().migration()).isPresent());
        return held;
    }

    private void finish(CompletableFuture<?> migration) {
        migration.join();
        assertThat(rig.cluster.shunt("promote").exit()).isZero();
    }

    private void openAccounts() {
        upstream.execute(
                BANK + "INSERT INTO checking SELECT n, 0, 0 FROM generate_series(0, %d) n;".formatted(ACCOUNTS - 1)
                        + "INSERT INTO savings SELECT * FROM checking");
    }

    private void awaitSameAccounts() {
        rig.awaitSame(upstream, "SELECT * FROM checking JOIN savings USING (id) ORDER BY id");
    }

    private static void transfer(Connection teller, long round) throws SQLException {
        String move = "UPDATE %s SET balance = balance + %d, moves = moves + 1 WHERE id / 10 = %d;";
        Postgres.execute(
                teller,
                move.formatted("checking", -round, round % (ACCOUNTS / 10))
                        + move.formatted("savings", round, round * 7 % (ACCOUNTS / 10)));
    }

    private static void readMeters(Producer<String, String> producer, long round) throws InterruptedException {
        for (int id = 0; id < METERS; id++) {
            var _ = producer.send(new ProducerRecord<>(
                    "meters",
                    "{\"id\":" + id + "}",
                    "{\"op\":\"u\",\"after\":{\"id\":" + id + ",\"reading\":" + (round + 1) + "}}"));
        }
        Thread.sleep(10);
    }

    /** Each level groups the one above, and adds {@code step} to each weight. */
    private static String chain(int step) {
        return IntStream.rangeClosed(1, DEPTH)
                .mapToObj(level ->
                        "CREATE MATERIALIZED VIEW level_%d AS SELECT id, max(weight + %d) AS weight FROM level_%d GROUP BY id;\n"
                                .formatted(level, step, level - 1))
                .collect(Collectors.joining("", "CREATE TABLE level_0 (id INT PRIMARY KEY, weight INT);\n", ""));
    }
}
