package dev.shunt.replica;

import static dev.shunt.replica.Rig.A;
import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.C;
import static dev.shunt.replica.Rig.SHARD;
import static dev.shunt.replica.Rig.SPACE;
import static dev.shunt.replica.Rig.assertRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.transport.TransportException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class UnverifiedReplicasTest {
    private static final List<NodeId> ALL = List.of(A, B, C);
    private static final ShardId SECOND = new ShardId(8);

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

    @Test
    void aLastCopyIsUsedIfTheFoldersOtherReplicasAreTheClusters() throws Exception {
        leaveALastCopy(rig.folder(C), rig.folder(A), rig.folder(C));
        rig.node(C).install(rig.recorded).join();
        rig.node(C).repair(SECOND, A).join();
        for (int round = 0; round < 10; round++) {
            rig.node(C).verify(ALL, Duration.ofDays(1));
        }
        rig.node(C).discard(SECOND).join();
        assertThat(holds(C)).isFalse();
        assertThat(rig.node(C).unverified(rig.recorded, A)).containsExactly(SHARD, SECOND);

        while (!holds(C)) {
            verifyForLong(C);
        }

        assertRows(rig.lead(C), SPACE, 200);
    }

    @Test
    void butNotIfOneOfThemDiffers() throws Exception {
        leaveALastCopy(other.folder(C), rig.folder(A), other.folder(C));
        rig.stop(A);
        rig.stop(C);
        copyShard(rig.folder(B), rig.folder(A), new ShardId(1));
        copyShard(rig.folder(B), rig.folder(C), new ShardId(1));
        rig.start(A);
        startUnverified(C);

        verifyForLong(C);

        assertThat(holds(C)).isFalse();
    }

    @Test
    void norIfTheyAreEmpty() throws Exception {
        var blank = new Rig(folder.resolve("blank"), 4 << 20);
        blank.checkpoint(B, C);
        blank.checkpoint(B, C);
        blank.close();
        leaveALastCopy(other.folder(C), blank.folder(A), blank.folder(C));

        verifyForLong(C);

        assertThat(rig.node(A).holds(SECOND, rig.recorded)).isTrue();
        assertThat(holds(C)).isFalse();
    }

    @Test
    void norWhileANodeOfAnEarlierReleaseMayHaveAnother() throws Exception {
        leaveALastCopy(other.folder(C), rig.folder(A), rig.folder(C));
        startEarlierRelease(B);

        verifyForLong(C);

        assertThat(holds(C)).isFalse();
        assertThat(rig.node(C).unverified(rig.recorded, B)).isEmpty();
    }

    @Test
    void theOtherReplicasAreKeptMeanwhileThoughTheyHaveBeenCopied() throws Exception {
        leaveALastCopy(rig.folder(C), rig.folder(A), rig.folder(C));
        startEarlierRelease(B);
        rig.node(C).install(rig.recorded).join();
        rig.node(C).repair(SECOND, A).join();

        verifyForLong(C);

        assertThat(rig.node(C).unverified(rig.recorded, C)).containsExactly(SHARD, SECOND);
    }

    @Test
    @ExpectedToFail(
            value = "D2: another cluster's last copy is used if all else in its folder is the same as this cluster's",
            withExceptions = AssertionError.class)
    void norIfOnlyTheLastCopyDiffers() throws Exception {
        leaveALastCopy(other.folder(C), rig.folder(A), rig.folder(C));
        while (!holds(C)) {
            verifyForLong(C);
        }
        assertRows(rig.lead(C), SPACE, 200);
    }

    /** B is dead, and only C has the shard, unverified. A and C have a second one. Each is copied from the given folder. */
    private void leaveALastCopy(Path lastCopy, Path secondOfA, Path secondOfC) throws IOException {
        ALL.forEach(rig::stop);
        Path a = folder.resolve("a");
        Path c = folder.resolve("c");
        copyShard(lastCopy, c, SHARD);
        copyShard(secondOfA, a, SECOND);
        copyShard(secondOfC, c, SECOND);
        Files.move(rig.folder(A), folder.resolve("lost-a"));
        Files.move(rig.folder(C), folder.resolve("lost-c"));
        Files.move(a, rig.folder(A));
        Files.move(c, rig.folder(C));
        rig.start(A);
        startUnverified(C);
    }

    private static void copyShard(Path from, Path to, ShardId as) throws IOException {
        Path source = from.resolve(SHARD.toString());
        Path target = Files.createDirectories(to).resolve(as.toString());
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    private void startEarlierRelease(NodeId node) {
        Transport earlier = rig.network.join(node);
        for (String name : List.of("replica.digest", "replica.any-digest")) {
            earlier.serve(
                    new Endpoint<>(name, UnverifiedReplicas.Question.class, UnverifiedReplicas.Answer.class),
                    (_, _) -> CompletableFuture.failedFuture(
                            new TransportException(node + " does not serve that request yet")));
        }
    }

    private boolean holds(NodeId node) {
        return rig.node(node).holds(SHARD, rig.recorded);
    }

    private void verify(NodeId... nodes) throws InterruptedException {
        for (NodeId node : nodes) {
            rig.node(node).install(rig.recorded).join();
            rig.node(node).verify(ALL, Duration.ZERO);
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
