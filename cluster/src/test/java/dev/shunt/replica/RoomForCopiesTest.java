package dev.shunt.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.storage.state.DiskAccount;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RoomForCopiesTest {
    private static final long MB = 1 << 20;

    @Test
    void aThirdCopyThatReplacesOldFilesNeedsOnlyLeaveWritersTheirRoom() {
        var room = new RoomForCopies(new DiskAccount(() -> 480 * MB), _ -> true, () -> 134 * MB);
        room.setThirdCopies(Set.of(Rig.SHARD));

        assertThat(room.forARepair(Rig.SHARD, 134 * MB)).isPresent();
        assertThat(room.forARepair(Rig.SHARD, 134 * MB))
                .as("a second one beside it")
                .isEmpty();
    }

    @Test
    void aReplicaThatIsBehindTakesNoCheckpointIntoTheLogsRoom() {
        var room = new RoomForCopies(new DiskAccount(() -> 230 * MB), _ -> true, () -> 134 * MB);
        assertThat(room.forACheckpoint(Rig.SHARD, 134 * MB, false))
                .as("one that is current")
                .isPresent();

        room.setThirdCopies(Set.of(Rig.SHARD));

        assertThat(room.forACheckpoint(Rig.SHARD, 10 * MB, false)).isEmpty();
    }
}
