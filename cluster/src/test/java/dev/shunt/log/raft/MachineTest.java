package dev.shunt.log.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.shunt.log.disk.LogDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineTest {
    @Test
    void aFlushThatEndsAsRatisClosesTheLogDoesNotStopTheNode(@TempDir Path folder) throws IOException {
        var disk = new LogDisk(folder);
        disk.format();
        var host = new Host(null, disk, null, new RaftSettings(1 << 20), () -> true, _ -> {});
        var machine = new Machine(host, Optional.empty(), OptionalLong::empty, _ -> {}, _ -> {});
        disk.flushes().begin(0);
        disk.flushes().begin(5);
        assertThat(disk.flushes().hasEndedAt(5)).isTrue();

        machine.close();

        assertThatNoException().isThrownBy(() -> machine.flushedUpTo(5));
    }
}
