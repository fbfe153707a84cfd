package dev.shunt.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputRotationTest {
    @Test
    void aFullFileIsCopiedAsideAndItsWriterCarriesOnFromItsStart(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("node.log");
        var rotation = new OutputRotation(file, 8);
        try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            for (String line : List.of("first\n", "second\n", "third\n")) {
                output.write(line.getBytes(UTF_8));
                rotation.rotateIfFull();
            }
        }
        assertThat(folder.resolve("node.log.1")).hasContent("first\nsecond\n");
        assertThat(file).hasContent("third\n");
    }
}
