package dev.shunt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedOutputIT {
    @TempDir
    Path folder;

    private Path graph;

    @BeforeEach
    void write() throws IOException {
        graph = Files.createDirectory(folder.resolve("graph"));
        Files.writeString(graph.resolve("t.sql"), "CREATE TABLE t (id INT PRIMARY KEY);");
    }

    @Test
    void aResultThatCannotBeWrittenIsAnError() {
        LocalCluster.Result result = plan(">/dev/full");

        assertThat(result.exit()).isOne();
        assertThat(result.err()).contains("The output is incomplete");
    }

    @Test
    void aMisspeltFlagIsReportedAsJson() {
        assertThat(plan("--json --windo 5m").out()).startsWith("{").contains("bad_input", "--windo");
    }

    @Test
    void badSettingsAreReportedAsMarkdown() throws IOException {
        Files.writeString(graph.resolve("shunt.toml"), "window = 5\n");

        assertThat(plan("--format markdown").out())
                .startsWith("<!-- shunt plan -->")
                .contains("shunt.toml: a duration");
    }

    private LocalCluster.Result plan(String rest) {
        return LocalCluster.run(
                folder,
                Map.of("SHUNT", Path.of("shunt").toAbsolutePath().toString(), "GRAPH", graph.toString()),
                List.of("bash", "-c", "\"$SHUNT\" plan \"$GRAPH\" --from \"$GRAPH\" " + rest));
    }
}
