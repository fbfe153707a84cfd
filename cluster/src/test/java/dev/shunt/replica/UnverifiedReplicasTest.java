package dev.shunt.replica;

import static dev.shunt.replica.Rig.A;
import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.C;
import static dev.shunt.replica.Rig.SHARD;
import static dev.shunt.replica.Rig.SPACE;
import static dev.shunt.replica.Rig.assertRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class UnverifiedReplicasTest {
    private static final List<NodeId> ALL = List.of(A, B, C);

    @TempDir
    Path folder;

    private Rig rig;
    private Rig other;

    /** Two clusters whose checkpoints have the same numbers. The last of this one is only staged. */
    @BeforeEach
    void start() {
        other = new Rig(folder.resolve("other"), 4 << 20);
        other.checkpoint(B, C);
        other.write(0, 10);
        other.checkpoint(B, C);
        other.close();
        rig = new Rig(folder.resolve("own"), 4 << 20);
        rig.write(0, 100);
        rig.checkpoint(B, C);
        rig.write(100, 200);
        rig.save(B, C);
        rig.recorded = rig.next();
        assertThat(rig.recorded).isEqualTo(other.recorded);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void anotherClustersReplicaIsNotUsedAndGivesWayToACopy() throws Exception {
        restartWithTheOtherFolder(C);
        verify(C);
        assertThat(holds(C)).isFalse();
        assertThat(rig.node(C).present()).containsExactly(SHARD);

        rig.node(C).repair(SHARD, A).join();
        verify(C);

        assertRows(rig.lead(C), SPACE, 200);
        assertThat(rig.folder(C).resolve("unverified")).isEmptyDirectory();
    }

    @Test
    void norAreTwoOfThemWhileTheClustersOwnIsThere() throws Exception {
        restartWithTheOtherFolder(B);
        restartWithTheOtherFolder(C);
        verifyForLong(B, C);
        restartUnverified(A);
        verifyForLong(A, B, C);

        assertThat(ALL).noneMatch(this::holds);
    }

    @Test
    void holdersThatAreAllInDoubtTakeTheirReplicasBackIfThoseAreTheSame() throws Exception {
        rig.node(A).install(rig.recorded).join();
        for (NodeId node : ALL) {
            restartUnverified(node);
        }
        while (!ALL.stream().allMatch(this::holds)) {
            verify(A, B, C);
        }
        for (NodeId node : ALL) {
            assertRows(rig.lead(node), SPACE, 200);
        }
    }

    @Test
    void aLastCopyIsKeptUntilAnotherHolderIsBack() throws Exception {
        rig.stop(B);
        rig.stop(C);
        restartUnverified(A);
        verifyForLong(A);
        restartUnverified(A);
        assertThat(holds(A)).isFalse();

        startUnverified(B);
        while (!holds(A)) {
            verify(A);
        }
        assertRows(rig.lead(A), SPACE, 200);
    }

    @Test
    @ExpectedToFail(
            value = "D2: two folders of one other cluster vouch for each other while no holder of this one is up",
            withExceptions = AssertionError.class)
    void twoFoldersOfAnotherClusterAreNotUsedWhileTheClustersOwnAreAway() throws Exception {
        rig.stop(A);
        restartWithTheOtherFolder(B);
        restartWithTheOtherFolder(C);
        while (!holds(B)) {
            verify(B, C);
        }
        assertRows(rig.lead(B), SPACE, 200);
    }

    private boolean holds(NodeId node) {
        return rig.node(node).holds(SHARD, rig.recorded);
    }

    private void verify(NodeId... nodes) throws InterruptedException {
        for (NodeId node : nodes) {
            rig.node(node).install(rig.recorded).join();
            rig.node(node).verify(ALL);
        }
    }

    /** Digests are read in the background. */
    private void verifyForLong(NodeId... nodes) throws InterruptedException {
        for (int round = 0; round < 10; round++) {
            verify(nodes);
            Thread.sleep(20);
        }
    }

    private void restartWithTheOtherFolder(NodeId node) throws IOException {
        rig.stop(node);
        Files.move(rig.folder(node), folder.resolve("lost-" + node.number()));
        Files.move(other.folder(node), rig.folder(node));
        startUnverified(node);
    }

    private void restartUnverified(NodeId node) throws IOException {
        rig.stop(node);
        startUnverified(node);
    }

    private void startUnverified(NodeId node) throws IOException {
        DiskReplicas.distrust(rig.folder(node));
        rig.start(node);
    }
}
