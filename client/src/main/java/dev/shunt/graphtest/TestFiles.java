package dev.shunt.graphtest;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.RuntimeJsonMappingException;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import dev.shunt.client.GraphFolder;
import dev.shunt.graphtest.UnitTest.Given;
import dev.shunt.graphtest.UnitTest.Reference;
import dev.shunt.graphtest.UnitTest.Rows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the {@code unit_tests} and {@code data_tests} of the YAML files below a folder. */
public final class TestFiles {
    /** Other YAML files may be templates, which cannot be parsed. */
    private static final Pattern HAS_TESTS = Pattern.compile("(?m)^[^#\\r\\n]*\\b(unit|data)_tests[\"']?\\s*:");

    private static final Pattern CALL = Pattern.compile(
            "(?:ref\\(\\s*(?:%1$s\\s*,\\s*)?|source\\(\\s*['\"](?<source>[^'\"]+)['\"]\\s*,\\s*)['\"](?<name>[^'\"]+)['\"]\\s*\\)"
                    .formatted("['\"][^'\"]+['\"]"));

    /** What dbt writes into a project. */
    private static final Set<String> GENERATED = Set.of("target", "dbt_packages");

    /** It has settings under the same keys, and no tests. */
    private static final String DBT_SETTINGS = "dbt_project.yml";

    private final boolean isDbtProject;
    private final SortedSet<Path> files;
    private final List<Yaml> documents = new ArrayList<>();

    public TestFiles(Path folder, boolean isDbtProject) throws IOException {
        this.isDbtProject = isDbtProject;
        Path root = folder.toString().isEmpty() ? Path.of(".") : folder;
        files = GraphFolder.filesBelow(
                root,
                below -> !(isDbtProject
                        && GENERATED.contains(root.relativize(below).toString())));
        for (Path file : files) {
            if (file.toString().toLowerCase(Locale.ROOT).matches(".*\\.ya?ml") && !file.endsWith(DBT_SETTINGS)) {
                String text = GraphFolder.textOf(file);
                if (HAS_TESTS.matcher(text).find()) {
                    Yaml.parse(file.normalize(), text).ifPresent(documents::add);
                }
            }
        }
    }

    public List<UnitTest> unitTests() throws IOException {
        var tests = new ArrayList<UnitTest>();
        for (Yaml test : listed("unit_tests")) {
            test.allowing("name", "description", "model", "given", "expect", "config", "overrides", "versions");
            test.find("config").ifPresent(config -> config.allowing("enabled", "meta", "tags", "static_analysis"));
            var given = new ArrayList<Given>();
            for (Yaml input : test.find("given").map(Yaml::items).orElse(List.of())) {
                given.add(new Given(
                        referenceIn(input.get("input")), rowsIn(input.allowing("input", "rows", "format", "fixture"))));
            }
            tests.add(new UnitTest(
                    test.get("name").text(),
                    test.place(),
                    referenceIn(test.get("model")),
                    given,
                    rowsIn(test.get("expect").allowing("rows", "format", "fixture")),
                    config(test, "meta").flatMap(meta -> meta.find("now")).map(Yaml::text),
                    whySkipped(test)));
        }
        return tests;
    }

    /** In a dbt project, an entry without {@code sql} only describes a test of the manifest. */
    public List<DataTest> dataTests() {
        return listed("data_tests").stream()
                .filter(test ->
                        !isDisabled(test) && (!isDbtProject || test.find("sql").isPresent()))
                .map(test -> dataTest(test.allowing("name", "description", "sql", "config")))
                .toList();
    }

    private static DataTest dataTest(Yaml test) {
        test.find("config")
                .ifPresent(config ->
                        config.allowing("enabled", "severity", "fail_calc", "error_if", "warn_if", "meta", "tags"));
        String severity = setting(test, "severity", "error").toLowerCase(Locale.ROOT);
        if (!Set.of("error", "warn").contains(severity)) {
            throw test.mistake("severity is error or warn.");
        }
        return new DataTest(
                test.get("name").text(),
                test.place(),
                test.get("sql").text(),
                setting(test, "fail_calc", DataTest.COUNT),
                Optional.of(setting(test, "error_if", DataTest.ANY)).filter(_ -> severity.equals("error")),
                setting(test, "warn_if", DataTest.ANY));
    }

