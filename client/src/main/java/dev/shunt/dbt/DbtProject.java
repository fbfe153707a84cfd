package dev.shunt.dbt;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.algebra.SourceFile;
import dev.shunt.graphtest.DataTest;
import dev.shunt.graphtest.UnitTest.Reference;
import dev.shunt.sql.WrittenDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A compiled dbt project. Models and seeds become views, and sources name base tables. */
public final class DbtProject {
    public static final String PROJECT_FILE = "dbt_project.yml";

    private final Path folder;
    private final String name;
    /** Whether the manifest is not where dbt wrote it, so that the project may be of another commit. */
    private final boolean isDetached;

    private final Map<String, ManifestNode> nodes = new TreeMap<>();

    private final FullRefresh fullRefresh;

    /** Empty if only a manifest was named, which is taken as it is. */
    private final Optional<ProjectFiles> sources;

    private DbtProject(
            Path folder, Path manifestFile, JsonNode manifest, boolean isDetached, Optional<ProjectFiles> sources) {
        this.sources = sources;
        this.fullRefresh = FullRefresh.of(manifest, manifestFile);
        this.isDetached = isDetached;
        this.folder = folder;
        this.name = manifest.path("metadata").path("project_name").asText();
        Stream.of("nodes", "sources")
                .flatMap(section -> manifest.path(section).propertyStream())
                .map(entry -> new ManifestNode(entry.getKey(), entry.getValue(), false))
                .filter(ManifestNode::isEnabled)
                .forEach(node -> nodes.put(node.id(), node));
    }

    /** Refuses a manifest that no longer says what the models' files do. */
    public static DbtProject inFolder(Path folder) throws IOException {
        Path manifest = folder.resolve("target").resolve("manifest.json");
        if (!Files.exists(manifest)) {
            throw new IOException(folder + " is a dbt project without target/manifest.json. Run dbt compile first.");
        }
        JsonNode json = read(manifest);
        var sources = new ProjectFiles(folder, manifest, json);
        sources.requireAsCompiled();
        return new DbtProject(folder, manifest, json, false, Optional.of(sources));
    }

    public static DbtProject ofManifest(Path manifest) throws IOException {
        Path beside = manifest.resolveSibling("");
        Path above = beside.resolve("..").normalize();
        boolean inProject = Files.exists(above.resolve(PROJECT_FILE));
        return new DbtProject(
                inProject ? above : beside,
                manifest,
                read(manifest),
                !(inProject && manifest.toAbsolutePath().endsWith("target/manifest.json")),
                Optional.empty());
    }

    /** Where the paths of {@link #graph} start from. */
    public Path folder() {
        return folder;
    }

    /** The graph as the project last applied it. It is read only if a new source shares its bare name with a live table. */
    @FunctionalInterface
    public interface Base {
        List<SourceFile> files() throws IOException;

        /** The tables that the project's sources have named, if that is known. */
        default Optional<Set<String>> sourceTables() throws IOException {
            return Optional.empty();
        }
    }

    /** The whole desired graph, given the live one, all of which counts as the project's. */
    public List<SourceFile> graph(List<SourceFile> live, Consumer<String> warnings) throws IOException {
        return graph(live, () -> live, warnings);
    }

    /** The same for a project that shares the cluster with others. */
    public List<SourceFile> graph(List<SourceFile> live, Base base, Consumer<String> warnings) throws IOException {
        return graph(live, base, warnings, false);
    }

    /** The same for a project that stands for an earlier commit, whose seeds may have been edited since. */
    public List<SourceFile> earlierGraph(List<SourceFile> live, Consumer<String> warnings) throws IOException {
        return graph(live, List::of, warnings, true);
    }

