package dev.shunt.log;

import static dev.shunt.log.LogRig.nodes;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.log.disk.LogDisk;
import dev.shunt.log.trust.LogReport;
import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Elections in the middle of changes of voters, on Ratis and real disks. */
@Tag("long")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChangeOfVotersTest {
    @TempDir
    Path folder;

    @TempDir
    Path oldCopy;

    @Test
    void aChangeOfMoreThanOneVoterIsRefused() throws IOException {
        try (var rig = new LogRig(folder, 5, 3)) {
            rig.assertHealthy(0, 1, 2);
            for (var voters : List.of(nodes(0, 1, 3), nodes(0, 1, 2, 3, 4), nodes(0))) {
                assertThatThrownBy(
                                () -> rig.log(rig.leader()).changeVoters(voters).join())
                        .hasMessageContaining("one at a time");
            }
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void aVoterLearnsOfAChangeThatReplacesTheEndOfItsLog() throws IOException {
        try (var rig = new LogRig(folder, 4, 3)) {
            rig.writeLittle();
            rig.lead(0, 0, 1, 2);
            var _ = rig.holdAppends(0, 1);
            var _ = rig.holdAppends(0, 2);
            long before = rig.reportOf(0).last().index();
            var _ = rig.log(0).append(Ledger.entry(Long.MAX_VALUE, 20));
            eventually(() -> assertThat(rig.reportOf(0).last().index()).isGreaterThan(before));
            rig.stop(0);
            rig.writeLittle();
            rig.moveVoters(0, 1, 2, 3);
            rig.writeLittle();

            rig.start(0);
            rig.assertHealthy(0, 1, 2, 3);
            assertThat(rig.reportOf(0).voterSet().current()).isEqualTo(nodes(0, 1, 2, 3));
        }
    }

    @Test
    void anOldDiskDoesNotTakeTheWordOfAPairThatWasNeverCommitted() throws Exception {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            rig.stop(1);
            Disks.copy(rig.diskOf(1), oldCopy);
            rig.start(1);
            electDuringTheMoveToAPair(rig);

            rig.network.isolate(new NodeId(0));
            rig.network.heal(new NodeId(1), new NodeId(2));
            rig.network.heal(new NodeId(2), new NodeId(1));
            rig.writeLittle();
            rig.stop(1, 2);
            rig.losesMovesOfVoters = false;
            rig.network.heal();
            Disks.copy(oldCopy, rig.diskOf(1));
            rig.start(1);
            rig.assertNobodyServes();

            rig.start(2);
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void aVoterThatWasRemovedAcrossAnElectionGetsItsVoteBack() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            electDuringTheMoveToAPair(rig);
            rig.losesMovesOfVoters = false;
            rig.network.heal();
            rig.assertHealthy(0, 1);

            rig.moveVoters(0, 1, 2);
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void aNewVoterIsElectedWithTheVoteOfOneThatNeverHeardOfIt() throws IOException {
        try (var rig = new LogRig(folder, 4, 3)) {
            rig.writeLittle();
            rig.lead(0, 0, 1, 2);
            rig.stop(2);
            rig.moveVoters(0, 1, 2, 3);
            rig.assertHealthy(0, 1, 3);
            rig.lead(0, 0, 1, 3);
            rig.stop(1);
            long before = rig.reportOf(3).last().index();
            var _ = rig.log(0).append(Ledger.entry(Long.MAX_VALUE, 20));
            eventually(() -> assertThat(rig.reportOf(3).last().index()).isGreaterThan(before));
            rig.stop(0);

            rig.start(1, 2);
            rig.writeLittle();
            rig.assertHealthy(1, 2, 3);
        }
    }

    @Test
    void aNodeThatReturnsWithALaterTermGetsItsVoteBack() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            rig.stop(2);
            rig.moveVoters(0, 1);
            new LogDisk(rig.diskOf(2)).castVote(1_000, "node-2");
            rig.start(2);

            eventually(() -> assertThat(rig.log(rig.leader()).changeVoters(nodes(0, 1, 2)))
                    .succeedsWithin(Duration.ofSeconds(30)));
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
        }
    }

    /** Leaves node 0 in the lead, with a move to nodes 0 and 1 that only its own log has, and nodes 1 and 2 apart. */
    private static void electDuringTheMoveToAPair(LogRig rig) {
        rig.lead(0, 0, 1, 2);
        rig.network.cut(new NodeId(1), new NodeId(2));
        rig.network.cut(new NodeId(2), new NodeId(1));
        rig.losesMovesOfVoters = true;
        var _ = rig.log(0).changeVoters(nodes(0, 1));
        eventually(() -> assertThat(rig.reportOf(0).voterSet().previous()).hasSize(3));
        rig.stop(0);
        rig.start(0);
        eventually(() -> assertThat(rig.reportOf(0)).returns(true, LogReport::leads));
    }
}
