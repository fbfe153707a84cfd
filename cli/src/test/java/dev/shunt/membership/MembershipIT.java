package dev.shunt.membership;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.StatusApi.NodeStatus;
import dev.shunt.admin.StatusApi.Status;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.node.NodeFolder;
import dev.shunt.testing.LocalCluster;
import dev.shunt.topology.MembershipState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long") // The simulation's storms add, drain and lose nodes too.
class MembershipIT {
    private static final int SHARDS = 6;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path folder;

    @Test
    void growsFromOneNodeToFiveAndIsDrainedBackToThree() throws Exception {
        try (LocalCluster cluster = start(1);
                var traffic = new Traffic(cluster)) {
            traffic.awaitProgress();
            cluster.growTo(3);
            awaitHealthy(cluster, 3, 3);
            assertThat(cluster.shunt("drain", "1").exit()).isEqualTo(3);
            traffic.awaitProgress();

            List<String> firstCommand = cluster.commandOf(2);
            cluster.growTo(5);

            assertThat(awaitHealthy(cluster, 5, 5).nodes()).allMatch(node -> node.shardsLed() > 0);
            // Either way, the founder is one of the two that go.
            int follower = status(cluster).coordinator() == 0 ? 1 : 0;
            drain(cluster, follower);
            int coordinator = awaitHealthy(cluster, 4, 3).coordinator();
            traffic.awaitProgress();
            drain(cluster, coordinator);
            awaitHealthy(cluster, 3, 3);
            traffic.awaitProgress();
            traffic.close();

            cluster.close();
            if (coordinator != 2) {
                // This names only nodes 0 to 2.
                cluster.startByHand(2, firstCommand);
                eventually(() -> assertThat(isRunning(cluster, 2)).isTrue());
            }
            cluster.up();
            assertThat(isRunning(cluster, follower) || isRunning(cluster, coordinator))
                    .isFalse();
            verify(cluster, traffic, awaitHealthy(cluster, 3, 3).coordinator());
            assertNoNodeHalted(cluster);
        }
    }

    @Test
    void aNodeThatIsGoneIsMadeAgainElsewhereAndCanBeDrainedDead() throws Exception {
        try (LocalCluster cluster = start(4);
                var traffic = new Traffic(cluster)) {
            int gone = awaitHealthy(cluster, 4, 3).coordinator();
            traffic.awaitProgress();
            cluster.signal("KILL", gone);
            // The coordinator waits a minute for it to come back.
            Thread.sleep(Duration.ofSeconds(55));
            eventually(() -> assertThat(status(cluster).nodes()).allSatisfy(node -> {
                assertThat(node.voter()).isEqualTo(node.node() != gone);
                assertThat(node.replicas()).isEqualTo(node.node() == gone ? 0 : SHARDS);
                assertThat(node.replicasBehind()).isZero();
            }));
            assertThat(status(cluster).healthy()).isFalse();
            drain(cluster, gone);

            // Two of the three first voters are then dead, and this works only if the copies and the voter are real.
            int second = gone == 0 ? 1 : 0;
            int survivor = 3;
            awaitHealthy(cluster, 3, 3);
            cluster.signal("KILL", second);
            traffic.awaitProgress();
            traffic.close();
            verify(cluster, traffic, survivor);
            assertNoNodeHalted(cluster);
        }
    }