    private List<SourceFile> graph(List<SourceFile> live, Base base, Consumer<String> warnings, boolean earlier)
            throws IOException {
        var names = new RelationNames(nodes.values(), WrittenDefinition.allIn(live));
        nodes.replaceAll((_, node) -> names.named(node));
        var tables = new SourceTables(live, ofType("source"));
        names.requireNoneLeavesItsTable(
                ofType("source").stream()
                        .filter(source -> tables.has(source.name()))
                        .toList(),
                ofType("model"),
                base);
        requireInputs(tables);
        requireDistinctNames(tables);
        var files = new ArrayList<>(tables.files());
        var indexes = new ModelIndexes(warnings);
        for (ManifestNode seed : ofType("seed")) {
            SourceFile view = earlier && mayHaveBeenEditedSince(seed, live)
                    ? Seeds.asCompiled(seed, fileOf(seed), live)
                    : Seeds.view(
                            seed,
                            fileOf(seed)
                                    .orElseThrow(() -> new IOException("The rows of " + seed.label()
                                            + " are not in the manifest, and there is no "
                                            + rootOf(seed).resolve(seed.path()) + ".")));
            files.add(ModelGrants.addTo(view, seed, warnings));
            indexes.collect(seed, files.getLast());
        }
        var models = new Models(
                nodes.values().stream().filter(ManifestNode::isRelation).toList(),
                earlier ? fullRefresh.assumed() : fullRefresh);
        ofType("model").stream().filter(ManifestNode::isRelation).forEach(model -> {
            files.add(ModelGrants.addTo(models.view(model), model, warnings));
            indexes.collect(model, files.getLast());
        });
        tables.comments(nodes.values().stream()
                        .filter(ManifestNode::isRelation)
                        .map(ManifestNode::name)
                        .collect(Collectors.toSet()))
                .ifPresent(files::add);
        return indexes.addedTo(files);
    }

    /** The tables that its sources name, once {@link #graph} has chosen their names. */
    public Set<String> sourceTables() {
        return ofType("source").stream().map(ManifestNode::name).collect(Collectors.toSet());
    }

    /** Its singular and generic tests, once {@link #graph} has chosen the names. */
    public List<DataTest> dataTests() {
        var models = new Models(
                nodes.values().stream().filter(ManifestNode::isRelation).toList(), fullRefresh);
        return ofType("test").stream()
                .map(test -> models.dataTest(test, holdersOfEphemeralInputs(test)))
                .toList();
    }

    /** dbt has put such a model into the test too, so the test's SQL names nothing that an edit of the model changes. */
    private List<String> holdersOfEphemeralInputs(ManifestNode test) {
        var open = new ArrayDeque<>(test.inputs().stream()
                .filter(id -> nodes.containsKey(id) && nodes.get(id).isEphemeral())
                .toList());
        var seen = new HashSet<>(open);
        var holders = new ArrayList<String>();
        while (!open.isEmpty()) {
            String ephemeral = open.remove();
            for (ManifestNode reader : ofType("model")) {
                if (reader.inputs().contains(ephemeral) && seen.add(reader.id())) {
                    if (reader.isEphemeral()) {
                        open.add(reader.id());
                    } else {
                        holders.add(reader.name());
                    }
                }
            }
        }
        return holders;
    }

    /** Empty unless it is a model with versions. */
    public List<String> versionsOf(Reference model) {
        return named(model)
                .map(node -> node.text("version"))
                .filter(version -> !version.isEmpty())
                .toList();
    }

    private Stream<ManifestNode> named(Reference reference) {
        return nodes.values().stream()
                .filter(node -> node.isRelation() || node.isEphemeral())
                .filter(node -> node.text("name").equals(reference.name())
                        && node.text("source_name").equals(reference.source().orElse("")));
    }

    /** The table or view that a unit test means, once {@link #graph} has chosen the names. Without a version, a model is its latest. */
    public String nameOf(Reference reference) {
        List<ManifestNode> found = named(reference)
                .filter(node -> node.text("version").equals(reference.version().orElse(node.text("latest_version"))))
                .toList();
        if (found.isEmpty() && reference.version().isPresent()) {
            throw new IllegalArgumentException(
                    reference.name() + " has no version " + reference.version().get());
        } else if (found.size() > 1) {
            throw new IllegalArgumentException("%s may be %s or %s"
                    .formatted(
                            reference.name(), found.get(0).label(), found.get(1).label()));
        } else if (!found.stream().allMatch(ManifestNode::isRelation)) {
            throw new IllegalArgumentException(
                    reference.name() + " is ephemeral, so dbt has put it into its readers. Name what it reads instead");
        }
        return found.isEmpty() ? reference.name() : found.getFirst().name();
    }

