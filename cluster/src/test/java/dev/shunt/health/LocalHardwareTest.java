package dev.shunt.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class LocalHardwareTest {
    /** A write to the start of the first gives EIO, and any to the second ENOSPC. */
    @ParameterizedTest
    @CsvSource({"/proc/self/mem, true", "/dev/full, false"})
    void aDiskThatKeepsFailingIsCondemnedButAFullOneIsNot(Path file, boolean condemned) {
        var heard = new AtomicBoolean();
        var hardware = new LocalHardware(file, _ -> heard.set(true));
        for (int flush = 0; flush < 30; flush++) {
            assertThatThrownBy(() -> hardware.flush(16).join()).isInstanceOf(RuntimeException.class);
            assertThat(heard.get() && flush == 0).isFalse();
        }
        assertThat(heard.get()).isEqualTo(condemned);
    }

    @Test
    void itTimesThisMachinesCores() {
        var hardware = new LocalHardware(Path.of("unused"), _ -> {});
        hardware.compute().join();

        ProcessorTimes times = hardware.processorTimes().orElseThrow();

        assertThat(times.cores().quota()).isBetween(1, times.cores().count());
        assertThat(times.own()).isPositive();
        assertThat(times.arithmetic()).isPositive();
    }

    @Test
    void onlyTheCoresThatTheProcessMayUseCount(@TempDir Path proc) throws IOException {
        assertThat(ProcFiles.read(proc, 2, Duration.ZERO, Duration.ZERO)).isEmpty();
        Files.writeString(
                Files.createDirectories(proc.resolve("self")).resolve("status"),
                "Cpus_allowed:\td\nCpus_allowed_list:\t0,2-3\n");
        Files.writeString(
                Files.createDirectories(proc.resolve("sys/kernel/random")).resolve("boot_id"), "abc\n");
        Files.writeString(proc.resolve("stat"), """
                cpu  9 9 9 9 9 9 9 9 0 0
                cpu0 100 20 3 9 9 9 9 40 0 0
                cpu1 9 9 9 9 9 9 9 9 0 0
                cpu2 100 20 3 9 9 9 9 40 0 0
                cpu3 100 20 3 9 9 9 9 40 0 0
                """);

        assertThat(ProcFiles.read(proc, 2, Duration.ZERO, Duration.ZERO).orElseThrow())
                .returns(new ProcessorTimes.Cores("abc{0, 2, 3}", 3, 2), ProcessorTimes::cores)
                .returns(Duration.ofMillis(3_690), ProcessorTimes::busy)
                .returns(Duration.ofMillis(1_200), ProcessorTimes::stolen);
    }
}
