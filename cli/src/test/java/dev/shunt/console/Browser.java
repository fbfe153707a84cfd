package dev.shunt.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs the scenarios of cli/src/test/node/console.js in Chromium. */
record Browser(Path folder, String url) {
    void play(String scenario, String... arguments) {
        var command = new ArrayList<>(List.of("node", "cli/src/test/node/console.js", scenario, url));
        command.addAll(List.of(arguments));
        LocalCluster.Result result = LocalCluster.run(folder, Map.of(), command);
        assertThat(result.exit()).as(result.err()).isZero();
    }
}
