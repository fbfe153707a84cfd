package dev.shunt.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** It measures a process of its own, as other tests leave this one's heap growing and shrinking. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "it reads the peak resident size from /proc")
class ResidentPeakTest {
    private static final long MEGABYTES = 256;

    @Test
    void aSpikeBetweenTwoLooksCountsAndARunFileDoesNot(@TempDir Path folder) throws Exception {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx16m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Measured.class.getName(),
                        folder.resolve("a.runs").toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            step(process);
            var peak = new ResidentPeak(process.pid());
            for (int step = 0; step < 2; step++) {
                step(process);
                peak.look();
            }
            assertThat(peak.megabytes()).as("with a run file").isBetween(1L, MEGABYTES / 2);

            peak.look();
            peak.look();
            step(process);
            peak.look();
            assertThat(peak.megabytes()).as("after the spike").isGreaterThan(MEGABYTES);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private static void step(Process process) throws IOException {
        process.getOutputStream().write('\n');
        process.getOutputStream().flush();
        assertThat(process.getInputStream().read()).isEqualTo('.');
    }

    /** Takes a step for each byte that it is sent: starts, maps a file, reads and unmaps it, and has a spike. */
    static final class Measured {
        private Measured() {}

        public static void main(String[] arguments) throws IOException {
            var _ = System.in.read();
            endStep();
            try (var arena = Arena.ofConfined();
                    var file = FileChannel.open(Path.of(arguments[0]), CREATE, READ, WRITE)) {
                var mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, MEGABYTES << 20, arena);
                endStep();
                mapped.load();
            }
            endStep();
            try (var arena = Arena.ofConfined()) {
                arena.allocate(MEGABYTES << 20).fill((byte) 1);
            }
            endStep();
        }

        private static void endStep() throws IOException {
            System.out.print('.');
            System.out.flush();
            var _ = System.in.read();
        }
    }
}
