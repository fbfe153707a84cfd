package dev.shunt.client;

import dev.shunt.algebra.SourceFile;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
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
        for (Path file : sqlFilesBelow(folder)) {
            sources.add(new SourceFile(folder.relativize(file).toString(), textOf(file)));
        }
        return sources;
    }

    /** Editors, git and macOS keep their own copies under names that begin with a dot, such as {@code .history/} and {@code ._t.sql}. */
    public static boolean isHidden(Path path) {
        return path.getFileName().toString().startsWith(".");
    }

    private static SortedSet<Path> sqlFilesBelow(Path folder) throws IOException {
        return filesBelow(folder, _ -> true).stream()
                .filter(file -> hasSqlExtension(file.toString()))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** All but the hidden ones, and those in folders that are not to be entered. */
    public static SortedSet<Path> filesBelow(Path folder, Predicate<Path> isEntered) throws IOException {
        var found = new TreeSet<Path>();
        Files.walkFileTree(folder, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path below, BasicFileAttributes attributes) {
                return !below.equals(folder) && (isHidden(below) || !isEntered.test(below))
                        ? FileVisitResult.SKIP_SUBTREE
                        : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (isHidden(file)) {
                    return FileVisitResult.CONTINUE;
                }
                if (attributes.isSymbolicLink()) {
                    // Passing over it would drop whatever it defines.
                    throw brokenLink(file);
                }
                if (attributes.isRegularFile()) {
                    found.add(file);
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (file.equals(folder) || !isHidden(file)) {
                    throw failure;
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return found;
    }

    public static IOException brokenLink(Path link) throws IOException {
        return new IOException("%s is a link to %s, which does not exist. Mend the link, or delete it."
                .formatted(link, Files.readSymbolicLink(link)));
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
        if (!sqlFilesBelow(root).isEmpty()) {
            throw new IOException(folder + " has .sql files already. Nothing was written.");
        }
        for (SourceFile source : sources) {
            // The paths are whatever some client once sent.
            Path file = root.resolve(hasSqlExtension(source.path()) ? source.path() : source.path() + ".sql")
                    .normalize();
            if (!file.startsWith(root)) {
                throw new IOException("The path " + source.path() + " leads out of " + folder + ".");
            }
            // Under a hidden name it would not be read again, and the next apply would drop its definitions.
            Path visible = root.resolve(root.relativize(file).toString().replaceAll("(^|/)\\.", "$1_."));
            Files.createDirectories(visible.getParent());
            Files.writeString(visible, source.text(), StandardOpenOption.CREATE_NEW);
        }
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
