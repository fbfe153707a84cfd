package dev.shunt.log;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Things that happen to the folder of a node that is not running. */
final class Disks {
    private Disks() {}

    static void wipe(Path folder) throws IOException {
        for (Path path : everythingIn(folder).reversed()) {
            Files.delete(path);
        }
    }

    static void copy(Path from, Path to) throws IOException {
        wipe(to);
        for (Path path : everythingIn(from)) {
            // Ratis, if it runs, may rename such a file at any moment, and never reads one.
            if (!path.toString().endsWith(".tmp")) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }

    /** The files in use whose names match, in order of name. */
    static List<Path> files(Path folder, String pattern) {
        return everythingIn(folder).stream()
                .filter(path -> path.getFileName().toString().matches(pattern))
                .filter(path -> !path.getParent().endsWith("damaged"))
                .toList();
    }

    static void flipMiddleByte(Path path) throws IOException {
        flipByte(path, Files.size(path) / 2);
    }

    static void flipByte(Path path, long offset) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(~value);
        }
    }

    /** As a crash leaves it: the start of an entry of 100 bytes, and then the zeros that it was to replace. */
    static void addTornEntry(Path segment) throws IOException {
        Files.write(segment, Arrays.copyOf(new byte[] {100, 8, 1, 16}, 4096), StandardOpenOption.APPEND);
    }

    private static List<Path> everythingIn(Path folder) {
        if (!Files.exists(folder)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
