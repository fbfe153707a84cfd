package dev.shunt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.NodeLogs;
import dev.shunt.testing.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tutorial's commands in one shell, from an empty folder, and holds each step to the output shown below it. */
class TutorialIT {
    private static final Pattern STEP = Pattern.compile("(?s)```sh\n(.*?)```\n(?:```text\n(.*?)```)?");
    private static final String END_OF_STEP = "end-of-step";

    @Test
    void everyCommandWorksAndPrintsWhatIsShown(@TempDir Path scratch) throws Exception {
        List<MatchResult> steps = STEP.matcher(Files.readString(Path.of("docs/tutorial.md")))
                .results()
                .toList();
        String script = steps.stream()
                .map(step -> step.group(1) + "echo " + END_OF_STEP + "\n")
                .collect(Collectors.joining("", "set -e\ntrap 'shunt down --dir data' EXIT\n", ""))
                .replace("5433", Integer.toString(Ports.reserve(1)));

        NodeLogs.OF_THIS_JVM.watch(scratch.resolve("empty/data"));
        String[] outputs = run(script, scratch).split(END_OF_STEP + "\n", 0);

        assertThat(steps).hasSizeGreaterThan(8);
        for (int step = 0; step < steps.size(); step++) {
            if (steps.get(step).group(2) != null) {
                assertThat(outputs[step].replaceAll("(?m) +$", ""))
                        .as(steps.get(step).group(1))
                        .containsPattern(withGaps(steps.get(step).group(2)));
            }
        }
    }

    private static String run(String script, Path scratch) throws IOException, InterruptedException {
        Path log = scratch.resolve("output");
        var shell = new ProcessBuilder("bash", "-c", script)
                .directory(Files.createDirectory(scratch.resolve("empty")).toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        shell.environment().remove("SHUNT_URL");
        shell.environment()
                .merge(
                        "PATH",
                        Path.of("").toAbsolutePath().toString(),
                        (path, home) -> home + File.pathSeparator + path);
        Process process = shell.start();
        try {
            assertThat(process.waitFor(10, TimeUnit.MINUTES)).isTrue();
        } finally {
            process.destroy();
        }
        assertThat(process.exitValue()).as(Files.readString(log)).isZero();
        return Files.readString(log);
    }

    private static Pattern withGaps(String shown) {
        return Pattern.compile(
                Arrays.stream(shown.split("(?m)^\\.{3}\n|\\.{3}"))
                        .map(Pattern::quote)
                        .collect(Collectors.joining(".*?")),
                Pattern.DOTALL);
    }
}
