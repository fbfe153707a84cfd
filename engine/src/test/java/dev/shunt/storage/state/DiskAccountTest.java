package dev.shunt.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.storage.ReserveReachedException;
import dev.shunt.storage.state.DiskAccount.Promise;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskAccountTest {
    private static final long MIB = 1 << 20;

    private final AtomicLong free = new AtomicLong(1_000 * MIB);
    private final DiskAccount disk = new DiskAccount(free::get);

    @Test
    void secondCopiesShareTheRoomAboveTheWritersLine() {
        try (Promise _ = disk.besideCheckpoints(600 * MIB).orElseThrow()) {
            assertThat(disk.besideCheckpoints(145 * MIB)).isEmpty();
        }
        assertThat(disk.besideCheckpoints(745 * MIB)).isEmpty();
        assertThat(disk.besideCheckpoints(744 * MIB)).isPresent();
    }

    @Test
    void oneThatReplacesAReplicaLeavesOnlyTheLogItsRoom() {
        assertThat(disk.forASecondCopyAgain(990 * MIB)).isEmpty();
        assertThat(disk.forASecondCopyAgain(900 * MIB)).isPresent();
        assertThat(disk.forASecondCopyAgain(100 * MIB)).isEmpty();
    }

    @Test
    void whatHasBeenWrittenCountsOnce() throws ReserveReachedException {
        Promise first = disk.besideCheckpoints(600 * MIB).orElseThrow();
        free.addAndGet(-500 * MIB);
        first.wrote(500 * MIB);

        assertThat(disk.besideCheckpoints(145 * MIB)).isEmpty();
        assertThat(disk.besideCheckpoints(144 * MIB)).isPresent();
    }

    @Test
    void aThirdCopyLeavesRoomForAMergeAndGivesWayToIt() throws ReserveReachedException {
        assertThat(disk.forAThirdCopy(500 * MIB, 200 * MIB)).isEmpty();
        Promise copy = disk.forAThirdCopy(400 * MIB, 200 * MIB).orElseThrow();

        Promise merge = disk.forAMerge(200 * MIB).orElseThrow();
        copy.wrote(0);
        assertThat(disk.forAMerge(200 * MIB)).isPresent();

        merge.wrote(0);
        assertThatThrownBy(() -> copy.wrote(0)).isInstanceOf(ReserveReachedException.class);
    }

    @Test
    void mergesAndThirdCopiesGiveWayToAMigrationButCheckpointsDoNot() throws ReserveReachedException {
        Promise merge = disk.forAMerge(300 * MIB).orElseThrow();
        Promise copy = disk.forAThirdCopy(100 * MIB, 0).orElseThrow();

        disk.reserveForMigrations(500 * MIB);

        assertThatThrownBy(() -> merge.wrote(0)).isInstanceOf(ReserveReachedException.class);
        assertThatThrownBy(() -> copy.wrote(0)).isInstanceOf(ReserveReachedException.class);
        disk.besideCheckpoints(700 * MIB).orElseThrow().wrote(0);
        disk.forACheckpoint(2_000 * MIB).wrote(0);
    }

    @Test
    void onANearlyFullDiskMergesShareAQuarterOfWhatIsLeft() {
        free.set(200 * MIB);

        assertThat(disk.forAMerge(30 * MIB)).isPresent();
        assertThat(disk.forAMerge(21 * MIB)).isEmpty();
        assertThat(disk.forAMerge(20 * MIB)).isPresent();
    }
}
