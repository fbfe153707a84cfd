package dev.shunt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Ports;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class DemoIT {
    @Test
    void playsEveryScene() throws Exception {
        Process demo = new ProcessBuilder("./shunt", "demo", "--port", Integer.toString(Ports.reserve(3)))
                .redirectErrorStream(true)
                .start();
        String output = new String(demo.getInputStream().readAllBytes(), UTF_8);

        assertThat(demo.waitFor()).as(output).isZero();
        assertThat(output)
                .containsSubsequence(
                        "No row was touched.",
                        "174 untouched",
                        "recomputing all 180",
                        "Checked: 6 views",
                        "It would be admitted with --window",
                        "kill -9",
                        "took over",
                        "each writer's last acknowledged transaction",
                        "Checked: 241 views");
    }
}
