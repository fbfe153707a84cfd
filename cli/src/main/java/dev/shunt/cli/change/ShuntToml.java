package dev.shunt.cli.change;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import dev.shunt.admin.Declarations;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.SinkSpec;
import dev.shunt.admin.SourceApi;
import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Budget;
import dev.shunt.client.AdminClient;
import dev.shunt.client.GraphFolder;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A graph's {@code shunt.toml}.
 *
 * @param declarations absent if there is no such file, which leaves the sources and sinks as they are
 */
record ShuntToml(Budget budget, Optional<Declarations> declarations) {
    static final ShuntToml ABSENT = new ShuntToml(Budget.UNLIMITED, Optional.empty());

    private static final String NAME = "shunt.toml";

    /** From the file in the graph's folder, or else the one next to that folder. */
    static ShuntToml beside(Path graph) throws IOException {
        Optional<Path> file = fileBeside(graph);
        return file.isPresent() ? Reader.read(file.get()) : ABSENT;
    }

    /** Whether two graphs' folders have one file between them, as when an old manifest lies in today's project. */
    static boolean isShared(Path one, Path other) throws IOException {
        Optional<Path> first = fileBeside(one);
        Optional<Path> second = fileBeside(other);
        return first.isPresent() && second.isPresent() && Files.isSameFile(first.get(), second.get());
    }

    private static Optional<Path> fileBeside(Path graph) throws IOException {
        Optional<Path> file = Stream.of(graph.resolve(NAME), graph.resolve("..").resolve(NAME))
                .filter(path -> Files.isRegularFile(path) || Files.isSymbolicLink(path))
                .findFirst();
        if (file.isPresent() && !Files.exists(file.get())) {
            throw GraphFolder.brokenLink(file.get());
        }
        return file;
    }

    Optional<Map<String, SourceSpec>> sources() {
        return declarations.map(Declarations::sources);
    }

    /** Fails if the request may not change sources, or an origin says that its source would stop. */
    void checkSources(PlanRequest request, AdminClient client) {
        if (!request.declarationEdits().isEmpty()) {
            client.checkDeclarations(
                    new SourceApi.CheckDeclarations(request.declarationEdits(), definitionsIn(request)));
        } else if (sources().orElse(Map.of()).values().stream()
                .anyMatch(source -> source.postgres().isPresent()
                        || source.kafka().flatMap(SourceSpec.Kafka::connector).isPresent())) {
            client.checkFollowedTables(definitionsIn(request));
        }
    }

    /** One who may not declare sources may still see a plan that does. */
    void checkSourcesIfAllowed(PlanRequest request, AdminClient client) {
        try {
            checkSources(request, client);
        } catch (IllegalStateException failure) {
            if (!FolderDeclarations.hasState(failure, SqlState.INSUFFICIENT_PRIVILEGE)) {
                throw failure;
            }
        }
    }

    /** With edits, the rest of the folder is not applied, and may be out of date. */
    private static List<SourceFile> definitionsIn(PlanRequest request) {
        return request.edits()
                .map(edits -> edits.definitions().stream()
                        .flatMap(edit -> edit.fileAfter().stream())
                        .toList())
                .orElse(request.sources());
    }

    /** Loaded only if there is a file, as start-up is most of a command's time. */
    private static final class Reader {
        private static final TomlMapper MAPPER = TomlMapper.builder()
                .addModule(new Jdk8Module())
                .propertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
                .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
                .enable(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
                .build();

        static ShuntToml read(Path file) throws IOException {
            try {
                var settings = (ObjectNode) MAPPER.readTree(file.toFile());
                Map<String, SourceSpec> sources = takeAll("source", settings, SourceSpec.class);
                Map<String, SinkSpec> sinks = takeAll("sink", settings, SinkSpec.class);
                return new ShuntToml(
                        MAPPER.treeToValue(settings, BudgetFile.class).budget(),
                        Optional.of(new Declarations(sources, sinks)));
            } catch (JsonProcessingException e) {
                JsonLocation place = e.getLocation();
                throw new IOException(
                        "%s may set window, max-disk, max-memory, cpu-share, may-go-stale, sources and sinks: %s%s"
                                .formatted(
                                        file,
                                        e.getOriginalMessage(),
                                        place != null && place.getLineNr() > 0 ? ", in line " + place.getLineNr() : ""),
                        e);
            } catch (IllegalArgumentException e) {
                throw new IOException(file + ": " + e.getMessage(), e);
            }
        }

        private static <T> Map<String, T> takeAll(String kind, ObjectNode settings, Class<T> type)
                throws JsonProcessingException {
            JsonNode all = settings.path(kind + "s");
            if (!all.isMissingNode() && !all.isObject()) {
                throw new IllegalArgumentException("each %s is a table, [%<ss.NAME]".formatted(kind));
            }
            var specs = new TreeMap<String, T>();
            for (Map.Entry<String, JsonNode> each : all.properties()) {
                specs.put(each.getKey(), spec(kind, each.getKey(), each.getValue(), type));
            }
            settings.remove(kind + "s");
            return specs;
        }

        /** No value is repeated in the message, as it may be a password in the wrong place. */
        private static <T> T spec(String kind, String name, JsonNode settings, Class<T> type)
                throws JsonProcessingException {
            if (type == SourceSpec.class && settings.path("kafka").has("filtered")) {
                throw new IllegalArgumentException(
                        "source %s: filtered is no longer a setting; write follows = \"topic\" in its place"
                                .formatted(name));
            }
            try {
                return MAPPER.treeToValue(settings, type);
            } catch (ValueInstantiationException e) {
                throw new IllegalArgumentException(
                        "%s %s: %s".formatted(kind, name, e.getCause().getMessage()), e);
            } catch (JsonMappingException e) {
                String setting = e.getPath().stream()
                        .map(JsonMappingException.Reference::getFieldName)
                        .collect(Collectors.joining("."));
                throw new IllegalArgumentException(
                        "%s %s: %s is not a setting, or cannot have that value; see docs/%ss.md"
                                .formatted(kind, name, setting, kind),
                        e);
            }
        }
    }
}
