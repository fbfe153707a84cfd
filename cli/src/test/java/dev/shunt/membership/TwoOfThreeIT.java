package dev.shunt.membership;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.RecoveryApi.Outage;
import dev.shunt.admin.StatusApi.NodeStatus;
import dev.shunt.admin.StatusApi.Status;
import dev.shunt.testing.LocalCluster.Result;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.SecuredCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three nodes is lost, and the others restart. They have credentials, as logging in must work without a coordinator. */
@Tag("long") // A minute, mostly of waiting. TwoOfThreeTest has the log's part.
class TwoOfThreeIT {
    private static final String SECRET = "hush-hush";

    @TempDir
    Path folder;

    private SecuredCluster cluster;

    @Test
    void oneRestartsByItselfAndBothOnceAnAdminVouches() throws IOException, SQLException {
        try (var started = new SecuredCluster(folder, 3)) {
            cluster = started;
            found();
            cluster.kill(2);
            awaitVoters(true, true, false);

            cluster.kill(1);
            cluster.start(1);
            cluster.awaitServing(1);
            execute(1, "INSERT INTO item VALUES (2)");

            cluster.kill(0);
            cluster.kill(1);
            cluster.start(0, "--allow-vouch");
            assertThat(outage().awaiting()).contains("Waiting for node 1");
            assertThat(asFounder("vouch", "--yes").exit()).isEqualTo(3);
            cluster.start(1, "--allow-vouch");
            eventually(() -> assertThat(outage().survivors()).containsExactly(0, 1));
            vouch();

            execute(0, "INSERT INTO item VALUES (3)");
            cluster.start(2);
            awaitVoters(true, true, true);
            try (Connection connection = cluster.connect(2, "shunt", cluster.password());
                    var statement = connection.createStatement()) {
                statement.execute("FLUSH");
                assertThat(statement.executeUpdate("DELETE FROM item")).isEqualTo(3);
            }
        }
    }

    private void found() throws IOException, SQLException {
        cluster.found();
        execute(0, "CREATE USER watcher PASSWORD '" + SECRET + "' ROLE read");
        Path graph = Files.createDirectory(folder.resolve("graph"));
        Files.writeString(graph.resolve("graph.sql"), "CREATE TABLE item (id INT PRIMARY KEY);");
        assertThat(asFounder("apply", graph.toString(), "--yes").exit()).isZero();
        execute(0, "INSERT INTO item VALUES (1)");
    }

    private void vouch() {
        Result asked = asFounder("vouch");
        assertThat(asked.exit()).isEqualTo(3);
        assertThat(asked.err()).contains("Nothing is lost if the disks of nodes 0, 1", "--yes");
        assertThat(shunt("watcher", SECRET, "vouch", "--yes").err()).contains("needs the role admin");

        Result vouched = asFounder("vouch", "--yes");
        assertThat(vouched.exit()).as(vouched.err()).isZero();
        assertThat(vouched.out()).contains("These users can log in now:", "shunt (admin)", "watcher (read)");
        assertThat(asFounder("vouch", "--yes").out()).contains("nothing to do");
    }

    private Outage outage() {
        Result status = shunt("watcher", SECRET, "status", "--json");
        assertThat(status.exit()).as(status.err()).isZero();
        assertThat(status.out()).contains("\"healthy\":false");
        return Json.read(status.out(), Outage.class);
    }

    private void awaitVoters(Boolean... votes) {
        eventually(() -> assertThat(Json.read(asFounder("status", "--json").out(), Status.class)
                        .nodes())
                .extracting(NodeStatus::voter)
                .containsExactly(votes));
    }

    private void execute(int node, String sql) throws SQLException {
        try (Connection connection = cluster.connect(node, "shunt", cluster.password())) {
            Postgres.execute(connection, sql);
        }
    }

    private Result asFounder(String... arguments) {
        return shunt("shunt", cluster.password(), arguments);
    }

    private Result shunt(String user, String password, String... arguments) {
        var command = new ArrayList<>(List.of(SecuredCluster.LAUNCHER));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--url", cluster.url(user)));
        return cluster.run(cluster.environment(password), command.toArray(String[]::new));
    }
}
