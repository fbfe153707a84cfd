package dev.shunt.upgrade.released;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** What the old layouts have in common. */
final class OldFiles {
    private OldFiles() {}

    static int checksum(byte[] bytes, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /** Of all that is left in the stream. */
    static int checksum(InputStream input) throws IOException {
        var checksum = new CRC32C();
        new CheckedInputStream(input, checksum).transferTo(OutputStream.nullOutputStream());
        return (int) checksum.getValue();
    }

    /** Reads a length, and then so many bytes. */
    static byte[] sized(ByteBuffer input) {
        var bytes = new byte[Objects.checkIndex(input.getInt(), input.remaining() + 1)];
        input.get(bytes);
        return bytes;
    }

    /** Nothing if the file is missing. */
    static byte[] contents(Path file) throws IOException {
        return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    }

    /** The line in a file whose second line is its checksum. Empty if that is missing or damaged. */
    static Optional<String> checkedLine(Path file) throws IOException {
        String[] lines = new String(contents(file), StandardCharsets.UTF_8).split("\n", -1);
        byte[] line = lines[0].getBytes(StandardCharsets.UTF_8);
        return Optional.of(lines[0])
                .filter(_ -> lines.length > 1 && lines[1].equals(Integer.toHexString(checksum(line, 0, line.length))));
    }

    /** What a folder has whose name matches, with the match. Nothing if the folder is missing. */
    static SortedMap<Path, Matcher> list(Path folder, Pattern names) throws IOException {
        var found = new TreeMap<Path, Matcher>();
        if (Files.isDirectory(folder)) {
            try (Stream<Path> paths = Files.list(folder)) {
                paths.forEach(
                        path -> found.put(path, names.matcher(path.getFileName().toString())));
            }
        }
        found.values().removeIf(name -> !name.matches());
        return found;
    }
}
