package dev.shunt.client;

import dev.shunt.algebra.SourceFile;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** A graph's definitions on disk. */
public final class GraphFolder {
    private GraphFolder() {}

    public static List<SourceFile> read(Path folder) throws IOException {
        List<SourceFile> sources = readAny(folder);
        if (sources.isEmpty()) {
            throw new IOException("there is no .sql file below " + folder);
        }
        return sources;
    }

    /** The same, but there may be none. */
    public static List<SourceFile> readAny(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new IOException(folder + " is not a folder");
        }
        var sources = new ArrayList<SourceFile>();
        try (var files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
            for (Path file : files.filter(path -> isSql(path) && Files.isRegularFile(path))
                    .sorted()
                    .toList()) {
                sources.add(new SourceFile(folder.relativize(file).toString(), textOf(file)));
            }
        }
        return sources;
    }

    public static String textOf(Path file) throws IOException {
        try {
            return Files.readString(file);
        } catch (CharacterCodingException e) {
            throw new IOException(file + " is not UTF-8. Save it in that encoding.", e);
        }
    }

    /** Refuses a folder that has definitions already, as what it then held would be neither graph. */
    public static void write(Path folder, List<SourceFile> sources) throws IOException {
        Path root = Files.createDirectories(folder).toAbsolutePath().normalize();
        try (var files = Files.walk(root)) {
            if (files.anyMatch(GraphFolder::isSql)) {
                throw new IOException(folder + " has .sql files already. Nothing was written.");
            }
        }
        for (SourceFile source : sources) {
            // The paths are whatever some client once sent.
            Path file = root.resolve(hasSqlExtension(source.path()) ? source.path() : source.path() + ".sql")
                    .normalize();
            if (!file.startsWith(root)) {
                throw new IOException("The path " + source.path() + " leads out of " + folder + ".");
            }
            Files.createDirectories(file.getParent());
            Files.writeString(file, source.text(), StandardOpenOption.CREATE_NEW);
        }
    }

    /** On other systems' disks and in archives, macOS keeps the attributes of {@code t.sql} in a file {@code ._t.sql}. */
    private static boolean isSql(Path file) {
        return hasSqlExtension(file.toString())
                && !file.getFileName().toString().startsWith("._");
    }

    public static boolean hasSqlExtension(String path) {
        return path.toLowerCase(Locale.ROOT).endsWith(".sql");
    }

    public static String asOneScript(List<SourceFile> sources) {
        return sources.stream()
                .map(source -> "-- " + source.path().replaceAll("\\R", " ") + "\n" + terminated(source.text()))
                .collect(Collectors.joining("\n\n"));
    }

    /** A file's last statement needs no semicolon, and what looks like one may be in a comment. */
    private static String terminated(String text) {
        String bare = text.replaceFirst("^\\uFEFF", "").strip();
        return bare.endsWith(";") && !bare.substring(bare.lastIndexOf('\n') + 1).contains("--") ? bare : bare + "\n;";
    }
}
