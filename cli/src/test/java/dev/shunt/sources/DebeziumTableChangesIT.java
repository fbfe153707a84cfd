package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.algebra.SourceFile;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table changes while it follows PostgreSQL through a real connector. */
class DebeziumTableChangesIT {
    private static final String FIRST = "id INT, shop TEXT, open BOOLEAN, n BIGINT, PRIMARY KEY (id)";
    private static final String REKEYED = FIRST.replace("(id)", "(shop, id)");
    private static final String ROWS = "SELECT id::int, shop, open, n FROM users ORDER BY 1, 2";

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static KafkaConnect connect;
    private static SourceRig rig;
    private static int connectors;

    private Upstream origin;
    private String name;

    @BeforeAll
    static void start() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        connect = new KafkaConnect(broker, folder.resolve("connect"));
        rig = new SourceRig(LocalCluster.start(folder, 1));
    }

    @AfterAll
    static void stop() {
        rig.close();
        connect.close();
        broker.close();
    }

    @BeforeEach
    void followUsers() throws SQLException {
        name = "shop" + ++connectors;
        origin = new Upstream();
        origin.execute(
                "CREATE TABLE users (%s); INSERT INTO users SELECT i, 'shop ' || i %% 3, i %% 2 = 0, 0 FROM generate_series(1, 300) i"
                        .formatted(FIRST));
        connect.connect(name, origin, Map.of());
        connect.awaitStreaming(name, origin);
        rig.cluster.apply(graph(FIRST), "--allow-data-loss");
        rig.declare(Map.of(name, connect.source(name, origin.login(), Optional.empty(), "users")));
        rig.awaitSame(origin, ROWS);
        rig.await(name, State.STREAMING, "");
    }

    @AfterEach
    void forget() throws SQLException {
        rig.forgetAll();
        rig.cluster.apply("CREATE TABLE other (id INT);", "--allow-data-loss");
        connect.delete(name);
        origin.close();
    }

    @Test
    void theStreamGoesOnThroughNewTypesAndLosesNothing() {
        var stop = new AtomicBoolean();
        CompletableFuture<Void> traffic = CompletableFuture.runAsync(() -> {
            for (int round = 1; !stop.get(); round++) {
                origin.execute("""
                        UPDATE users SET n = n + 1 WHERE id = %d; INSERT INTO users VALUES (%d, 'late', true, 0);
                        DELETE FROM users WHERE id = %d; SELECT pg_sleep(0.01)""".formatted(round % 300, 1000 + 2 * round, 1000 + round));
            }
        });
        try {
            rig.cluster.apply(graph(FIRST.replace("n BIGINT", "n INT NOT NULL")));
            rig.cluster.apply(graph(FIRST.replace("id INT", "id TEXT")));
            rig.cluster.signal("KILL", 0);
            rig.cluster.up();
            LocalCluster.Result reverted = rig.cluster.shunt("revert", "--yes");
            assertThat(reverted.exit()).as(reverted.err()).isZero();
        } finally {
            stop.set(true);
            traffic.join();
        }

        rig.awaitSame(origin, ROWS);
        rig.await(name, State.STREAMING, "");
    }

    @Test
    void aValueThatNoLongerFitsStopsTheSourceUntilTheColumnIsWideAgain() {
        rig.cluster.apply(graph(FIRST.replace("n BIGINT", "n INT")));
        origin.execute("UPDATE users SET n = 1e12 WHERE id = 1");
        rig.await(name, State.STOPPED, "");
        rig.awaitRows("SELECT sum(n) FROM people", "0");

        rig.cluster.apply(graph(FIRST));

        rig.awaitSame(origin, ROWS);
    }

    @Test
    void aColumnThatBecomesTextIsSpeltAlikeInOldRowsAndNew() {
        rig.cluster.apply(graph(FIRST.replace("BOOLEAN", "TEXT")));
        origin.execute("INSERT INTO users VALUES (0, 'late', true, 0)");

        rig.awaitRows("SELECT count(*), count(DISTINCT open) FROM users", "301 2");
        rig.await(name, State.STREAMING, "");
    }

    @Test
    void aKeyChangesAtTheOriginFirstAndThenHere() {
        assertThatThrownBy(() -> rig.admin.checkFollowedTables(List.of(new SourceFile("graph.sql", graph(REKEYED)))))
                .hasMessageContaining("has the key (id)");

        origin.execute("ALTER TABLE users DROP CONSTRAINT users_pkey, ADD PRIMARY KEY (shop, id)");
        origin.execute("INSERT INTO users VALUES (1, 'another', true, 5); DELETE FROM users WHERE id = 2");
        rig.await(name, State.STOPPED, "");
        rig.awaitRows("SELECT count(*), sum(n) FROM users", "300 0");

        rig.admin.checkFollowedTables(List.of(new SourceFile("graph.sql", graph(REKEYED))));
        rig.cluster.apply(graph(REKEYED));
        connect.takeAnotherSnapshot(name, origin, "");
        connect.awaitStreaming(name, origin);
        rig.admin.resetSource(name);
        origin.execute("UPDATE users SET n = 9 WHERE shop = 'another'; UPDATE users SET shop = 'moved' WHERE id = 3");

        rig.awaitSame(origin, ROWS);
        assertThat(rig.admin.undo(Optional.empty()).problem())
                .hasValueSatisfying(problem -> assertThat(problem.message()).contains("has the key (shop, id)"));
    }

    /** As an {@code apply} can from a folder without {@code shunt.toml}. */
    @Test
    void aKeyThatOnlyThisTableHasLetsNoChangeLand() {
        rig.cluster.apply(graph(REKEYED));
        origin.execute("UPDATE users SET shop = 'moved' WHERE id = 3");
        rig.await(name, State.STOPPED, "key");
        rig.awaitRows("SELECT shop FROM users WHERE id = 3", "shop 0");

        assertThat(rig.cluster.shunt("revert", "--yes").exit()).isZero();

        rig.awaitSame(origin, ROWS);
    }

    private static String graph(String columns) {
        return "CREATE TABLE users (%s); CREATE VIEW people AS SELECT shop, sum(n) AS n FROM users GROUP BY shop;"
                .formatted(columns);
    }
}