    private List<Yaml> listed(String section) {
        return documents.stream()
                .filter(Yaml::isMapping)
                .flatMap(document -> document.find(section).stream())
                .flatMap(tests -> tests.items().stream())
                .toList();
    }

    private static Optional<Yaml> config(Yaml test, String key) {
        return test.find("config").flatMap(config -> config.find(key));
    }

    private static String setting(Yaml test, String key, String otherwise) {
        return config(test, key).map(Yaml::text).orElse(otherwise);
    }

    private static boolean isDisabled(Yaml test) {
        return setting(test, "enabled", "true").equalsIgnoreCase("false");
    }

    /** Models come compiled, as for a full refresh. */
    private static Optional<String> whySkipped(Yaml test) {
        boolean needsCompiling = test.find("overrides").stream()
                .flatMap(overrides -> overrides.entries().values().stream())
                .filter(kind -> !kind.isNull())
                .flatMap(kind -> kind.entries().entrySet().stream())
                .anyMatch(override -> !override.getKey().equals("is_incremental")
                        || !override.getValue().text().equalsIgnoreCase("false"));
        if (isDisabled(test)) {
            return Optional.of("it is not enabled");
        }
        return needsCompiling ? Optional.of("only dbt can compile its overrides") : Optional.empty();
    }

    private static Reference referenceIn(Yaml name) {
        Matcher call = CALL.matcher(name.text().strip());
        return call.matches()
                ? new Reference(Optional.ofNullable(call.group("source")), call.group("name"))
                : new Reference(Optional.empty(), name.text());
    }

    private Rows rowsIn(Yaml part) throws IOException {
        return switch (part.find("format").map(Yaml::text).orElse("dict")) {
            case "dict" ->
                new Rows.Written(
                        part.place(),
                        part.get("rows").items().stream().map(TestFiles::rowIn).toList());
            case "csv" -> new Rows.Written(part.place(), csvRows(part, textIn(part, "csv")));
            case "sql" -> new Rows.Selected(part.place(), textIn(part, "sql"));
            default -> throw part.mistake("format is dict, csv or sql.");
        };
    }

    private static Map<String, Optional<String>> rowIn(Yaml row) {
        var values = new LinkedHashMap<String, Optional<String>>();
        row.entries()
                .forEach((column, value) ->
                        values.put(column, value.isNull() ? Optional.empty() : Optional.of(value.text())));
        return values;
    }

    private String textIn(Yaml part, String extension) throws IOException {
        Optional<Yaml> fixture = part.find("fixture");
        if (fixture.isEmpty()) {
            return part.get("rows").text();
        }
        String name = fixture.get().text() + "." + extension;
        List<Path> found = files.stream()
                .filter(file -> file.getFileName().toString().equals(name))
                .filter(file -> file.toString().contains("fixtures/"))
                .toList();
        if (found.size() != 1) {
            throw fixture.get()
                    .mistake("%d files below a folder named fixtures are called %s.".formatted(found.size(), name));
        }
        return GraphFolder.textOf(found.getFirst()).replaceFirst("^\uFEFF", "");
    }

    /** As in dbt, an empty field is NULL. */
    private static List<Map<String, Optional<String>>> csvRows(Yaml part, String text) {
        List<List<String>> lines;
        try (MappingIterator<List<String>> reader = new CsvMapper()
                .readerForListOf(String.class)
                .with(CsvParser.Feature.WRAP_AS_ARRAY)
                .readValues(text.stripTrailing())) {
            lines = reader.readAll();
        } catch (IOException | RuntimeJsonMappingException failure) {
            throw part.mistake("its rows are not CSV: " + failure.getMessage());
        }
        var rows = new ArrayList<Map<String, Optional<String>>>();
        for (int line = 1; line < lines.size(); line++) {
            List<String> header = lines.getFirst();
            List<String> fields = lines.get(line);
            if (fields.size() != header.size()) {
                throw part.mistake(
                        "row %d has %d fields, and the header %d.".formatted(line, fields.size(), header.size()));
            }
            var row = new LinkedHashMap<String, Optional<String>>();
            for (int column = 0; column < header.size(); column++) {
                Optional<String> value = Optional.of(fields.get(column)).filter(field -> !field.isEmpty());
                if (row.put(header.get(column).strip(), value) != null) {
                    throw part.mistake("its header has %s twice.".formatted(header.get(column)));
                }
            }
            rows.add(row);
        }
        return rows;
    }
}
