package dev.shunt.cli.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.SourceSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

    @Test
    void soCanThoseOfAvro() throws IOException {
        String toml = Pattern.compile("(?s)```toml(.*?)```")
                .matcher(Files.readString(Path.of("docs/avro.md")))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        assertThat(read(toml).declarations().orElseThrow().fingerprints())
                .containsOnlyKeys("source web", "sink revenue");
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

    @Test
    void aColumnIsMappedToOneNameOrSeveralOrIsLocal() throws IOException {
        SourceSpec spec = read("""
                [sources.s]
                tables = { t = "t" }
                columns.t = { unit_price = "unitPrice", total = ["total", "amount"] }
                local-columns.t = ["note"]
                kafka = { brokers = "b", format = "debezium", follows = "topic" }""").sources().orElseThrow().get("s");
        assertThat(spec.mappedColumnsOf("t"))
                .isEqualTo(Map.of("unit_price", List.of("unitPrice"), "total", List.of("total", "amount")));
        assertThat(spec.localColumnsOf("t")).containsExactly("note");
        assertThat(spec.kafka().orElseThrow().follows()).contains(SourceSpec.Follows.TOPIC);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format = "debezium", connector = "http://me:sesame@h/connectors/c"  | with no user, password
            format = "debezium", connector = "http://h:8083"                    | /connectors/NAME
            format = "debezium", connector = "/c.json", follows = "topic"       | not both
            format = "json", connector = "/c.json"                              | flattened
            format = "avro", envelope = "none"                                  | needs a schema-registry
            format = "avro", schema-registry.url = "http://h"                   | and an envelope
            format = "json", schema-registry.url = "http://h"                   | only for format = "avro"
            format = "avro", schema-registry.url = "http://me:sesame@h"         | no user, password
            format = "avro", envelope = "none", schema-registry = { url = "http://h", password = "sesame" } | password is not a setting
            """)
    void aConnectorThatCannotBeCheckedIsRefused(String settings, String message) {
        assertThatThrownBy(() -> read("""
                        [sources.s]
                        tables = { t = "t" }
                        kafka = { brokers = "b", %s }""".formatted(settings)))
                .hasMessageContaining(message)
                .hasMessageNotContaining("sesame");
    }

    private ShuntToml read(String text) throws IOException {
        Files.writeString(folder.resolve("shunt.toml"), text);
        return ShuntToml.beside(folder);
    }
}
