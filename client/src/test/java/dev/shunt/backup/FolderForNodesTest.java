package dev.shunt.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FolderForNodesTest {
    @ParameterizedTest
    @CsvSource({"rwxrwxr-x, rwxrwx---", "rwxr-xr-x, rwx------", "rwxrwxrwx, rwx------"})
    void isOpenToAGroupThatWasGivenItsParent(String ofParent, String expected, @TempDir Path parent)
            throws IOException {
        Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString(ofParent));
        Path monday = parent.resolve("monday");

        var _ = new BackupFolder(monday).claimForNodes("1", Optional.empty());

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(monday)))
                .isEqualTo(expected);
    }
}
