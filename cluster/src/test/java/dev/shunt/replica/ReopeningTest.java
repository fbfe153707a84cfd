package dev.shunt.replica;

import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.SHARD;
import static dev.shunt.replica.Rig.SPACE;
import static dev.shunt.replica.Rig.assertRows;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReopeningTest {
    @TempDir
    Path folder;

    @Test
    void aReplicaThatCouldNotBeOpenedCountsAgainOnceItsDiskHasRoom() throws IOException {
        try (var rig = new Rig(folder, 4 << 20)) {
            rig.write(0, 100);
            rig.checkpoint(B);
            rig.write(100, 200);
            rig.save(B);
            rig.recorded = rig.next();

            List<Path> obstacles = obstruct(rig.files(B, "db-\\d+").getFirst());
            assertThatThrownBy(() -> rig.node(B).install(rig.recorded).join()).hasMessageContaining("Cannot open");
            assertThat(rig.node(B).holds(SHARD, rig.recorded)).isFalse();
            for (Path obstacle : obstacles) {
                Files.deleteIfExists(obstacle);
            }

            eventually(() -> assertThat(rig.node(B).holds(SHARD, rig.recorded)).isTrue());
            assertRows(rig.lead(B), SPACE, 200);
        }
    }

    /** As a full disk does, these folders keep a database from taking a file and from being opened, and damage nothing. */
    private static List<Path> obstruct(Path database) throws IOException {
        var obstacles = new ArrayList<Path>();
        for (int number = 1; number < 100; number++) {
            Path name = database.resolve("%06d.sst".formatted(number));
            if (!Files.exists(name)) {
                obstacles.add(Files.createDirectory(name));
            }
        }
        Files.delete(database.resolve("LOCK"));
        obstacles.add(Files.createDirectory(database.resolve("LOCK")));
        return obstacles;
    }
}
