package dev.shunt.log;

import static dev.shunt.log.LogRig.nodes;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.log.trust.LogReport;
import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log has entries that those who would vouch for it lack, or lacks some that it is believed to have. */
@Tag("long")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DivergentLogsTest {
    private static final long LATE = Long.MAX_VALUE;

    @TempDir
    Path folder;

    @TempDir
    Path oldCopies;

    /** The leader hears nothing of the restart, as if it were paused. */
    @Test
    void theAcknowledgementOfOneOfFiveDoesNotCountOnceItIsBackWithAnOldDisk() throws Exception {
        try (var rig = new LogRig(folder, 5, 5)) {
            rig.writeLittle();
            rig.lead(0, 0, 1, 2, 3, 4);
            // Cut off, the node is trusted only if the copy has the new leader's first entry.
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2, 3, 4);
            copyDisks(rig, 1);
            CompletableFuture<Void> toTheThird = rig.holdAppends(0, 2);
            var _ = rig.holdAppends(0, 3);
            var _ = rig.holdAppends(0, 4);
            long before = rig.reportOf(0).last().index();
            CompletableFuture<byte[]> reply = rig.log(0).append(Ledger.entry(LATE, 20));
            eventually(() -> assertThat(rig.reportOf(1).last().index()).isGreaterThan(before));
            var _ = rig.holdAppends(0, 1);

            rig.stop(1);
            putDisksBack(rig, 1);
            rig.network.cut(new NodeId(1), new NodeId(0));
            rig.start(1);
            eventually(() -> assertThat(rig.reportOf(1)).returns(true, LogReport::trusted));
            toTheThird.complete(null);
            Thread.sleep(1_000);
            boolean acknowledged = reply.isDone() && !reply.isCompletedExceptionally();
            rig.stop(0, 2);

            rig.writeLittle();
            if (acknowledged) {
                assertThat(rig.ledger(rig.leader()).numbers()).contains(LATE);
            }
        }
    }

    /** A leader sends an entry before it has flushed it. */
    @Test
    void aNewVoterIsElectedAfterAPowerCutIfOnlyItsLogNamesIt() throws IOException {
        try (var rig = new LogRig(folder, 3, 2)) {
            rig.writeLittle();
            rig.lead(0, 0, 1);
            copyDisks(rig, 0);
            var _ = rig.holdAppends(0, 1);
            var _ = rig.log(0).changeVoters(nodes(0, 1, 2));
            eventually(() -> assertThat(rig.reportOf(2).voterSet().previous()).hasSize(2));
            rig.stop(0, 1, 2);
            putDisksBack(rig, 0);
            rig.members = Optional.of(nodes(0, 1, 2));

            rig.start(0, 1, 2);
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
        }
    }

    /** What a node that was catching up flushed before either voter did looks just like two old disks. */
    @Test
    void aPairCanBeVouchedForIfANodeThatIsNoVoterHasALongerLog() throws IOException {
        try (var rig = new LogRig(folder, 3, 2)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1);
            copyDisks(rig, 0, 1);
            var _ = rig.log(rig.leader()).append(Ledger.entry(LATE, 20)).join();
            rig.stop(0, 1, 2);
            Disks.copy(rig.diskOf(1), rig.diskOf(2));
            putDisksBack(rig, 0, 1);
            rig.members = Optional.of(nodes(0, 1, 2));

            rig.start(0, 1, 2);
            vouch(rig);
            rig.writeLittle();
            rig.assertHealthy(0, 1);
        }
    }

    /** An old disk has an old list of the members too. */
    @Test
    void aPairThatRestartsWaitsForAMemberThatOnlyTheOtherKnewOf() throws Exception {
        try (var rig = new LogRig(folder, 3, 2)) {
            rig.writeLittle();
            rig.stop(0, 1, 2);
            rig.membersKnownToOthers = Optional.of(nodes(0, 1, 2));

            rig.start(0, 1);
            rig.assertNobodyServes();
            rig.start(2);
            rig.assertHealthy(0, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatReturnsWithTheHistoryThatAVouchGaveUpStartsAgain(boolean overtaken) throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            copyDisks(rig, 0, 1);
            for (int entry = 0; entry < 100; entry++) {
                var _ = rig.log(rig.leader()).append(Ledger.entry(LATE, 10_000)).join();
            }
            eventually(
                    () -> assertThat(Disks.files(rig.diskOf(2), "snapshot.*")).isNotEmpty());
            rig.stop(0, 1, 2);
            putDisksBack(rig, 0, 1);
            rig.start(0, 1);
            vouch(rig);
            rig.write(overtaken ? 200 : 1, 20);

            rig.start(2);
            rig.assertHealthy(0, 1, 2);
            assertThat(rig.ledger(2).numbers()).doesNotContain(LATE);
        }
    }

    private static void vouch(LogRig rig) {
        rig.vouchFor(2);
        assertThat(rig.ledger(rig.leader()).term()).isGreaterThan(ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH);
    }

    /** The log must be idle. */
    private void copyDisks(LogRig rig, int... nodes) throws IOException {
        for (int node : nodes) {
            Disks.copy(rig.diskOf(node), oldCopies.resolve("node-" + node));
        }
    }

    private void putDisksBack(LogRig rig, int... nodes) throws IOException {
        for (int node : nodes) {
            Disks.copy(oldCopies.resolve("node-" + node), rig.diskOf(node));
        }
    }
}
