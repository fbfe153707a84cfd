package dev.shunt.log;

import static dev.shunt.log.LogRig.nodes;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RatisLogTest {
    @TempDir
    Path folder;

    @Test
    void aSoleVoterKeepsItsEntriesAndTrimsItsLog() throws IOException {
        try (var rig = new LogRig(folder, 1, 1)) {
            rig.writeLittle();
            rig.stop(0);
            rig.start(0, true);
            rig.writePastSnapshots();
            rig.stop(0);
            assertThat(Disks.files(folder, "snapshot-.*")).hasSize(2);
            assertThat(Disks.files(folder, "log_0-.*")).isEmpty();

            rig.start(0);
            rig.assertHealthy(0);
        }
    }

    @Test
    void itsFolderMayHaveAnyName() throws IOException {
        Path odd = folder.resolve("Larkspur, Inc ${user.name} 100% #1");
        try (var rig = new LogRig(odd, 1, 1)) {
            rig.writeLittle();
            rig.stop(0);
            rig.start(0);
            rig.assertHealthy(0);
        }
        assertThat(folder.toFile().list()).containsExactly(odd.getFileName().toString());
    }

    /** Entries are counted, as the time that they take depends on the machine. All of these were applied before the restart. */
    @Test
    void aRestartOfAllDoesNotWaitForAReplayOfTheWholeLog() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.write(1_200, 20);
            rig.assertHealthy(0, 1, 2);
            rig.stop(0, 1, 2);

            rig.start(0, 1, 2);

            assertThat(rig.ledger(rig.leader()).entriesApplied()).isLessThan(1_000);
        }
    }

    @Test
    void aSnapshotThatWasHeldUpDoesNotPutOffTheNextForMinutes() throws IOException {
        try (var rig = new LogRig(folder, 1, 1)) {
            Ledger ledger = rig.ledger(rig.leader());
            ledger.stallNextSnapshot(Duration.ofSeconds(2));

            rig.write(2_400, 20);

            eventually(() -> assertThat(ledger.numbersInLastSnapshot()).isGreaterThan(1_400));
        }
    }

    @Test
    void takesTheLargestEntryAndRefusesALargerOne() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            int leader = rig.leader();
            assertThatThrownBy(rig.log(leader).append(new byte[ReplicatedLog.MAX_ENTRY_BYTES + 1])::join)
                    .hasMessageContaining("too large");
            assertThatThrownBy(rig.log((leader + 1) % 3).append(new byte[8])::join)
                    .hasMessageContaining("does not lead");

            rig.write(2, ReplicatedLog.MAX_ENTRY_BYTES);
            rig.write(2_000, 20);
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void failsOverAndCatchesTheOldLeaderUpBySnapshot() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            int first = rig.leader();
            rig.stop(first);
            rig.writePastSnapshots();
            assertThat(rig.log(rig.leader()).votersCaughtUp()).doesNotContain(new NodeId(first));

            rig.start(first);
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void aLeaderHandsOverToTheVoterThatItNames() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            int successor = (rig.leader() + 1) % 3;

            rig.log(rig.leader()).handOver(new NodeId(successor)).join();

            eventually(() -> assertThat(rig.leader()).isEqualTo(successor));
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void aLeaderThatHearsNothingStepsDownUnderLoadAndDropsItsTail() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            int cutOff = rig.leader();
            rig.network.isolate(new NodeId(cutOff));

            CompletableFuture<byte[]> doomed = rig.log(cutOff).append(Ledger.entry(1_000_000, 20));
            eventually(() -> {
                var _ = rig.log(cutOff).append(Ledger.entry(1_000_000, 20));
                assertThat(rig.ledger(cutOff).leads()).isFalse();
            });
            eventually(() -> assertThat(doomed).isCompletedExceptionally());

            rig.writeLittle();
            rig.network.heal();
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void votersMoveAndAFormerVoterDoesNotDisturb() throws Exception {
        try (var rig = new LogRig(folder, 5, 3)) {
            rig.writePastSnapshots();
            rig.assertHealthy(0, 1, 2);
            assertThat(rig.diskOf(3)).doesNotExist();
            int leader = rig.leader();
            int stays = (leader + 1) % 3;
            int dead = (leader + 2) % 3;
            rig.stop(dead);

            rig.moveVoters(leader, stays, 3);
            rig.start(dead);
            eventually(() -> assertThat(rig.log(dead).voters()).isEqualTo(nodes(leader, stays, 3)));
            rig.writeLittle();
            assertThat(rig.ledger(dead).everLed()).isFalse();
            assertThat(runsRatis(stays)).isTrue();
            eventually(() -> assertThat(runsRatis(dead)).isFalse());

            rig.moveVoters(stays, dead, 3);
            eventually(() -> assertThat(rig.ledger(leader).leads()).isFalse());
            rig.writeLittle();
            rig.assertHealthy(stays, dead, 3);
            eventually(() -> assertThat(rig.log(4).voters()).isEqualTo(nodes(stays, dead, 3)));

            rig.moveVoters(0, 1, 2, 3, 4);
            rig.assertHealthy(0, 1, 2, 3, 4);
        }
    }

    /** Such a follower gets the entry that begins the move, but seldom the one that ends it. */
    @Test
    void followersThatLoseTheirVotersWhileTheyRunDoNotHalt() throws Exception {
        try (var rig = new LogRig(folder, 5, 5)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2, 3, 4);
            int leader = rig.leader();

            rig.moveVoters(leader, (leader + 1) % 5, (leader + 2) % 5);
            // Cut off, they cannot learn how it ended before their Ratis servers time out.
            rig.network.isolate(new NodeId((leader + 3) % 5));
            rig.network.isolate(new NodeId((leader + 4) % 5));
            Thread.sleep(4_000);
            rig.network.heal();
            eventually(() -> assertThat(runsRatis((leader + 3) % 5) || runsRatis((leader + 4) % 5))
                    .isFalse());
            assertThat(rig.halts).isEmpty();
        }
    }

    /** The founder then needs the votes of nodes whose logs do not say that they are voters. */
    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "3, false", "3, true"})
    void eachMoveFromOneVoterToThreeOutlivesACrashJustAfterItWasLogged(int voters, boolean allCrash) throws Exception {
        try (var rig = new LogRig(folder, 3, 1)) {
            rig.writeLittle();
            rig.moveVoters(IntStream.range(0, voters - 1).toArray());
            int[] next = IntStream.range(0, voters).toArray();
            rig.losesMovesOfVoters = true;
            var _ = rig.log(0).changeVoters(nodes(next));
            eventually(() -> assertThat(rig.log(0).voters()).hasSize(voters));
            Thread.sleep(300);
            int[] crashed = allCrash ? new int[] {0, 1, 2} : new int[] {0};
            rig.stop(crashed);
            rig.losesMovesOfVoters = false;

            rig.start(crashed);
            rig.writeLittle();
            rig.assertHealthy(next);
            rig.moveVoters(0, 1, 2);
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void aLeaderConfirmsItsLeadOnlyWithAMajorityAndOnlyInItsTerm() throws Exception {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            int leader = rig.leader();
            long term = rig.ledger(leader).term();
            rig.network.isolate(new NodeId((leader + 1) % 3));
            rig.log(leader).confirmLead(term).join();
            assertThatThrownBy(rig.log(leader).confirmLead(term - 1)::join).hasCauseInstanceOf(IOException.class);

            rig.network.heal();
            rig.network.isolate(new NodeId(leader));
            assertThatThrownBy(rig.log(leader).confirmLead(term)::join).hasCauseInstanceOf(IOException.class);
        }
    }

    @Test
    void theOnlyVoterThatCanWinStandsAgainAfterItCouldNotWriteItsVote() throws Exception {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            int leader = rig.leader();
            rig.network.isolate(new NodeId((leader + 2) % 3));
            rig.writeLittle();
            Path persistedVote =
                    Disks.files(rig.diskOf((leader + 1) % 3), "raft-meta").getFirst();
            Path obstacle = Files.createDirectories(
                    persistedVote.resolveSibling("raft-meta.tmp").resolve("in the way"));
            rig.stop(leader);
            rig.network.heal();
            Thread.sleep(4_000);
            Files.delete(obstacle);
            Files.delete(obstacle.getParent());

            rig.writeLittle();
        }
    }

    @Test
    void anApplierThatThrowsStopsTheNode() throws IOException {
        try (var rig = new LogRig(folder, 1, 1)) {
            var _ = rig.log(rig.leader()).append(Ledger.entry(Ledger.POISON, 8));

            eventually(() -> assertThat(rig.halts).first().hasToString("java.lang.IllegalStateException: poisoned"));
            rig.stop(0);
            rig.halts.clear();
        }
    }

    private static boolean runsRatis(int node) {
        return Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread -> thread.getName().startsWith("node-" + node + "@"));
    }
}
