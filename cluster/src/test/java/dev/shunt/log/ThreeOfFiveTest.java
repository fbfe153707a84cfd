package dev.shunt.log;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two of five voters are dead and one of those has lost its vote, on Ratis and real disks. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ThreeOfFiveTest {
    @TempDir
    Path folder;

    @TempDir
    Path oldCopy;

    @Test
    void eachOfTheThreeComesBackOnTheWordOfTheOtherTwoEvenFromAnOldOrEmptyDisk() throws IOException {
        try (var rig = new LogRig(folder, 5, 5)) {
            rig.lead(0, 0, 1, 2, 3, 4);
            rig.stop(3, 4);
            rig.moveVoters(0, 1, 2, 4);
            rig.assertHealthy(0, 1, 2);

            rig.stop(1);
            Disks.copy(rig.diskOf(1), oldCopy);
            startUntilTrusted(rig, 1);
            rig.writeLittle();

            rig.stop(1);
            Disks.copy(oldCopy, rig.diskOf(1));
            startUntilTrusted(rig, 1);
            rig.lead(0, 0, 1, 2);

            rig.stop(0);
            Disks.wipe(rig.diskOf(0));
            startUntilTrusted(rig, 0);
        }
    }

    private static void startUntilTrusted(LogRig rig, int node) {
        rig.start(node);
        eventually(() -> assertThat(rig.reportOf(node).trusted()).isTrue());
        rig.assertHealthy(0, 1, 2);
    }
}
