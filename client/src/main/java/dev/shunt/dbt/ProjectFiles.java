package dev.shunt.dbt;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.client.GraphFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells whether a manifest still says what its project's own files do. */
record ProjectFiles(Path folder, Path manifestFile, JsonNode manifest) {
    /** Those in which dbt looks by default. Others are known by what the manifest has from them. */
    private static final List<String> USUAL_FOLDERS = List.of("models", "macros", "tests", "seeds");

    /** The manifest has the text of each model, singular test and macro. */
    void requireAsCompiled() throws IOException {
        for (ManifestNode node : own("nodes", "macros").toList()) {
            Path file = folder.resolve(node.path());
            boolean isWholeFile = node.type().equals("model")
                    || (node.type().equals("test") && GraphFolder.hasSqlExtension(node.path()));
            boolean isSame = isWholeFile
                    ? textOf(file).equals(plain(node.text("raw_code")))
                    : !node.type().equals("macro") || textOf(file).contains(plain(node.text("macro_sql")));
            if (!isSame) {
                throw changed(file);
            }
        }
    }

    /** Of settings and of new files, only their times tell. Those say nothing of a manifest that no run of dbt has dated. */
    void requireNoneNewer() throws IOException {
        if (!manifest.path("metadata").hasNonNull("generated_at")) {
            return;
        }
        var folders = new TreeSet<>(USUAL_FOLDERS);
        own("nodes", "sources", "macros")
                .forEach(node -> folders.add(Path.of(node.path()).getName(0).toString()));
        var files = new ArrayList<>(List.of(folder.resolve(DbtProject.PROJECT_FILE)));
        for (String name : folders) {
            if (!name.equals("target") && !name.startsWith(".") && Files.isDirectory(folder.resolve(name))) {
                files.addAll(GraphFolder.filesBelow(folder.resolve(name), _ -> true));
            }
        }
        FileTime compiled = Files.getLastModifiedTime(manifestFile);
        for (Path file : files) {
            if (file.toString().matches(".*\\.(sql|py|ya?ml)")
                    && Files.getLastModifiedTime(file).compareTo(compiled) > 0) {
                throw changed(file);
            }
        }
    }

    private Stream<ManifestNode> own(String... sections) {
        String project = manifest.path("metadata").path("project_name").asText();
        return Stream.of(sections)
                .flatMap(section -> manifest.path(section).propertyStream())
                .map(entry -> new ManifestNode(entry.getKey(), entry.getValue(), false))
                .filter(node -> node.isEnabled() && node.text("package_name").equals(project));
    }

    private static String textOf(Path file) throws IOException {
        if (!Files.exists(file)) {
            throw changed(file);
        }
        return plain(GraphFolder.textOf(file));
    }

    private static String plain(String text) {
        return text.strip().lines().collect(Collectors.joining("\n"));
    }

    private static IOException changed(Path file) {
        return new IOException(file + " has changed since the manifest was made. Run dbt compile first.");
    }
}
