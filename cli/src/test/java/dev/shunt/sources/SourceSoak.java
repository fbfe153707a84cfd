package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.Repeater;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes unevenly to PostgreSQL and MySQL, which three nodes follow through Debezium, and kills the coordinator and the connectors.
 * No source may stop, no read may show a part of a transaction, and in the end the tables must be equal. See scripts/soak-sources.
 */
final class SourceSoak {
    private static final int ACCOUNTS = 60_000;

    /** Its arguments are the prefix of the names, and the type of money. */
    private static final String TABLES = """
            CREATE TABLE %1$s_accounts (id INT PRIMARY KEY, balance BIGINT NOT NULL);
            CREATE TABLE %1$s_offers (id INT, price %2$s, ends TIMESTAMP(3), PRIMARY KEY (price, id));
            CREATE TABLE %1$s_fees (amount INT);
            """;

    private static final List<String> PREFIXES = List.of("pg", "my");

    private final KafkaConnect connect;
    private final SourceRig rig;
    private final Upstream postgres;
    private final MySql mysql;
    private final AtomicLong transactions = new AtomicLong();
    private final AtomicLong reads = new AtomicLong();

    private SourceSoak(KafkaConnect connect, SourceRig rig, Upstream postgres, MySql mysql) {
        this.connect = connect;
        this.rig = rig;
        this.postgres = postgres;
        this.mysql = mysql;
    }

    /** The arguments are an empty folder and a number of minutes. */
    static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                var postgres = new Upstream();
                var mysql = new MySql(folder.resolve("mysql"), true);
                var connect = new KafkaConnect(broker, folder.resolve("connect"), "offset.flush.interval.ms=2000");
                var rig = new SourceRig(LocalCluster.start(folder, 3))) {
            var soak = new SourceSoak(connect, rig, postgres, mysql);
            soak.follow();
            soak.writeAndKill(Duration.ofMinutes(Long.parseLong(arguments[1])));
            soak.requireEqualTables();
        }
    }

    private void follow() {
        String accounts =
                "INSERT INTO %s_accounts WITH RECURSIVE s (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < "
                        + ACCOUNTS + ") SELECT i, 0 FROM s";
        postgres.execute(TABLES.formatted("pg", "MONEY") + accounts.formatted("pg"));
        mysql.execute("CREATE DATABASE public; USE public; SET cte_max_recursion_depth = 999999;"
                + TABLES.formatted("my", "DECIMAL(9, 2)") + "CREATE INDEX by_id ON my_offers (id);"
                + accounts.formatted("my"));
        connect.connect("pg", postgres, Map.of());
        connect.connect("my", mysql);
        rig.cluster.apply(TABLES.formatted("pg", "NUMERIC(9, 2)") + TABLES.formatted("my", "NUMERIC(9, 2)"));
        rig.declare(Map.of(
                "pg", connect.source("pg", postgres.login(), Optional.empty(), "pg_accounts", "pg_offers", "pg_fees"),
                "my", connect.source("my", mysql.login(), Optional.empty(), "my_accounts", "my_offers", "my_fees")));
        PREFIXES.forEach(source -> rig.await(source, State.STREAMING, ""));
    }

    private void writeAndKill(Duration time) throws Exception {
        long end = System.nanoTime() + time.toNanos();
        try (Connection first = postgres.connect();
                Connection second = postgres.connect();
                Connection third = withoutGapLocks(mysql.connect());
                Connection fourth = withoutGapLocks(mysql.connect());
                var _ = new Repeater(_ -> write(first, "pg", 0));
                var _ = new Repeater(_ -> write(second, "pg", 1));
                var _ = new Repeater(_ -> write(third, "my", 0));
                var _ = new Repeater(_ -> write(fourth, "my", 1));
                var _ = new Repeater(_ -> read())) {
            for (int kills = 0; System.nanoTime() - end < 0; kills++) {
                for (int seconds = ThreadLocalRandom.current().nextInt(15, 75); seconds > 0; seconds--) {
                    Thread.sleep(1_000);
                    assertThat(rig.admin.status().sources()).noneMatch(source -> source.state() == State.STOPPED);
                }
                System.out.printf(
                        "%d kills, %s transactions, %s reads, lags of %s s%n",
                        kills,
                        transactions,
                        reads,
                        rig.admin.status().sources().stream()
                                .map(SourceStatus::lagSeconds)
                                .toList());
                if (kills % 2 == 0) {
                    connect.killKeepingOffsets();
                    connect.start();
                } else {
                    rig.cluster.signal("KILL", rig.admin.status().coordinator());
                    Thread.sleep(3_000);
                    rig.cluster.up();
                }
            }
        }
    }

    private static Connection withoutGapLocks(Connection connection) throws SQLException {
        connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        return connection;
    }

    /** One writer has the even keys and one the odd, so their transactions overlap without deadlocks. */
    private void write(Connection origin, String prefix, int parity) throws SQLException, InterruptedException {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Postgres.execute(origin, """
                BEGIN;
                UPDATE public.%1$s_accounts SET balance = balance - %4$d WHERE id = %2$d;
                UPDATE public.%1$s_accounts SET balance = balance + %4$d - 1 WHERE id = %3$d;
                INSERT INTO public.%1$s_fees VALUES (1);
                DELETE FROM public.%1$s_offers WHERE id IN (%2$d, %3$d);
                INSERT INTO public.%1$s_offers VALUES (%2$d, %4$d.25, now());
                UPDATE public.%1$s_offers SET price = %4$d.5 WHERE id = %2$d + 2;
                %5$s""".formatted(
                        prefix,
                        unevenKey(parity),
                        unevenKey(parity),
                        random.nextInt(2, 5_000),
                        random.nextInt(20) == 0 ? "ROLLBACK" : "COMMIT"));
        transactions.incrementAndGet();
        Thread.sleep(random.nextInt(200) == 0 ? 5_000 : random.nextInt(40));
    }

    /** A fifth of them are the writer's first. */
    private static int unevenKey(int parity) {
        return 2 * (int) (Math.pow(ThreadLocalRandom.current().nextDouble(), 6) * ACCOUNTS / 2) + parity;
    }

    private void read() throws InterruptedException {
        Thread.sleep(500);
        try (Connection node = rig.cluster.connect(ThreadLocalRandom.current().nextInt(rig.cluster.size()))) {
            for (String prefix : PREFIXES) {
                assertThat(Postgres.query(
                                node,
                                "SELECT (SELECT sum(balance) FROM %1$s_accounts) + count(*) FROM %1$s_fees"
                                        .formatted(prefix)))
                        .containsExactly(List.of("0"));
                reads.incrementAndGet();
            }
        } catch (SQLException _) {
            // Its node has been killed.
        }
    }

    private void requireEqualTables() {
        for (String query : List.of(
                "SELECT * FROM %s_accounts WHERE balance <> 0 ORDER BY id",
                "SELECT id, CAST(price AS DECIMAL(9, 2)) FROM %s_offers ORDER BY id", "SELECT count(*) FROM %s_fees")) {
            rig.awaitSame(postgres, query.formatted("pg"));
            eventually(() ->
                    assertThat(rig.query(query.formatted("my"))).isEqualTo(mysql.query(query.formatted("public.my"))));
        }
        PREFIXES.forEach(source -> rig.await(source, State.STREAMING, ""));
        System.out.println("No source has stopped, and all tables equal their origin's.");
    }
}
