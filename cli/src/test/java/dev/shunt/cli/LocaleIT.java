package dev.shunt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocaleIT {
    @Test
    void sqlIsPrintedInUtf8UnderTheCLocale(@TempDir Path folder) throws IOException, InterruptedException {
        Path before = Files.writeString(folder.resolve("before.sql"), "CREATE VIEW v AS SELECT 'Bonn' AS city");
        Path after = Files.writeString(folder.resolve("after.sql"), "CREATE VIEW v AS SELECT 'Köln' AS city");
        var command = new ProcessBuilder("./shunt", "plan", after.toString(), "--from", before.toString());
        command.environment().put("LC_ALL", "C");

        Process shunt = command.redirectErrorStream(true).start();

        assertThat(new String(shunt.getInputStream().readAllBytes(), UTF_8)).contains("'Köln'");
        assertThat(shunt.waitFor()).isZero();
    }
}
