package dev.shunt.client;

import dev.shunt.algebra.SourceFile;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads a graph's definitions from disk. */
public final class GraphFolder {
    private GraphFolder() {}

    public static List<SourceFile> read(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new IOException(folder + " is not a folder");
        }
        var sources = new ArrayList<SourceFile>();
        try (var files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
            for (Path file : files.filter(path -> path.toString().endsWith(".sql") && Files.isRegularFile(path))
                    .sorted()
                    .toList()) {
                try {
                    sources.add(new SourceFile(folder.relativize(file).toString(), Files.readString(file)));
                } catch (CharacterCodingException e) {
                    throw new IOException(file + " is not UTF-8", e);
                }
            }
        }
        if (sources.isEmpty()) {
            throw new IOException("there is no .sql file below " + folder);
        }
        return sources;
    }
}
