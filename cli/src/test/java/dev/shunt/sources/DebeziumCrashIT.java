package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.Repeater;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real connector that is killed again and again, under overlapping transfers between accounts. */
class DebeziumCrashIT {
    private static final int KILLS = Integer.getInteger("debezium.kills", 4);
    private static final String TABLES = """
            CREATE TABLE checking (id INT PRIMARY KEY, balance INT);
            CREATE TABLE savings (id INT PRIMARY KEY, balance INT);
            CREATE TABLE transfers (amount INT);
            """;
    /** The first two are always 0, and the last only rises. */
    private static final String TOTALS = """
            SELECT (SELECT sum(balance) FROM checking) + (SELECT sum(balance) FROM savings) AS total,
                (SELECT sum(balance) FROM savings) - (SELECT coalesce(sum(amount), 0) FROM transfers) AS unexplained,
                (SELECT count(*) FROM transfers) AS transfers""";

    @TempDir
    private Path folder;

    @Test
    void noReadShowsAWrongTotal() throws Exception {
        transferWhileKilling(KILLS, false);
    }

    /** A kill empties the worker's file if it comes while that is being saved. The connector then takes a snapshot on its old slot. */
    @Test
    void afterAKillThatEmptiesTheOffsetsTheSourceHasAllRowsOrStops() throws Exception {
        transferWhileKilling(1, true);
    }

    private void transferWhileKilling(int kills, boolean emptiesOffsets) throws Exception {
        var seen = new AtomicLong();
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                var origin = new Upstream();
                var connect = new KafkaConnect(broker, folder.resolve("connect"), "offset.flush.interval.ms=700");
                var rig = new SourceRig(LocalCluster.start(folder, 1));
                Connection left = origin.connect();
                Connection right = origin.connect();
                Connection reader = rig.cluster.connect(0)) {
            origin.execute(TABLES + """
                    INSERT INTO checking SELECT generate_series(0, 199), 0;
                    INSERT INTO savings SELECT generate_series(0, 199), 0""");
            rig.cluster.apply(TABLES + "CREATE MATERIALIZED VIEW totals AS " + TOTALS);
            // Small batches, so that offsets are saved and the worker dies within transactions.
            connect.connect(
                    "bank",
                    origin,
                    Map.of(
                            "max.batch.size", "7",
                            "poll.interval.ms", "10",
                            "topic.creation.default.partitions", "3",
                            "topic.creation.default.replication.factor", "1",
                            "topic.creation.groups", "ends",
                            "topic.creation.ends.include", ".*transaction,notifications,.*transfers",
                            "topic.creation.ends.partitions", "1"));
            var source = Map.of(
                    "bank",
                    connect.source("bank", origin.login(), Optional.empty(), "checking", "savings", "transfers"));
            rig.declare(source);
            rig.awaitRows("TABLE totals", "0 0 0");

            try (var _ = new Repeater(_ -> look(reader, seen))) {
                try (var _ = new Repeater(_ -> transfer(left, 0));
                        var _ = new Repeater(_ -> transfer(right, 100))) {
                    for (int kill = 0; kill < kills; kill++) {
                        long before = Long.parseLong(origin.value("SELECT count(*) FROM transfers"));
                        eventually(() -> assertThat(seen.get())
                                .as(() -> rig.status("bank").toString())
                                .isGreaterThan(before + 100));
                        if (emptiesOffsets) {
                            connect.kill();
                            Files.write(folder.resolve("connect/offsets"), new byte[0]);
                        } else {
                            connect.killKeepingOffsets();
                        }
                        if (kill % 2 == 1) {
                            rig.declare(Map.of());
                            rig.declare(source);
                        }
                        connect.start();
                    }
                }
                if (emptiesOffsets) {
                    eventually(() -> assertThat(rig.status("bank"))
                            .matches(
                                    status -> status.state() == State.STOPPED
                                            || rig.query(TOTALS).equals(origin.query(TOTALS)),
                                    "stopped, or equal to its origin"));
                    if (rig.status("bank").state() == State.STOPPED) {
                        rig.await("bank", State.STOPPED, "take a new snapshot");
                        assertThat(rig.query(TOTALS).getFirst()).startsWith("0", "0");
                        return;
                    }
                }
                rig.awaitSame(origin, TOTALS);
            }
            rig.awaitSame(origin, "TABLE checking ORDER BY 1");
            rig.awaitSame(origin, "TABLE savings ORDER BY 1");
            eventually(() -> assertThat(rig.status("bank").lag()).contains(0L));
        }
    }

    private static void look(Connection reader, AtomicLong seen) throws SQLException, InterruptedException {
        List<String> totals = Postgres.query(reader, "TABLE totals").getFirst();
        assertThat(totals.subList(0, 2)).containsExactly("0", "0");
        long transfers = Long.parseLong(totals.getLast());
        assertThat(transfers).isGreaterThanOrEqualTo(seen.getAndSet(transfers));
        Thread.sleep(2);
    }

    /** Each teller has a hundred accounts of its own, so that its transactions overlap the other's. */
    private static void transfer(Connection teller, int first) throws SQLException {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Postgres.execute(
                teller, """
                BEGIN;
                UPDATE checking SET balance = balance - %3$d WHERE id BETWEEN %1$d AND %1$d + 2;
                SELECT pg_sleep(0.015);
                INSERT INTO transfers VALUES (3 * %3$d);
                UPDATE savings SET balance = balance + %3$d WHERE id BETWEEN %2$d AND %2$d + 2;
                COMMIT""".formatted(first + random.nextInt(98), first + random.nextInt(98), random.nextInt(1, 9)));
    }
}
