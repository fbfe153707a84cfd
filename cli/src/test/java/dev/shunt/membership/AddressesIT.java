package dev.shunt.membership;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.MembershipApi;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Ports;
import dev.shunt.testing.Postgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The address that a cluster has on record for a node need not lead to that node. */
class AddressesIT {
    @TempDir
    private Path folder;

    /** As through a tunnel, where the far cluster's 127.0.0.1 is the operator's own machine. */
    @Test
    void anAddressAtWhichAnotherClusterAnswersIsNotUsed() throws Exception {
        try (LocalCluster far = LocalCluster.start(folder.resolve("far"), 1);
                LocalCluster near = LocalCluster.start(folder.resolve("near"), 1);
                var client = new AdminClient(ClusterUrl.parse(far.url()))) {
            far.apply("CREATE TABLE t (id INT PRIMARY KEY); CREATE VIEW place AS SELECT 'far' AS name;");
            near.apply("CREATE TABLE t (id INT PRIMARY KEY); CREATE VIEW place AS SELECT 'near' AS name;");
            String address = "127.0.0.1:" + near.port(0);

            try (Connection connection = client.open(address);
                    AdminClient other = client.through(address)) {
                assertThat(Postgres.query(connection, "SELECT name FROM place")).containsExactly(List.of("far"));
                assertThat(other.graphId()).isEqualTo(client.graphId());
            }
        }
    }

    /** It has the same name and graph, and at first the same rows. */
    @Test
    void norIsOneAtWhichACopyOfTheClusterAnswers() throws Exception {
        try (LocalCluster far = LocalCluster.start(folder.resolve("far"), 1)) {
            far.apply("CREATE TABLE t (id INT PRIMARY KEY);");
            var command = new ArrayList<>(far.commandOf(0));
            command.remove("--first-start");
            far.close();
            Path copy = folder.resolve("copy");
            try (Stream<Path> files = Files.walk(far.folderOf(0))) {
                for (Path file : files.toList()) {
                    Files.copy(file, copy.resolve(far.folderOf(0).relativize(file)));
                }
            }
            String address = "127.0.0.1:" + Ports.reserve(1);
            command.set(command.indexOf("--peers") + 1, address);
            command.set(command.indexOf("--dir") + 1, copy.toString());
            Process near = far.startByHand(0, command);
            try (var client = new AdminClient(ClusterUrl.parse(far.url()));
                    var ofCopy = new AdminClient(ClusterUrl.parse("postgresql://shunt@" + address + "/shunt"))) {
                far.up();
                eventually(() -> assertThat(ofCopy.status().healthy()).isTrue());
                assertThat(ofCopy.graphId()).isEqualTo(client.graphId());
                try (Connection connection = far.connect(0)) {
                    Postgres.execute(connection, "INSERT INTO t VALUES (1); FLUSH");
                }

                try (Connection connection = client.open(address);
                        AdminClient other = client.through(address)) {
                    assertThat(Postgres.query(connection, "TABLE t")).containsExactly(List.of("1"));
                    assertThat(other.status().nodes().getFirst().endpoint()).endsWith(":" + far.port(0));
                }
                try (Connection connection = client.open("localhost:" + far.port(0))) {
                    assertThat(connection.getMetaData().getURL())
                            .as("another way to the cluster itself")
                            .contains("localhost");
                }
            } finally {
                near.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void aNodeThatHasMovedIsShownAndRecommendedAtItsNewAddress() throws Exception {
        String moved = "127.0.0.1:" + Ports.reserve(1);
        LocalCluster cluster = LocalCluster.start(folder, 1);
        var command = new ArrayList<>(cluster.commandOf(0));
        command.remove("--first-start");
        cluster.close();
        command.set(command.indexOf("--peers") + 1, moved);

        Process node = cluster.startByHand(0, command);
        try (var client = new AdminClient(ClusterUrl.parse("postgresql://shunt@" + moved + "/shunt"))) {
            eventually(() -> assertThat(client.status().healthy()).isTrue());

            assertThat(client.status().nodes().getFirst().endpoint()).isEqualTo(moved);
            var joiner = new MembershipApi.NewNode("127.0.0.1:" + cluster.port(1), Optional.empty());
            assertThat(client.addNode(joiner).invitation().orElseThrow().peers())
                    .containsExactly(moved, joiner.endpoint());
        } finally {
            node.destroyForcibly().waitFor();
        }
    }
}