    @Test
    void aNodeThatNeverStartsHoldsNothingUpAndOneThatIsStartedAsToldJoins() throws Exception {
        try (LocalCluster cluster = start(1);
                var traffic = new Traffic(cluster)) {
            String endpoint = "127.0.0.1:" + cluster.port(1);
            assertThat(cluster.shunt("add-node", endpoint, "--host", "mistyped").exit())
                    .isZero();
            traffic.awaitProgress();
            drain(cluster, 1);

            String told = cluster.shunt("add-node", endpoint, "--host", "other").out();
            String command = told.lines()
                    .map(String::strip)
                    .filter(line -> line.startsWith("shunt node"))
                    .findAny()
                    .orElseThrow();
            var arguments =
                    new ArrayList<>(List.of(command.substring("shunt ".length()).split(" ")));
            arguments.set(arguments.indexOf("DIR"), cluster.folderOf(2).toString());
            arguments.addAll(List.of("--memory", "1g"));
            Process node = cluster.startByHand(2, arguments);
            try {
                eventually(() -> assertThat(status(cluster).nodes().getLast())
                        .matches(joiner -> joiner.up() && joiner.replicas() == SHARDS && joiner.replicasBehind() == 0));
                traffic.awaitProgress();
                assertThat(status(cluster).nodes().getLast().membershipState()).isEqualTo(MembershipState.JOINING);
                restartFounderAsTold(cluster, told);

                eventually(() -> assertThat(status(cluster)).matches(Status::healthy));
                assertThat(status(cluster).nodes())
                        .extracting(NodeStatus::replicas)
                        .containsExactly(SHARDS, 0, SHARDS);
                traffic.awaitProgress();
                traffic.close();
                verify(cluster, traffic, 0);
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    private static void restartFounderAsTold(LocalCluster cluster, String told) throws IOException {
        List<String> options =
                List.of(told.strip().lines().toList().getLast().strip().split(" "));
        var command = new ArrayList<>(cluster.commandOf(0));
        command.remove("--first-start");
        for (int at = 0; at < options.size(); at += 2) {
            int old = command.indexOf(options.get(at));
            if (old >= 0) {
                command.subList(old, old + 2).clear();
            }
        }
        command.addAll(options);
        cluster.signal("KILL", 0);
        eventually(() -> assertThat(isRunning(cluster, 0)).isFalse());
        cluster.startByHand(0, command);
    }

    private LocalCluster start(int nodes) {
        return LocalCluster.start(folder, nodes, "--shards", Integer.toString(SHARDS), "--memory", "1g");
    }

    private static void drain(LocalCluster cluster, int node) {
        LocalCluster.Result result = cluster.shunt("drain", Integer.toString(node));
        assertThat(result.exit()).as(result.err()).isZero();
        assertThat(status(cluster).nodes().get(node))
                .extracting(NodeStatus::membershipState, NodeStatus::voter, NodeStatus::shardsLed, NodeStatus::replicas)
                .containsExactly(MembershipState.REMOVED, false, 0, 0);
        // It said that this is safe now.
        if (isRunning(cluster, node)) {
            ProcessHandle.of(cluster.pid(node)).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    private static Status awaitHealthy(LocalCluster cluster, int members, int voters) {
        eventually(() -> assertThat(status(cluster)).matches(Status::healthy));
        Status status = status(cluster);
        assertThat(status.nodes())
                .filteredOn(node -> node.membershipState() == MembershipState.MEMBER)
                .hasSize(members);
        assertThat(status.nodes()).filteredOn(NodeStatus::voter).hasSize(voters);
        assertThat(status.nodes().stream().mapToInt(NodeStatus::replicas).sum()).isEqualTo(3 * SHARDS);
        return status;
    }

    private static void verify(LocalCluster cluster, Traffic traffic, int node) throws SQLException {
        try (Connection connection = cluster.connect(node);
                Statement statement = connection.createStatement()) {
            traffic.verify(statement);
        }
    }

    private static void assertNoNodeHalted(LocalCluster cluster) throws IOException {
        for (int node = 0; node < cluster.size(); node++) {
            assertThat(Files.readString(new NodeFolder(cluster.folderOf(node)).output()))
                    .doesNotContainIgnoringCase("stopping, ");
        }
    }

    /** Polling through the command line would take a core. */
    private static Status status(LocalCluster cluster) {
        try (var client = new AdminClient(ClusterUrl.parse(cluster.url()))) {
            return client.status();
        }
    }

    private static boolean isRunning(LocalCluster cluster, int node) {
        try {
            return new NodeFolder(cluster.folderOf(node)).isInUse();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
