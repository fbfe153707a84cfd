package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.nio.file.Path;
import java.sql.SQLException;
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

/** A table changes while it follows PostgreSQL. */
class SourceTableChangesIT {
    private static final String FIRST = "id INT, shop TEXT, open BOOLEAN, n BIGINT, PRIMARY KEY (id)";
    private static final String ROWS = "SELECT id::int, shop, open, n FROM users ORDER BY 1, 2";

    @TempDir
    private static Path folder;

    private static SourceRig rig;
    private Upstream origin;

    @BeforeAll
    static void start() {
        rig = new SourceRig(LocalCluster.start(folder, 1));
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @BeforeEach
    void followUsers() throws SQLException {
        origin = new Upstream();
        origin.execute(
                "CREATE TABLE users (%s); INSERT INTO users SELECT i, 'shop ' || i %% 3, i %% 2 = 0, 0 FROM generate_series(1, 300) i"
                        .formatted(FIRST));
        rig.cluster.apply(graph(FIRST), "--allow-data-loss");
        rig.declare(Map.of("shop", origin.source(Optional.empty(), "users")));
        rig.await("shop", State.STREAMING, "");
    }

    @AfterEach
    void forget() throws SQLException {
        rig.forgetAll();
        rig.cluster.apply("CREATE TABLE other (id INT);", "--allow-data-loss");
        origin.close();
    }

    @Test
    void theStreamGoesOnThroughNewTypesAndLosesNothing() throws SQLException {
        var stop = new AtomicBoolean();
        CompletableFuture<Void> traffic = CompletableFuture.runAsync(() -> {
            for (int round = 1; !stop.get(); round++) {
                origin.execute(
                        "UPDATE users SET n = n + 1 WHERE id = %d; INSERT INTO users VALUES (%d, 'late', true, 0); SELECT pg_sleep(0.01)"
                                .formatted(round % 300, 1000 + round));
            }
        });
        rig.cluster.apply(graph(FIRST.replace("n BIGINT", "n INT NOT NULL")));
        rig.cluster.apply(graph(FIRST.replace("id INT", "id TEXT")));
        rig.cluster.signal("KILL", 0);
        rig.cluster.up();
        assertThat(rig.cluster.shunt("revert", "--yes").exit()).isZero();
        stop.set(true);
        traffic.join();

        rig.awaitSame(origin, ROWS);
        rig.await("shop", State.STREAMING, "");
    }

    @Test
    void aSourceThatStoppedAtItsOriginsNewKeyGoesOnOnceTheTableHasIt() throws SQLException {
        origin.execute("ALTER TABLE users DROP CONSTRAINT users_pkey, ADD PRIMARY KEY (shop, id)");
        origin.execute("INSERT INTO users VALUES (1, 'another', true, 5); DELETE FROM users WHERE id = 2");
        rig.await("shop", State.STOPPED, "has the key");

        rig.cluster.apply(graph(FIRST.replace("(id)", "(shop, id)")));
        origin.execute("UPDATE users SET n = 9 WHERE shop = 'another'");

        rig.awaitSame(origin, ROWS);
    }

    @Test
    void aColumnThatBecomesTextIsSpeltAsItsOriginSendsIt() throws SQLException {
        rig.cluster.apply(graph(FIRST.replace("BOOLEAN", "TEXT")));
        origin.execute("INSERT INTO users VALUES (0, 'late', true, 0)");

        rig.awaitRows("SELECT count(*) FROM users WHERE open IN ('t', 'f')", "301");
    }

    @Test
    void whatTheSourceCouldNotKeepEqualIsRefused() {
        Map.of(
                        graph(FIRST.replace(", PRIMARY KEY (id)", "")), "cannot gain or lose",
                        graph(FIRST.replace("id INT", "id TEXT, extra INT")), "with a new column")
                .forEach((graph, message) -> assertThat(rig.cluster
                                .shunt("apply", rig.cluster.graph(graph).toString(), "--yes")
                                .err())
                        .contains(message));
    }

    private static String graph(String columns) {
        return "CREATE TABLE users (%s); CREATE VIEW people AS SELECT shop, sum(n) AS n FROM users GROUP BY shop;"
                .formatted(columns);
    }
}
