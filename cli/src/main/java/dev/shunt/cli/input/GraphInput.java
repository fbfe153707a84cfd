package dev.shunt.cli.input;

import dev.shunt.algebra.SourceFile;
import dev.shunt.client.GraphFolder;
import dev.shunt.dbt.DbtProject;
import dev.shunt.graphtest.DataTest;
import dev.shunt.graphtest.TestFiles;
import dev.shunt.graphtest.UnitTest.Reference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Desired definitions, and the folder that their paths start from.
 *
 * @param singleFile its name, if the graph is one file of that folder
 * @param tags dbt's, by table or view
 * @param project present if the graph was read from a dbt project
 * @param sourceTables those that a dbt project's sources name. Empty for any other graph
 */
public record GraphInput(
        Path folder,
        List<SourceFile> sources,
        Optional<String> singleFile,
        Map<String, List<String>> tags,
        Optional<DbtProject> project,
        Optional<Set<String>> sourceTables) {
    public GraphInput(
            Path folder, List<SourceFile> sources, Optional<String> singleFile, Map<String, List<String>> tags) {
        this(folder, sources, singleFile, tags, Optional.empty(), Optional.empty());
    }

    public GraphInput(Path folder, List<SourceFile> sources) {
        this(folder, sources, Optional.empty(), Map.of());
    }

    public TestFiles testFiles() throws IOException {
        return new TestFiles(folder, project.isPresent());
    }

    public List<DataTest> dataTests() throws IOException {
        return Stream.concat(
                        project.stream().flatMap(dbt -> dbt.dataTests().stream()), testFiles().dataTests().stream())
                .toList();
    }

    /** The table or view that a unit test means. */
    public String nameOf(Reference reference) {
        return project.map(dbt -> dbt.nameOf(reference)).orElse(reference.name());
    }

    /** Empty unless it is a dbt model with versions. */
    public List<String> versionsOf(Reference model) {
        return project.map(dbt -> dbt.versionsOf(model)).orElse(List.of());
    }

    /** Finds the definitions that a folder was edited from. */
    @FunctionalInterface
    public interface Bases {
        Bases NONE = _ -> Optional.empty();

        Optional<GraphInput> of(Path folder) throws IOException;
    }

    /** {@code live} and {@code bases} are asked only for a dbt project, whose sources may name tables that it does not define. */
    public static GraphInput read(Path graph, Supplier<List<SourceFile>> live, Bases bases) throws IOException {
        return read(graph, live, bases, false);
    }

    /** The same for the definitions that an edit started from. */
    public static GraphInput readEarlier(Path graph, Supplier<List<SourceFile>> live) throws IOException {
        return read(graph, live, Bases.NONE, true);
    }

    private static GraphInput read(Path graph, Supplier<List<SourceFile>> live, Bases bases, boolean earlier)
            throws IOException {
        if (!Files.exists(graph)) {
            throw new IOException("There is no file or folder " + graph + ".");
        }
        if (Files.isDirectory(graph)) {
            return Files.exists(graph.resolve(DbtProject.PROJECT_FILE))
                    ? of(DbtProject.inFolder(graph), live.get(), bases, earlier)
                    : new GraphInput(graph, GraphFolder.read(graph));
        }
        String name = graph.getFileName().toString();
        if (GraphFolder.hasSqlExtension(name)) {
            return new GraphInput(
                    graph.resolveSibling(""),
                    List.of(new SourceFile(name, GraphFolder.textOf(graph))),
                    Optional.of(name),
                    Map.of());
        }
        if (name.endsWith(".json")) {
            return of(DbtProject.ofManifest(graph), live.get(), bases, earlier);
        }
        throw new IOException(graph + " is not a folder, a .sql file, a dbt manifest or a saved plan.");
    }

    private static GraphInput of(DbtProject project, List<SourceFile> live, Bases bases, boolean earlier)
            throws IOException {
        Consumer<String> warnings = warning -> System.err.println("Warning: " + warning);
        List<SourceFile> sources = earlier
                ? project.earlierGraph(live, warnings)
                : project.graph(live, new ProjectBase(bases, project.folder(), live), warnings);
        return new GraphInput(
                project.folder(),
                sources,
                Optional.empty(),
                project.tags(),
                Optional.of(project),
                Optional.of(project.sourceTables()));
    }

    /** Without a base, all that is live counts as the project's. */
    private record ProjectBase(Bases bases, Path folder, List<SourceFile> live) implements DbtProject.Base {
        @Override
        public List<SourceFile> files() throws IOException {
            return bases.of(folder).map(GraphInput::sources).orElse(live);
        }

        @Override
        public Optional<Set<String>> sourceTables() throws IOException {
            return bases.of(folder).flatMap(GraphInput::sourceTables);
        }
    }
}
