package dev.shunt.replica;

import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.SHARD;
import static dev.shunt.replica.Rig.SPACE;
import static dev.shunt.replica.Rig.assertRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReopeningTest {
    @TempDir
    Path folder;

    @Test
    void aReplicaThatCouldNotInstallLosesNothingAndGoesOnOnceItsDiskDoes() throws IOException {
        try (var rig = new Rig(folder, 4 << 20)) {
            rig.write(0, 100);
            rig.checkpoint(B);
            rig.write(100, 200);
            rig.save(B);
            rig.recorded = rig.next();

            // As a full disk does, this keeps the replica from taking a file, and damages nothing.
            Path installed = rig.files(B, "installed").getFirst();
            Files.delete(installed);
            Path obstacle = Files.createDirectories(installed.resolve("obstacle"));
            assertThatThrownBy(() -> rig.node(B).install(rig.recorded).join())
                    .hasCauseInstanceOf(WorkFailure.DiskError.class);
            assertThat(rig.node(B).holds(SHARD, rig.recorded)).isTrue();
            Files.delete(obstacle);
            Files.delete(installed);

            assertRows(rig.lead(B), SPACE, 200);
        }
    }
}
