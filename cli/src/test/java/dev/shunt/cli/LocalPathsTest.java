package dev.shunt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.cli.change.ApplyCommand;
import dev.shunt.cli.common.Exit;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated("It replaces System.err")
class LocalPathsTest {
    /** The last option is unknown, so that no command runs even if its URL is taken. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup s3://backups/monday",
                "backup gs://backups/monday --files",
                "backup tuesday --after s3://backups/monday",
                "restore https://ann:secret@example.invalid/monday",
                "export file:///graph",
                "plan graph --out=s3://plans/next",
                "apply git+ssh://example.invalid/graph",
                "up --dir s3a://data"
            })
    void aUrlIsRefused(String command) {
        var errors = new ByteArrayOutputStream();
        PrintStream usual = System.err;
        System.setErr(new PrintStream(errors, true, UTF_8));
        try {
            assertThat(Main.run((command + " --unknown").split(" "), false)).isEqualTo(Exit.BAD_INPUT);
        } finally {
            System.setErr(usual);
        }
        assertThat(errors.toString(UTF_8)).contains(":// begins a URL").doesNotContain("secret");
    }

    @Test
    void theQuickParserLeavesAUrlToPicocli() {
        assertThat(PlainArguments.parse(new ApplyCommand(), List.of("s3://graphs/shop")))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"monday", "backup-12:30", "at:noon/a", "./s3://backups", "/mnt/s3://backups"})
    void aPathMayHaveAColon(String path) {
        assertThat(LocalPaths.parse(path)).isEqualTo(Path.of(path));
    }
}
