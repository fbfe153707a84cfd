package dev.shunt.cli.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.SourceSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShuntTomlTest {
    @TempDir
    private Path folder;

    @Test
    void sourcesAreLeftAloneWithoutAFileAndRemovedByOneWithNone() throws IOException {
        assertThat(ShuntToml.beside(Files.createDirectory(folder.resolve("graph")))
                        .sources())
                .isEmpty();
        assertThat(read("window = \"5m\"").sources()).contains(Map.of());
    }

    @Test
    void theDocumentedSourcesCanBeRead() throws IOException {
        String page = Files.readString(Path.of("docs/sources.md"));
        int start = page.indexOf("```toml") + "```toml".length();
        assertThat(read(page.substring(start, page.indexOf("```", start)))
                        .sources()
                        .orElseThrow()
                        .values())
                .extracting(SourceSpec::kind)
                .containsExactlyInAnyOrder(SourceSpec.Kind.values());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            url = "postgresql://h/d", password = "sesame"  | postgres.password is not a setting
            url = "postgresql://me:sesame@h/d"             | no user, password or parameters
            url = "postgresql://h/d?password=sesame"       | no user, password or parameters
            """)
    void aPasswordIsRefusedAndNotRepeated(String settings, String message) {
        assertThatThrownBy(() -> read("""
                        [sources.s]
                        tables = { t = "t" }
                        postgres = { user = "me", publication = "p", %s }""".formatted(settings)))
                .hasMessageContaining(message)
                .hasMessageNotContaining("sesame");
    }

    private ShuntToml read(String text) throws IOException {
        Files.writeString(folder.resolve("shunt.toml"), text);
        return ShuntToml.beside(folder);
    }
}
