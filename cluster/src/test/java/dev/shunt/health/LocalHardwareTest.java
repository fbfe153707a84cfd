package dev.shunt.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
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
}
