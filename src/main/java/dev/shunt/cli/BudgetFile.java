package dev.shunt.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import dev.shunt.admin.Budget;
import dev.shunt.admin.Units;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A budget as it is written, in a {@code shunt.toml} or in flags of the same names. */
record BudgetFile(
        Optional<String> window,
        Optional<String> maxDisk,
        Optional<String> maxMemory,
        Optional<String> cpuShare,
        Optional<Set<String>> mayGoStale) {
    private static final String NAME = "shunt.toml";

    /** From the file in the graph's folder, or else the one next to that folder. */
    static Budget beside(Path graph) throws IOException {
        Optional<Path> file = Stream.of(graph.resolve(NAME), graph.resolve("..").resolve(NAME))
                .filter(Files::isRegularFile)
                .findFirst();
        return file.isPresent() ? read(file.get()) : Budget.UNLIMITED;
    }

    private static Budget read(Path file) throws IOException {
        try {
            return Toml.MAPPER.readValue(file.toFile(), BudgetFile.class).budget();
        } catch (JsonProcessingException e) {
            throw new IOException(
                    "%s may set window, max-disk, max-memory, cpu-share and may-go-stale: %s"
                            .formatted(file, e.getOriginalMessage()),
                    e);
        } catch (IllegalArgumentException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        }
    }

    Budget budget() {
        return new Budget(
                window.map(Units::millis),
                maxDisk.map(Units::bytes),
                maxMemory.map(Units::bytes),
                cpuShare.map(Units::share),
                mayGoStale);
    }

    /** Loaded only if there is a file, as start-up is most of a command's time. */
    private static final class Toml {
        static final TomlMapper MAPPER = TomlMapper.builder()
                .addModule(new Jdk8Module())
                .propertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
                .build();
    }
}
