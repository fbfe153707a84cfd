package dev.shunt.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.topology.Format;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Builds a release that follows this one: it has the next feature level, one more component in every log entry, and takes
 * the function {@code sqrt} for new. Only the three classes are compiled again.
 */
final class NextRelease {
    static final int LEVEL = Format.featureLevel() + 1;
    private static final String SINCE = "@dev.shunt.value.Since(" + LEVEL + ") ";

    private NextRelease() {}

    /** Gives its launcher. */
    static Path buildIn(Path folder) throws IOException {
        var sources = new ArrayList<String>();
        sources.add(atLevel(folder, LEVEL));
        sources.add(edit(folder, "sql", "expression/Function", "(?m)^    SQRT\\b", SINCE + "SQRT"));
        sources.add(edit(
                folder,
                "cluster",
                "ledger/Entry",
                "Step step\\) \\{",
                "Step step, " + SINCE + "java.util.Optional<String> note) {"
                        + " public Entry(long term, Step step) { this(term, step, java.util.Optional.empty()); }"));
        return build(folder, sources);
    }

    private static String atLevel(Path folder, int level) throws IOException {
        return edit(
                Files.createDirectories(folder),
                "engine",
                "topology/Format",
                " FEATURE_LEVEL = \\d+",
                " FEATURE_LEVEL = " + level);
    }

    private static Path build(Path folder, List<String> sources) throws IOException {
        Path classes = Files.createDirectories(folder.resolve("classes"));
        var arguments = new ArrayList<>(
                List.of("-proc:none", "-d", classes.toString(), "-cp", System.getProperty("java.class.path")));
        arguments.addAll(sources);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .isZero();

        // The launcher puts this jar first, so its classes hide those in lib.
        Path jar = Files.copy(Path.of("target/shunt.jar"), folder.resolve("shunt.jar"));
        try (FileSystem entries = FileSystems.newFileSystem(jar);
                Stream<Path> files = Files.walk(classes)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path entry = entries.getPath("/" + classes.relativize(file));
                Files.createDirectories(entry.getParent());
                Files.copy(file, entry);
            }
        }
        Files.createSymbolicLink(folder.resolve("lib"), Path.of("target/lib").toAbsolutePath());
        Files.createSymbolicLink(folder.resolve("scripts"), Path.of("scripts").toAbsolutePath());
        return Files.copy(Path.of("shunt"), folder.resolve("shunt"), StandardCopyOption.COPY_ATTRIBUTES);
    }

    private static String edit(Path folder, String module, String type, String pattern, String replacement)
            throws IOException {
        Path original = Path.of(module, "src/main/java/dev/shunt", type + ".java");
        String text = Files.readString(original);
        assertThat(text).containsPattern(pattern);
        return Files.writeString(folder.resolve(original.getFileName()), text.replaceFirst(pattern, replacement))
                .toString();
    }
}
