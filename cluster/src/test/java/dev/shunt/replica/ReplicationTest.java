package dev.shunt.replica;

import static dev.shunt.replica.Rig.A;
import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.C;
import static dev.shunt.replica.Rig.SHARD;
import static dev.shunt.replica.Rig.SPACE;
import static dev.shunt.replica.Rig.assertRows;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.batch.Sizes;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.testing.Switchboard;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunFormat;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.files.FileRun;
import dev.shunt.transport.NettyTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
    @TempDir
    Path folder;

    private Rig rig;

    @BeforeEach
    void start() {
        rig = new Rig(folder, 4 << 20);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void aFollowerTakesOverAtTheRecordedCheckpointEvenIfItOnlyStagedIt() {
        rig.write(0, 100);
        assertThat(rig.checkpoint(B, C)).containsExactly(A, B, C);
        rig.write(100, 200);
        rig.save(B, C);
        rig.recorded = rig.next();
        rig.write(200, 300);
        rig.save(B, C);

        rig.stop(B);
        rig.start(B);
        assertThat(rig.node(B).present()).containsExactly(SHARD);
        assertRows(rig.lead(B), SPACE, 200);
    }

    @Test
    void aFollowerReadsAStagedCheckpointWhoseFilesStayUntilItIsClosed() {
        rig.write(0, 100);
        rig.save(B);
        CheckpointId first = rig.next();
        List<String> files = rig.names(B);

        try (StateSnapshot read = rig.node(B).read(SHARD, first).join()) {
            rig.recordAndInstall();
            rig.state.drop(SPACE);
            rig.checkpoint(B);
            rig.checkpoint(B);

            assertThat(rig.names(B)).isNotEmpty().containsAll(files);
            assertRows(read, SPACE, 100);
        }
        rig.checkpoint(B);

        assertThat(rig.names(B)).doesNotContainAnyElementsOf(files);
    }

    @Test
    void aFollowerReadsALaterCheckpointButNoEarlierOneAndNoneOfAnotherGeneration() {
        rig.write(0, 100);
        rig.checkpoint(B);
        CheckpointId first = rig.recorded;
        rig.write(100, 200);
        rig.checkpoint(B);

        try (StateSnapshot read = rig.node(B).read(SHARD, first).join()) {
            assertRows(read, SPACE, 200);
        }
        for (CheckpointId other : List.of(rig.next(), new CheckpointId(first.generation() - 1, first.number()))) {
            assertThatThrownBy(() -> rig.node(B).read(SHARD, other).join()).hasCauseInstanceOf(StorageException.class);
        }
        assertThatThrownBy(() -> rig.node(C).read(SHARD, first).join()).hasCauseInstanceOf(StorageException.class);
    }

    @Test
    void anEmptyDiskHoldsOnlyTheOrigin() {
        rig.checkpoint();
        assertThat(rig.node(B).holds(SHARD, CheckpointId.ORIGIN)).isTrue();
        assertThat(rig.node(B).holds(SHARD, rig.recorded)).isFalse();
        assertThatThrownBy(() -> rig.lead(B)).hasCauseInstanceOf(StorageException.class);
        assertThat(rig.node(B).present()).isEmpty();
    }

    @Test
    void aReplicaBeyondACheckpointCannotLeadFromItAndIgnoresItsInstall() {
        rig.checkpoint();
        CheckpointId old = rig.recorded;
        rig.checkpoint();
        rig.node(A).install(old).join();
        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isTrue();
        assertThat(rig.node(A).holds(SHARD, old)).isFalse();
        assertThatThrownBy(() -> rig.node(A).lead(SHARD, old).join()).hasMessageContaining("does not hold");
    }

    @Test
    void theFileOfADeposedGenerationNeverCounts() {
        rig.write(0, 10);
        rig.checkpoint(B);
        rig.write(10, 500);
        rig.save(B, C);
        CheckpointId deposed = rig.next();

        rig.lead(A);
        rig.write(10, 20);
        rig.checkpoint(B);

        assertThat(rig.node(B).holds(SHARD, deposed)).isFalse();
        assertThat(rig.files(B, ".*staged")).isEmpty();
        assertThat(rig.files(C, ".*staged")).isEmpty();
        assertRows(rig.lead(B), SPACE, 20);
    }

    @Test
    void aSecondTryAtACheckpointHasTheContentsOfTheFirst() {
        rig.write(0, 10);
        rig.save(B);
        rig.write(10, 20);
        rig.checkpoint(C);
        assertRows(rig.state, SPACE, 20);
        assertRows(rig.lead(B), SPACE, 10);
        assertRows(rig.lead(C), SPACE, 10);
    }

    @Test
    void aFollowerThatIsDownOrLacksTheParentIsLeftOutAndKeepsFewFiles() {
        rig.stop(C);
        rig.write(0, 30_000);
        assertThat(rig.checkpoint(B, C)).containsExactly(A, B);
        rig.start(C);
        for (int i = 0; i < 40; i++) {
            rig.write(i, i + 1);
            assertThat(rig.checkpoint(B, C)).containsExactly(A, B);
        }
        eventually(() -> {
            rig.checkpoint(B, C);
            assertThat(rig.names(C)).hasSizeBetween(1, 9).isSubsetOf(rig.names(A));
        });
    }

    @Test
    void aLargeRunTravelsBeforeItsCheckpointAndIsTakenAsItIs() {
        rig.checkpoint(B);
        try (RunStore runs = rig.state.runs()) {
            Run run = Rig.build(runs, 0, 30_000);
            String name = ((FileRun) run).saved().file().name();
            eventually(() -> assertThat(rig.names(B)).contains(name));
            Set<String> sent = rig.watchTransfers();
            rig.checkpoint(B);
            rig.attach(run);
            assertThat(rig.checkpoint(B)).containsExactly(A, B);
            assertThat(sent).doesNotContain(name);
            assertThat(rig.names(B).getFirst()).isEqualTo(name);
        }
        assertRows(rig.lead(B), SPACE, 30_000);
    }

    @Test
    void oneThatIsNeverAttachedLeavesEveryDisk() {
        rig.checkpoint(B);
        try (RunStore runs = rig.state.runs()) {
            Rig.build(runs, 0, 30_000);
            eventually(() -> assertThat(rig.names(B)).hasSize(2));
        }
        eventually(() -> {
            rig.checkpoint(B);
            assertThat(rig.bytes(A) + rig.bytes(B)).isLessThan(10_000);
        });
    }

    @Test
    void stagedFilesCarryASlowRepairOnward() throws InterruptedException {
        rig.write(0, 30_000);
        rig.checkpoint(B);
        CountDownLatch exported = new CountDownLatch(1);
        CompletableFuture<Void> gate = new CompletableFuture<>();
        rig.network.tamperWithReplies(
                "replica.export",
                reply -> reply.thenCompose(offer -> {
                    exported.countDown();
                    return gate.thenApply(_ -> offer);
                }));
        CompletableFuture<Void> repair = rig.node(C).repair(SHARD, B);
        exported.await();
        for (int row = 30_000; row < 30_020; row++) {
            rig.write(row, row + 1);
            assertThat(rig.checkpoint(B, C)).containsExactly(A, B);
        }
        gate.complete(null);
        repair.join();

        assertThat(rig.checkpoint(B, C)).containsExactly(A, B, C);
        assertRows(rig.lead(C), SPACE, 30_020);
    }

    @Test
    void aReplicaThatComesBackIsSentOnlyWhatItMissed() {
        rig.write(0, 30_000);
        rig.checkpoint(B, C);
        rig.stop(C);
        for (int row = 30_000; row < 30_020; row++) {
            rig.write(row, row + 1);
            rig.checkpoint(B);
        }
        rig.start(C);
        assertThat(rig.checkpoint(B, C)).containsExactly(A, B);

        List<String> had = rig.names(C);
        assertThat(filesSentToRepair(C, B)).isNotEmpty().doesNotContainAnyElementsOf(had);
        assertThat(rig.names(C)).contains(had.getFirst());
        assertRows(rig.lead(C), SPACE, 30_020);
    }

    @Test
    void aReplicaThatMissedMostOfTheShardIsSentAllOfIt() {
        rig.checkpoint(B, C);
        for (int round = 0; round < 3; round++) {
            rig.write(10_000 * round, 10_000 * (round + 1));
            rig.checkpoint(B);
        }

        List<String> had = rig.names(C);
        assertThat(filesSentToRepair(C, B))
                .hasSameElementsAs(rig.names(C).stream()
                        .filter(name -> !had.contains(name))
                        .toList());
        assertRows(rig.lead(C), SPACE, 30_000);
    }

    @Test
    void aFileThatHasRottedIsNotSentTwice() throws IOException {
        rig.write(0, 30_000);
        rig.checkpoint(B, C);
        rig.write(30_000, 30_010);
        rig.checkpoint(B);
        Files.writeString(rig.files(B, Rig.RUNS).getLast(), "rot");

        assertThatThrownBy(rig.node(C).repair(SHARD, B)::join).hasCauseInstanceOf(IOException.class);
        assertThat(rig.node(C).holds(SHARD, rig.recorded)).isFalse();
        assertThat(rig.node(B).holds(SHARD, rig.recorded)).isFalse();
        rig.node(C).repair(SHARD, A).join();
        assertRows(rig.lead(C), SPACE, 30_010);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aReplicaOfAHistoryThatWasGivenUpIsReplaced(int newCheckpoints) {
        rig.write(0, 5_000);
        rig.checkpoint(B, C);
        CheckpointId common = rig.recorded;
        rig.stop(B);
        rig.write(5_000, 5_100);
        rig.checkpoint(C);
        rig.checkpoint(C);

        rig.stop(C);
        rig.start(B);
        rig.node(A).discard(SHARD).join();
        rig.stop(A);
        rig.start(A);
        rig.recorded = common;
        rig.node(A).repair(SHARD, B).join();
        rig.lead(A);
        for (int i = 0; i < newCheckpoints; i++) {
            rig.checkpoint(B);
        }

        rig.start(C);
        rig.node(C).repair(SHARD, A).join();
        assertRows(rig.lead(C), SPACE, 5_000);
    }

    @Test
    void aSaveWaitsForOneSufficientFollowerAndNotForTheLast() {
        var repliesOfC = new CompletableFuture<Void>();
        var calls = new AtomicInteger();
        rig.network.tamperWithReplies(
                "replica.stage", reply -> calls.incrementAndGet() == 2 ? repliesOfC.thenCompose(_ -> reply) : reply);
        rig.write(0, 10);
        rig.state.seal().close();
        var both = new TreeSet<>(List.of(B, C));

        var save = rig.node(A).save(SHARD, rig.recorded, rig.next(), new Followers(both, both));

        assertThat(save.join().holders()).containsExactly(A, B);
        List<String> offered = rig.names(A);
        rig.recordAndInstall();
        rig.state.drop(SPACE);
        rig.checkpoint();
        assertThat(rig.names(A)).as("the offer to C").containsAll(offered);
        repliesOfC.complete(null);
        eventually(() -> assertThat(rig.names(A)).isEmpty());
    }

    @Test
    void aRepairDoesNotFetchWhatALateFollowerIsStillDownloading() {
        rig.write(0, 1_000);
        var lateRead = new CompletableFuture<Void>();
        var reads = new AtomicInteger();
        rig.network.tamperWithReplies(
                "replica.read", reply -> reads.incrementAndGet() == 1 ? lateRead.thenCompose(_ -> reply) : reply);
        rig.state.seal().close();
        var both = new TreeSet<>(List.of(B, C));
        var holders = rig.node(A)
                .save(SHARD, rig.recorded, rig.next(), new Followers(both, both))
                .join()
                .holders();
        NodeId late = holders.contains(B) ? C : B;
        rig.recordAndInstall();

        Set<String> sent = rig.watchTransfers();
        var offered = new CompletableFuture<byte[]>();
        rig.network.tamperWithReplies(
                "replica.export", reply -> reply.whenComplete((bytes, _) -> offered.complete(bytes)));
        CompletableFuture<Void> repair = rig.node(late).repair(SHARD, A);
        offered.join();
        lateRead.complete(null);
        repair.join();
        assertThat(sent).isEmpty();
        assertThat(rig.node(late).holds(SHARD, rig.recorded)).isTrue();
    }

    @Test
    void aRepairBringsWhatItsSourceHasOnlyStaged() {
        rig.write(0, 10);
        rig.save(B);
        rig.recorded = rig.next();
        rig.node(C).repair(SHARD, B).join();
        assertRows(rig.lead(C), SPACE, 10);
    }

    @Test
    void anOlderCopyDoesNotReplaceAReplica() {
        rig.checkpoint(B);
        rig.write(0, 10);
        rig.checkpoint();
        rig.node(A).repair(SHARD, B).join();
        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isTrue();
        assertRows(rig.state, SPACE, 10);
    }

    @Test
    void aDiscardVoidsARepairUnderWay() {
        rig.checkpoint(B);
        CompletableFuture<Void> gate = new CompletableFuture<>();
        rig.network.tamperWithReplies("replica.export", reply -> gate.thenCompose(_ -> reply));
        CompletableFuture<Void> repair = rig.node(C).repair(SHARD, B);
        rig.node(C).discard(SHARD).join();
        gate.complete(null);
        assertThatThrownBy(repair::join).hasMessageContaining("discarded during its repair");
        assertThat(rig.node(C).present()).isEmpty();
    }

    private Set<String> filesSentToRepair(NodeId target, NodeId source) {
        Set<String> names = rig.watchTransfers();
        rig.node(target).repair(SHARD, source).join();
        return names;
    }

    @Test
    void savesAndRepairsOverSockets() {
        List<Peer> peers = Switchboard.freePeers(2).stream()
                .map(peer -> new Peer(peer.id(), peer.host(), "127.0.0.1", peer.sqlPort()))
                .toList();
        UUID cluster = UUID.randomUUID();
        try (var first = new NettyTransport(A, peers, "127.0.0.1", cluster);
                var second = new NettyTransport(B, peers, "127.0.0.1", cluster);
                var leader = new DiskReplicas(
                        folder.resolve("leader"), first, 1 << 26, Sizes.STANDARD, () -> RunFormat.STRIPED, 2);
                var follower = new DiskReplicas(
                        folder.resolve("follower"), second, 1 << 26, Sizes.STANDARD, () -> RunFormat.STRIPED, 2)) {
            first.start();
            second.start();
            rig.state = leader.lead(SHARD, CheckpointId.ORIGIN).join();
            rig.write(0, 60_000);
            rig.state.seal().close();
            CheckpointId checkpoint = rig.next();
            assertThat(leader.save(SHARD, CheckpointId.ORIGIN, checkpoint, Set.of(B))
                            .join()
                            .holders())
                    .containsExactly(A, B);
            leader.install(checkpoint).join();
            follower.discard(SHARD).join();
            follower.repair(SHARD, A).join();
            assertRows(follower.lead(SHARD, checkpoint).join(), SPACE, 60_000);
        }
    }
}
