package dev.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.WrittenDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientInputsTest {
    @Test
    void theEnvironmentNamesTheCluster() {
        assertThat(ClusterUrl.ofEnvironment(Map.of("PGHOST", "/var/run/postgresql"), 5433))
                .hasToString("postgresql://shunt@127.0.0.1:5433/shunt");
        assertThat(ClusterUrl.ofEnvironment(Map.of("PGHOST", "a,::1", "PGPORT", "7", "PGUSER", "ann"), 5433))
                .hasToString("postgresql://ann@a:7,[::1]:7/shunt");
        assertThat(ClusterUrl.ofEnvironment(Map.of("PGHOST", "a", "SHUNT_URL", "postgresql://b:1"), 5433))
                .hasToString("postgresql://shunt@b:1/shunt");
    }

    @Test
    void oneScriptKeepsUnterminatedStatementsApart() {
        String script = GraphFolder.asOneScript(List.of(
                new SourceFile("a.sql", "CREATE TABLE a (id INT PRIMARY KEY) -- no end;"),
                new SourceFile("b.sql", "\uFEFFCREATE TABLE b (id INT PRIMARY KEY)"),
                new SourceFile("c.sql", "CREATE TABLE c (id INT PRIMARY KEY);")));

        assertThat(WrittenDefinition.allIn(List.of(new SourceFile("all.sql", script))))
                .extracting(WrittenDefinition::name)
                .containsExactly("a", "b", "c");
    }

    @Test
    void anExtensionMayBeInCapitalsAndAMacsAttributesAreNoDefinitions(@TempDir Path folder) throws IOException {
        List<SourceFile> files = List.of(new SourceFile("TOTALS.SQL", "text"));
        GraphFolder.write(folder, files);
        Files.write(folder.resolve("._TOTALS.sql"), new byte[] {0, 5, 22, 7, (byte) 0xb0});

        assertThat(GraphFolder.read(folder)).isEqualTo(files);
    }

    @Test
    void anExportStaysInItsFolderAndOverwritesNothing(@TempDir Path folder) throws IOException {
        Path graph = folder.resolve("graph");
        assertThatThrownBy(() -> GraphFolder.write(graph, List.of(new SourceFile("../out.sql", ""))))
                .hasMessageContaining("leads out of");
        assertThat(folder.resolve("out.sql")).doesNotExist();

        List<SourceFile> files = List.of(new SourceFile("base/a.sql", "text"));
        GraphFolder.write(graph, files);
        assertThat(GraphFolder.read(graph)).isEqualTo(files);
        assertThatThrownBy(() -> GraphFolder.write(graph, List.of(new SourceFile("b.sql", ""))))
                .hasMessageContaining("already");
    }
}
