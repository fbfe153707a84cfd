package dev.shunt.planner;

import dev.shunt.algebra.SourceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One case from a file in {@code engine/src/test/resources/planner}, over the tables in {@code tables.sql} there:
 *
 * <pre>
 * == title
 * name AS query;     the live views
 * -- edit
 * name AS query;     replaces or adds a view
 * DROP name;
 * -- plan
 * the reviewed plan
 * </pre>
 *
 * An edit and its plan may be followed by more, each planned from the one before.
 */
record Scenario(Path file, String title, List<SourceFile> live, List<Edit> edits) {
    static final Path FOLDER = Path.of("engine/src/test/resources/planner");

    static final Path TABLES = FOLDER.resolve("tables.sql");

    record Edit(List<SourceFile> graph, String plan) {}

    private static final Pattern NAME = Pattern.compile("(CREATE TABLE |CREATE INDEX |DROP )?(\\w+)");

    static List<Scenario> all() throws IOException {
        var scenarios = new ArrayList<Scenario>();
        try (var files = Files.list(FOLDER)) {
            for (Path file : files.filter(path -> path.toString().endsWith(".txt"))
                    .sorted()
                    .toList()) {
                List<String> cases = List.of(Files.readString(file).split("(?m)^== "));
                for (String text : cases.subList(1, cases.size())) {
                    scenarios.add(parse(file, text));
                }
            }
        }
        return scenarios;
    }

    /** The usual tables, and these statements, which may replace them. */
    static List<SourceFile> graph(String statements) throws IOException {
        var files = new LinkedHashMap<String, SourceFile>();
        overlay(files, Files.readString(TABLES));
        return overlay(files, statements);
    }

    private static Scenario parse(Path file, String text) throws IOException {
        List<String> sections = List.of(text.split("(?m)^-- (edit|plan)\n", -1));
        int endOfTitle = text.indexOf('\n');
        String statements = sections.getFirst().substring(endOfTitle);
        List<SourceFile> live = graph(statements);
        var edits = new ArrayList<Edit>();
        for (int i = 1; i < sections.size(); i += 2) {
            statements += sections.get(i);
            edits.add(new Edit(graph(statements), sections.get(i + 1).strip()));
        }
        return new Scenario(file, text.substring(0, endOfTitle), live, edits);
    }

    private static List<SourceFile> overlay(Map<String, SourceFile> files, String statements) {
        for (String statement : statements.split(";", -1)) {
            Matcher start = NAME.matcher(statement.strip());
            if (!start.lookingAt()) {
                continue;
            }
            String name = start.group(2);
            if ("DROP ".equals(start.group(1))) {
                files.remove(name);
            } else {
                String verb = start.group(1) == null ? "CREATE MATERIALIZED VIEW " : "";
                files.put(name, new SourceFile(name + ".sql", verb + statement.strip() + ";"));
            }
        }
        return List.copyOf(files.values());
    }

    Planner planner() {
        return plannerFor(title);
    }

    /** Most joins by a key are lookups, so it takes this to reach the rules for binary joins with plain SQL. */
    static Planner plannerFor(String title) {
        return new Planner().taking(title.endsWith(", on indexes") ? Precautions.ONLY_INDEXES : Precautions.NONE);
    }

    @Override
    public String toString() {
        return file.getFileName() + ": " + title;
    }
}
