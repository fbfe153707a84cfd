package dev.shunt.planner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A graph, its edits and the writes between them, from a file in {@code resources/edits}. A line {@code --: step flags}
 * begins a step, and the lines below it are its SQL:
 *
 * <ul>
 *   <li>{@code apply}: the whole graph, or only its views if the tables stay. With {@code fails} it must be refused
 *   <li>{@code revert}: back to the version before
 *   <li>{@code write}: statements that change rows
 *   <li>{@code postgres}: alters a table in PostgreSQL, as the next step does in Shunt
 * </ul>
 */
record EditCase(String name, List<Step> steps) {
    private static final Path FOLDER = Path.of("engine/src/test/resources/edits");

    record Step(List<String> words, String sql) {}

    static List<EditCase> all() throws IOException {
        var cases = new ArrayList<EditCase>();
        try (Stream<Path> files = Files.list(FOLDER)) {
            for (Path file : files.sorted().toList()) {
                cases.add(new EditCase(file.getFileName().toString(), stepsOf(Files.readString(file))));
            }
        }
        return cases;
    }

    private static List<Step> stepsOf(String text) {
        return Stream.of(text.split("(?m)^--: "))
                .skip(1)
                .map(step -> step.split("\n", 2))
                .map(lines -> new Step(List.of(lines[0].split(" ")), lines[1]))
                .toList();
    }

    @Override
    public String toString() {
        return name;
    }
}
