package dev.shunt.log;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunt.log.raft.LogMessages;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SuspectDiskTest {
    @TempDir
    Path folder;

    @TempDir
    Path oldCopy;

    @Test
    void anOldDiskAndAStaleVoterDoNotServeWithoutTheWriteThatBothLack() throws Exception {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            int a = rig.leader();
            int b = (a + 1) % 3;
            int c = (a + 2) % 3;
            rig.stop(c);
            Disks.copy(rig.diskOf(b), oldCopy);
            rig.writeLittle();
            rig.stop(a, b);
            Disks.copy(oldCopy, rig.diskOf(b));

            rig.start(b, c);
            rig.assertNobodyServes();

            rig.start(a);
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void anOldDiskThatHasHeardOfTheWriteDoesNotVoteForAVoterThatLacksIt() throws Exception {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            int a = rig.leader();
            int b = (a + 1) % 3;
            int c = (a + 2) % 3;
            rig.network.isolate(new NodeId(c));
            Disks.copy(rig.diskOf(b), oldCopy);
            rig.writeLittle();
            rig.stop(a, b);
            Disks.copy(oldCopy, rig.diskOf(b));

            // A cannot hear C, so it only reports. B hears both and takes its vote, and C, never restarted, stands.
            rig.network.heal(new NodeId(b), new NodeId(c));
            rig.network.heal(new NodeId(c), new NodeId(b));
            rig.start(a, b);
            rig.assertNobodyServes();

            rig.network.heal();
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void aFollowerCatchesUpFromAnEmptyOrOldDiskWithoutNewWrites() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            int follower = (rig.leader() + 1) % 3;
            Disks.copy(rig.diskOf(follower), oldCopy);
            rig.writeLittle();

            rig.stop(follower);
            Disks.wipe(rig.diskOf(follower));
            rig.start(follower);
            rig.assertHealthy(0, 1, 2);

            rig.stop(follower);
            Disks.copy(oldCopy, rig.diskOf(follower));
            rig.start(follower);
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void allComeBackThoughOneIsEmptyButNotIfTwoAre() throws Exception {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writePastSnapshots();
            int leader = rig.leader();
            rig.stop(0, 1, 2);
            Disks.wipe(rig.diskOf(leader));
            rig.start(0, 1, 2);
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);

            rig.stop(0, 1, 2);
            Disks.wipe(rig.diskOf(0));
            Disks.wipe(rig.diskOf(1));
            rig.start(0, 1, 2);
            rig.assertNobodyServes();
        }
    }

    @Test
    void damagedFilesAreFoundAndReplaced() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            int follower = (rig.leader() + 1) % 3;
            for (String pattern : new String[] {"log_\\d+-\\d+", "log_inprogress.*", "snapshot-.*", "raft-meta"}) {
                rig.writePastSnapshots();
                rig.write(40, 1_000);
                rig.assertHealthy(0, 1, 2);
                rig.stop(follower);
                Disks.wipe(rig.diskOf(follower).resolve("damaged"));
                for (Path file : Disks.files(rig.diskOf(follower), pattern)) {
                    Files.writeString(file, "not what was written, and too long for a torn header");
                }

                rig.start(follower);
                rig.assertHealthy(0, 1, 2);
                assertThat(rig.diskOf(follower).resolve("damaged")).as(pattern).isNotEmptyDirectory();
            }
        }
    }

    @Test
    void aSoleVoterSurvivesATornEntryAndADamagedSnapshotButServesNothingAfterALoss() throws Exception {
        try (var rig = new LogRig(folder, 1, 1)) {
            rig.writePastSnapshots();
            rig.writeLittle();
            rig.stop(0);
            Disks.flipMiddleByte(Disks.files(folder, "snapshot-.*").getLast());
            Disks.addTornEntry(Disks.files(folder, "log_inprogress.*").getLast());
            rig.start(0);
            rig.assertHealthy(0);

            rig.write(30, 1_000);
            rig.stop(0);
            Disks.flipByte(Disks.files(folder, "log_inprogress.*").getLast(), 500);
            rig.start(0);
            rig.assertNobodyServes();
        }
    }

    @Test
    void aDiskFromWhenThereWasOneVoterDoesNotLeadAlone() throws Exception {
        try (var rig = new LogRig(folder, 3, 1)) {
            rig.writeLittle();
            Disks.copy(rig.diskOf(0), oldCopy);
            rig.moveVoters(0, 1, 2);
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);

            rig.stop(0, 1, 2);
            Disks.copy(oldCopy, rig.diskOf(0));
            // With no leader to hold it back, Ratis elects the old disk by itself.
            rig.network.cut(new NodeId(1), new NodeId(2));
            rig.start(1, 2, 0);
            rig.assertNobodyServes();

            rig.network.heal();
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void aDiskFromWhenThereWasOneVoterWaitsForTheOtherNodes() throws Exception {
        try (var rig = new LogRig(folder, 3, 1)) {
            growThenRestoreTheFounder(rig);
            rig.stop(1, 2);

            rig.start(0);
            rig.assertNobodyServes();

            rig.start(1, 2);
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void aFounderWhoseCommandLineIsAsOldAsItsDiskHearsOfTheOthersBeforeItLeads() throws Exception {
        try (var rig = new LogRig(folder, 3, 1)) {
            growThenRestoreTheFounder(rig);
            rig.leader();

            rig.network.isolate(new NodeId(0));
            rig.startAsIfAlone(0);
            Thread.sleep(500);
            assertThat(rig.ledger(0).everLed()).isFalse();
            rig.network.heal();

            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void fourOfFiveElectThoughTheFifthToldOfALaterEntryBeforeItDied() throws Exception {
        try (var rig = new LogRig(folder, 5, 5)) {
            rig.writeLittle();
            rig.lead(0, 0, 1, 2, 3, 4);
            rig.network.isolate(new NodeId(0));
            long before = rig.reportOf(0).last().index();
            var _ = rig.log(0).append(Ledger.entry(Long.MAX_VALUE, 20));
            eventually(() -> assertThat(rig.reportOf(0).last().index()).isGreaterThan(before));
            rig.stop(0, 1, 2, 3, 4);
            rig.network.heal();

            rig.start(0, 1, 2);
            rig.assertNobodyServes();
            rig.stop(0);
            rig.start(3, 4);

            rig.writeLittle();
            rig.assertHealthy(1, 2, 3, 4);
        }
    }

    @Test
    void votersWhoseVotesMetAFullDiskAreNotTakenForDamaged() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            rig.stop(0, 1, 2);
            for (int node = 1; node <= 2; node++) {
                // This is what Ratis leaves.
                Path persistedVote = Disks.files(rig.diskOf(node), "raft-meta").getFirst();
                Files.delete(persistedVote);
                Files.createFile(persistedVote);
            }

            rig.start(0, 1, 2);
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void aLeaderWhoseSnapshotIsDamagedWritesAnotherForAnEmptyFollower() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.lead(0, 0, 1, 2);
            rig.writePastSnapshots();
            rig.stop(2);
            Path snapshots = rig.diskOf(0).resolve("snapshots");
            eventually(() -> assertThat(snapshots.resolve("writing")).doesNotExist());
            try (Stream<Path> files = Files.list(snapshots)) {
                for (Path file : files.toList()) {
                    Files.writeString(file, "rotten");
                }
            }
            Files.move(rig.diskOf(2), folder.resolve("lost"));
            rig.start(2);

            rig.assertHealthy(0, 1, 2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageTakesASoleVoterBackNoFurtherThanItsLastCheckpoint(boolean wholeSegment) throws IOException {
        try (var rig = new LogRig(folder, 1, 1)) {
            rig.writeLittle();
            rig.ledger(0).checkpoint();
            eventually(
                    () -> assertThat(rig.diskOf(0).resolve("snapshots")).isDirectoryContaining("glob:**/snapshot-*"));
            rig.stop(0);
            vouchForARottenLog(rig, wholeSegment);

            rig.assertHealthy(0);
        }
    }

    /** The snapshots are kept as a kill would leave them, at the first moment at which the checkpoint before may be gone. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIfItIsKilledAsThatTakesEffect(boolean wholeSegment) throws IOException {
        try (var rig = new LogRig(folder, 1, 1)) {
            rig.writeLittle();
            rig.ledger(0).checkpoint();
            rig.log(0).awaitSnapshotOfLastCheckpoint();
            Path snapshots = rig.diskOf(0).resolve("snapshots");
            Disks.copy(Files.createDirectories(snapshots), oldCopy);
            rig.stop(0);
            Disks.copy(oldCopy, snapshots);
            vouchForARottenLog(rig, wholeSegment);

            assertThat(rig.ledger(rig.leader()).numbers()).hasSize(10);
        }
    }

    @Test
    void norIfItsSnapshotCannotBeWritten() throws IOException {
        try (var rig = new LogRig(folder, 1, 1)) {
            rig.writeLittle();
            Path obstacle = Files.createFile(rig.diskOf(0).resolve("snapshots"));
            rig.ledger(0).checkpoint();
            boolean mayDelete = catchThrowable(rig.log(0)::awaitSnapshotOfLastCheckpoint) == null;
            rig.stop(0);
            Files.delete(obstacle);
            vouchForARottenLog(rig, false);

            assertThat(rig.ledger(rig.leader()).numbers()).hasSizeGreaterThanOrEqualTo(mayDelete ? 10 : 0);
        }
    }

    @Test
    void aWipedFounderDoesNotTakeItselfForTheOnlyVoterAgain() throws IOException {
        try (var rig = new LogRig(folder, 3, 1)) {
            rig.writePastSnapshots();
            rig.moveVoters(0, 1, 2);
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            rig.stop(0, 1, 2);
            rig.wiring = SuspectDiskTest::pausingAfterASnapshot;
            rig.start(0, 1, 2);
            rig.assertHealthy(0, 1, 2);
            rig.stop(0);
            rig.writeLittle();
            Files.move(rig.diskOf(0), folder.resolve("lost"));

            rig.start(0);

            rig.assertHealthy(0, 1, 2);
            assertThat(rig.diskOf(0).resolve("damaged")).doesNotExist();
        }
    }

    /** For a second after a snapshot, no call to its receiver gets through. */
    private static Transport pausingAfterASnapshot(Transport inner) {
        var sentAt = new ConcurrentHashMap<Object, Long>();
        return (Transport) Proxy.newProxyInstance(
                Transport.class.getClassLoader(), new Class<?>[] {Transport.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("call")) {
                        return method.invoke(inner, arguments);
                    } else if (arguments[1].equals(LogMessages.SNAPSHOT)) {
                        return ((CompletableFuture<?>) method.invoke(inner, arguments))
                                .whenComplete((_, _) -> sentAt.put(arguments[0], System.nanoTime()));
                    }
                    Long since = sentAt.get(arguments[0]);
                    return since != null && System.nanoTime() - since < 1_000_000_000
                            ? CompletableFuture.failedFuture(new IOException("paused"))
                            : method.invoke(inner, arguments);
                });
    }

    private static void vouchForARottenLog(LogRig rig, boolean wholeSegment) throws IOException {
        try (Stream<Path> files = Files.walk(rig.diskOf(0))) {
            Path segment = files.filter(file -> file.toString().contains("log_inprogress"))
                    .findAny()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(segment);
            // This is past the entry that names the voter, and within the first writes.
            bytes[150] ^= 1;
            Files.write(segment, wholeSegment ? "all of it is rotten".getBytes(StandardCharsets.US_ASCII) : bytes);
        }
        rig.start(0);
        rig.vouchFor(1);
    }

    private void growThenRestoreTheFounder(LogRig rig) throws IOException {
        rig.writeLittle();
        Disks.copy(rig.diskOf(0), oldCopy);
        rig.moveVoters(0, 1, 2);
        rig.writeLittle();
        rig.assertHealthy(0, 1, 2);
        rig.stop(0);
        Disks.copy(oldCopy, rig.diskOf(0));
    }
}
