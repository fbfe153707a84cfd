package dev.shunt.log;

import static dev.shunt.log.LogRig.nodes;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.log.trust.Stalemate;
import dev.shunt.log.trust.Stalemate.Cause;
import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The cases of {@code FloorSimulationTest} that matter most, on Ratis and real disks; and an operator's way out. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TwoOfThreeTest {
    @TempDir
    Path folder;

    @TempDir
    Path copies;

    @Test
    void eachOfThePairComesBackOnTheOthersWordEvenFromAnOldOrEmptyDisk() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            reduceToFirstTwo(rig);
            copyDisk(rig, 0);
            rig.writeLittle();

            rig.stop(0);
            Disks.copy(copies.resolve("0"), rig.diskOf(0));
            rig.start(0);
            rig.assertHealthy(0, 1);

            rig.stop(1);
            Disks.wipe(rig.diskOf(1));
            rig.start(1);
            rig.assertHealthy(0, 1);

            growBack(rig);
        }
    }

    /** As does an empty node that stands in for a voter in a conversion. */
    @Test
    void anEmptyVoterMayHearTheOthersBeforeTheirFirstElection() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.stop(0, 1, 2);
            for (int node = 0; node < 3; node++) {
                Disks.wipe(rig.diskOf(node));
            }
            rig.network.cut(new NodeId(0), new NodeId(1));
            rig.network.cut(new NodeId(1), new NodeId(0));
            rig.start(0, true);
            rig.start(1, true);
            rig.start(2);
            eventually(() -> assertThat(rig.reportOf(2).trusted()).isTrue());
            assertThat(rig.halts).isEmpty();

            rig.network.heal();
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void disksThatRememberThePairWaitForTheThirdNodeOnceItHasVotedAgain() throws Exception {
        try (var rig = new LogRig(folder, 3, 3)) {
            reduceToFirstTwo(rig);
            copyDisk(rig, 0);
            copyDisk(rig, 1);
            growBack(rig);

            rig.stop(0, 1, 2);
            Disks.copy(copies.resolve("0"), rig.diskOf(0));
            Disks.copy(copies.resolve("1"), rig.diskOf(1));
            rig.start(0, 1);
            rig.assertNobodyServes();

            rig.start(2);
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void afterAPowerCutTwoServeOnceVouchedForAndKeepWhatEitherHas() throws Exception {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            assertThat(rig.stalemateSeenBy(0)).isEmpty();
            rig.stop(0);
            rig.writeLittle();
            rig.stop(1, 2);

            rig.start(0);
            awaitStalemate(rig, Cause.TOO_FEW_VOTERS, 1, 2);
            rig.start(1);
            Stalemate stalemate = awaitStalemate(rig, Cause.TOO_FEW_WITNESSES, 2);
            rig.recovery(0).vouchFor(stalemate).join();

            rig.writeLittle();
            rig.start(2);
            rig.assertHealthy(0, 1, 2);
        }
    }

    @Test
    void twoEmptyDisksTakeTheThirdOnesLogOnceVouchedFor() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writePastSnapshots();
            rig.assertHealthy(0, 1, 2);
            rig.stop(0, 1, 2);
            Disks.wipe(rig.diskOf(0));
            Disks.wipe(rig.diskOf(1));
            rig.start(0, 1, 2);

            rig.recovery(0)
                    .vouchFor(awaitStalemate(rig, Cause.TOO_FEW_WITNESSES))
                    .join();

            rig.assertHealthy(0, 1, 2);
        }
    }

    private void copyDisk(LogRig rig, int node) throws IOException {
        rig.stop(node);
        Disks.copy(rig.diskOf(node), copies.resolve(Integer.toString(node)));
        rig.start(node);
        rig.assertHealthy(0, 1);
    }

    private static void reduceToFirstTwo(LogRig rig) {
        rig.writeLittle();
        rig.assertHealthy(0, 1, 2);
        rig.stop(2);
        rig.log(rig.leader()).changeVoters(nodes(0, 1)).join();
        rig.assertHealthy(0, 1);
    }

    private static void growBack(LogRig rig) {
        rig.start(2);
        rig.log(rig.leader()).changeVoters(nodes(0, 1, 2)).join();
        rig.writeLittle();
        rig.assertHealthy(0, 1, 2);
    }

    private static Stalemate awaitStalemate(LogRig rig, Cause cause, int... missing) {
        var seen = new AtomicReference<Stalemate>();
        eventually(() -> {
            seen.set(rig.stalemateSeenBy(0).orElse(null));
            assertThat(seen.get())
                    .isNotNull()
                    .returns(cause, Stalemate::cause)
                    .returns(nodes(missing), Stalemate::missing);
        });
        return seen.get();
    }
}
