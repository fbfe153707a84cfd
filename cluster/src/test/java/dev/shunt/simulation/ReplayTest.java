package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayTest {
    private static final List<String> SEEDS = List.of("1", "2", "3", "4", "5", "6", "7", "8");

    @Test
    void aSeedRunsTheSameWayAgainAlsoInAProcessWithOtherHashCodes() throws IOException {
        List<String> here = SEEDS.stream()
                .map(seed -> Long.toString(RandomRun.of(Long.parseLong(seed)).fingerprint()))
                .toList();

        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                RandomRun.class.getName()));
        command.addAll(SEEDS);
        Process other = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(other.inputReader(StandardCharsets.UTF_8).lines())
                .doesNotHaveDuplicates()
                .isEqualTo(here);
    }
}
