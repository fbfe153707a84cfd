package dev.shunt.replica;

import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.SPACE;
import static dev.shunt.replica.Rig.key;
import static dev.shunt.replica.Rig.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.storage.ShardState;
import dev.shunt.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch of keys that lie close together on the disk is read in one pass, and not a key at a time. */
class SweepTest {
    private static final int ROWS = 5_000;

    /** In no order, and some of them twice. */
    private final List<Integer> wanted =
            new Random(1).ints(ROWS, 0, ROWS + 100).boxed().toList();

    private final List<byte[]> keys = wanted.stream().map(Rig::key).toList();

    @Test
    void eachKeyGetsItsOwnValueOrNone(@TempDir Path folder) {
        try (var rig = new Rig(folder, 4 << 20)) {
            rig.write(0, ROWS + 50);
            rig.checkpoint(B);
            for (int row = 0; row < ROWS + 50; row += 7) {
                rig.state.delete(SPACE, key(row));
            }
            rig.checkpoint(B);

            assertThat(rig.lead(B).getAll(SPACE, keys))
                    .isDeepEqualTo(wanted.stream()
                            .map(row -> row % 7 == 0 || row >= ROWS + 50 ? null : value(row))
                            .toArray(byte[][]::new));
        }
    }

    @Test
    void aBadBlockIsNotTakenForAbsentKeys(@TempDir Path folder) throws IOException {
        try (var rig = new Rig(folder, 4 << 20)) {
            rig.write(0, ROWS);
            rig.checkpoint(B);
            rig.stop(B);
            Rig.flipMiddleByte(rig.files(B, ".*sst").getFirst());
            rig.start(B);
            ShardState state = rig.lead(B);

            assertThatThrownBy(() -> state.getAll(SPACE, keys)).isInstanceOf(StorageException.class);
        }
    }
}
