package dev.shunt.coordinator.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.epoch.WindowFill;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # running, waiting, replay, full for, recovering, expected
            0.9, 0.9, 1.0, 0, false, Take[]
            0.0, 1.0, 1.0, 0, false, Wait[reason=SHARDS_BEHIND]
            1.9, 0.1, 0.0, 0, false, Wait[reason=SHARDS_BEHIND]
            0.2, 0.2, 1.1, 2, false, Wait[reason=LONG_REPLAY]
            0.2, 0.2, 9.0, 3, false, Take[]
            0.0, 1.6, 1.8, 0, true,  Take[]
            0.0, 1.6, 1.9, 0, true,  Wait[reason=LONG_REPLAY]
            """)
    void byTheWindow(double running, double waiting, double replay, int fullFor, boolean recovering, String expected) {
        var window = new WindowFill(running, waiting, replay, Duration.ofSeconds(fullFor), recovering);

        assertThat(Admission.of(
                        new Admission.Write(false, false, 1, Duration.ZERO, true),
                        new Admission.Room(false, 1, window)))
                .hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # begun, load, waited, fits beside its tables, disk full, bytes left, expected
            true,  false, 0, false, true,  0, Take[]
            false, false, 7, true,  true,  1, Wait[reason=DISK_FULL]
            false, false, 7, true,  false, 0, Wait[reason=BACKLOG_FULL]
            false, false, 6, true,  false, 1, Wait[reason=SHARDS_BEHIND]
            false, false, 7, true,  false, 1, Take[]
            false, false, 7, false, false, 1, LetOthersPass[reason=SHARDS_BEHIND]
            false, true,  7, true,  false, 1, Wait[reason=SHARDS_BEHIND]
            """)
    void whileTheWindowIsFull(
            boolean begun, boolean load, int waited, boolean fits, boolean diskFull, long bytesLeft, String expected) {
        var full = new WindowFill(1, 1, 2, Duration.ZERO, false);

        assertThat(Admission.of(
                        new Admission.Write(begun, load, 1, Duration.ofSeconds(waited), fits),
                        new Admission.Room(diskFull, bytesLeft, full)))
                .hasToString(expected);
    }
}
