package dev.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HiddenFilesTest {
    private static final String SQL = "CREATE TABLE t (id INT PRIMARY KEY);";

    @TempDir
    private Path temporary;

    @ParameterizedTest
    @ValueSource(strings = {".history/old.sql", "marts/.ipynb_checkpoints/deep/old.sql", ".old.sql"})
    void whatIsHiddenBelowTheFolderIsNotRead(String hidden) throws IOException {
        Path folder = temporary.resolve(".graph");
        Files.createDirectories(folder.resolve(hidden).getParent());
        Files.writeString(folder.resolve(hidden), SQL);
        Files.writeString(folder.resolve("t.sql"), SQL);
        Files.createSymbolicLink(folder.resolve(".#t.sql"), Path.of("ann@laptop.4242"));

        assertThat(GraphFolder.read(folder)).containsExactly(new SourceFile("t.sql", SQL));
        assertThat(GraphFolder.read(folder.resolve("."))).containsExactly(new SourceFile("t.sql", SQL));
    }

    @ParameterizedTest
    @ValueSource(strings = {"views.sql", "marts"})
    void aLinkToNothingIsAnError(String link) throws IOException {
        Files.writeString(temporary.resolve("t.sql"), SQL);
        Files.createSymbolicLink(temporary.resolve(link), Path.of("gone"));

        assertThatThrownBy(() -> GraphFolder.read(temporary)).hasMessageContaining(link + " is a link to gone");
    }

    @Test
    void anExportHidesNothing() throws IOException {
        GraphFolder.write(temporary, List.of(new SourceFile(".history/.t.sql", SQL)));

        assertThat(GraphFolder.read(temporary)).containsExactly(new SourceFile("_.history/_.t.sql", SQL));
    }
}