    /** Of each table and view, by its name in Shunt. */
    public Map<String, List<String>> tags() {
        var tags = new HashMap<String, List<String>>();
        nodes.values().stream()
                .filter(ManifestNode::isRelation)
                .forEach(node -> tags.put(
                        node.name(),
                        node.json()
                                .path("tags")
                                .valueStream()
                                .map(JsonNode::asText)
                                .toList()));
        return tags;
    }

    private static JsonNode read(Path file) throws IOException {
        try {
            JsonNode manifest = new ObjectMapper().readTree(file.toFile());
            // catalog.json has nodes too, and read as a manifest it would drop every view.
            if (manifest.path("nodes").valueStream().noneMatch(node -> node.has("resource_type"))) {
                throw new IOException(file + " is not a dbt manifest, or has no models.");
            }
            return manifest;
        } catch (JsonProcessingException e) {
            throw new IOException(file + " is not JSON: " + e.getOriginalMessage(), e);
        }
    }

    private List<ManifestNode> ofType(String type) {
        return nodes.values().stream().filter(node -> node.type().equals(type)).toList();
    }

    /**
     * Refuses a project's folder in which a file is newer than the manifest. Unit tests are read from the YAML files themselves, so this
     * is only for what may go live.
     */
    public void requireNoLaterEdit() throws IOException {
        if (sources.isPresent()) {
            sources.get().requireNoneNewer();
        }
    }

    private boolean isOwn(ManifestNode node) {
        return node.text("package_name").equals(name);
    }

    private void requireInputs(SourceTables tables) {
        for (ManifestNode model : ofType("model")) {
            for (ManifestNode input : model.inputs().stream()
                    .filter(nodes::containsKey)
                    .map(nodes::get)
                    .toList()) {
                if (input.type().equals("snapshot")) {
                    throw new IllegalArgumentException(
                            "%s reads %s. Snapshots are not supported: a view has no memory of earlier rows."
                                    .formatted(model.label(), input.label()));
                }
                if (input.type().equals("source") && !tables.has(input.name())) {
                    throw new IllegalArgumentException(
                            "%s names the table %s, which does not exist. Apply its CREATE TABLE first, or give each of the source's columns a data_type."
                                    .formatted(input.label(), input.name()));
                }
            }
        }
    }

    /** Two sources may name one table. Nothing else may share a name, as relations of two databases could. */
    private void requireDistinctNames(SourceTables tables) {
        var byName = new HashMap<String, ManifestNode>();
        Stream.of("source", "seed", "model")
                .flatMap(type -> ofType(type).stream())
                .filter(node -> node.type().equals("source") ? tables.has(node.name()) : node.isRelation())
                .forEach(node -> {
                    ManifestNode other = byName.putIfAbsent(node.name(), node);
                    if (other != null && !other.qualifiedName().equals(node.qualifiedName())) {
                        throw new IllegalArgumentException(
                                "%s and %s would both be called %s. Give one another alias or identifier."
                                        .formatted(other.label(), node.label(), node.name()));
                    }
                });
    }

    /**
     * An earlier checkout's file is its own, unless a link leads out of the checkout, as dbt makes one for a local package. A link
     * that leads into it shows only in that the live view has the manifest's rows.
     */
    private boolean mayHaveBeenEditedSince(ManifestNode seed, List<SourceFile> live) throws IOException {
        Path file = rootOf(seed).resolve(seed.path());
        return isDetached
                || !Files.isRegularFile(file)
                || !file.toRealPath().startsWith(folder.toRealPath())
                || Seeds.isLiveAsCompiled(seed, live);
    }

    /** {@code root_path} is a path on the machine that compiled the project, so it comes last. */
    private Optional<Path> fileOf(ManifestNode seed) {
        return Stream.of(rootOf(seed), Path.of(seed.text("root_path")))
                .map(start -> start.resolve(seed.path()))
                .filter(Files::isRegularFile)
                .findFirst();
    }

    private Path rootOf(ManifestNode seed) {
        return isOwn(seed) || name.isEmpty()
                ? folder
                : folder.resolve("dbt_packages").resolve(seed.text("package_name"));
    }
}
