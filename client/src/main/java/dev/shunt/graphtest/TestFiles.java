package dev.shunt.graphtest;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.RuntimeJsonMappingException;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import dev.shunt.client.GraphFolder;
import dev.shunt.graphtest.UnitTest.Given;
import dev.shunt.graphtest.UnitTest.Reference;
import dev.shunt.graphtest.UnitTest.Rows;
import dev.shunt.graphtest.UnitTest.Versions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the {@code unit_tests} and {@code data_tests} of the YAML files below a folder. */
public final class TestFiles {
    /** Other YAML files may be templates, which cannot be parsed. */
    private static final Pattern HAS_TESTS = Pattern.compile("(?m)^[^#\\r\\n]*\\b(unit|data)_tests[\"']?\\s*:");

    /** dbt's older word, which counts only in a file of dbt's shape: a compose file may have it too. */
    private static final Pattern HAS_OLDER_TESTS = Pattern.compile(
            "(?m)^\\uFEFF?tests\\s*:\\s*+[-\\[]|^\\uFEFF?(models|sources|seeds)\\s*:(?s:.*)^[^#\\r\\n]*\\btests\\s*:");

    private static final Pattern CALL = Pattern.compile(
            ("(?:ref\\(\\s*(?:%1$s\\s*,\\s*)?|source\\(\\s*['\"](?<source>[^'\"]+)['\"]\\s*,\\s*)['\"](?<name>[^'\"]+)['\"]\\s*"
                            + "(?:,\\s*v(?:ersion)?\\s*=\\s*['\"]?(?<version>[\\w.-]+)['\"]?\\s*)?\\)")
                    .formatted("['\"][^'\"]+['\"]"));

    /** What is below these is the user's own, and may have any keys. */
    private static final Set<String> OPAQUE = Set.of("unit_tests", "data_tests", "tests", "meta");

    /** As dbt reads YAML. */
    private static final Set<String> FALSE = Set.of("false", "no", "off");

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
                if (HAS_TESTS.matcher(text).find()
                        || (!isDbtProject && HAS_OLDER_TESTS.matcher(text).find())) {
                    Yaml.parse(file.normalize(), text).ifPresent(documents::add);
                }
            }
        }
    }

    public List<UnitTest> unitTests() throws IOException {
        refuseBelow(1, "unit_tests", "unit_tests are read only at the top level of a file.");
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
                    versionsIn(test),
                    !isDisabled(test),
                    needsCompiling(test)));
        }
        return tests;
    }

    /** In a dbt project, an entry without {@code sql} only describes a test of the manifest. */
    public List<DataTest> dataTests() {
        if (!isDbtProject) {
            String remedy =
                    "Outside a dbt project, list each test with its name and sql, under data_tests at the top level of a file.";
            refuseBelow(1, "data_tests", "these data_tests would not be run. " + remedy);
            refuseBelow(0, "tests", "these tests would not be run. " + remedy);
        }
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
                setting(test, "warn_if", DataTest.ANY),
                List.of());
    }

    private List<Yaml> listed(String section) {
        return documents.stream()
                .filter(Yaml::isMapping)
                .flatMap(document -> document.find(section).stream())
                .flatMap(tests -> tests.items().stream())
                .toList();
    }

    /** Refuses a key that stands at least so deep in a file, where its tests would be passed over. */
    private void refuseBelow(int depth, String key, String why) {
        documents.forEach(document -> refuseBelow(depth, key, why, document, new HashSet<>()));
    }

    private static void refuseBelow(int depth, String key, String why, Yaml part, Set<Yaml> seen) {
        if (!seen.add(part)) {
            return;
        }
        if (part.isList()) {
            part.items().forEach(item -> refuseBelow(depth - 1, key, why, item, seen));
        } else if (part.isMapping()) {
            part.entries().forEach((name, value) -> {
                if (depth <= 0
                        && name.equals(key)
                        && value.isList()
                        && !value.items().isEmpty()) {
                    throw value.mistake(why);
                } else if (!OPAQUE.contains(name)) {
                    refuseBelow(depth - 1, key, why, value, seen);
                }
            });
        }
    }

    private static Versions versionsIn(Yaml test) {
        Optional<Yaml> versions = test.find("versions").map(chosen -> chosen.allowing("include", "exclude"));
        Function<String, List<String>> listed = key -> versions.flatMap(chosen -> chosen.find(key)).stream()
                .flatMap(list -> list.items().stream())
                .map(Yaml::text)
                .toList();
        return new Versions(listed.apply("include"), listed.apply("exclude"));
    }

    private static Optional<Yaml> config(Yaml test, String key) {
        return test.find("config").flatMap(config -> config.find(key));
    }

    private static String setting(Yaml test, String key, String otherwise) {
        return config(test, key).map(Yaml::text).orElse(otherwise);
    }

    private static boolean isDisabled(Yaml test) {
        return FALSE.contains(setting(test, "enabled", "true").toLowerCase(Locale.ROOT));
    }

    /** Models come compiled, as for a full refresh. */
    private static boolean needsCompiling(Yaml test) {
        return test.find("overrides").stream()
                .flatMap(overrides -> overrides.entries().values().stream())
                .filter(kind -> !kind.isNull())
                .flatMap(kind -> kind.entries().entrySet().stream())
                .anyMatch(override -> !override.getKey().equals("is_incremental")
                        || !override.getValue().text().equalsIgnoreCase("false"));
    }

    private static Reference referenceIn(Yaml name) {
        Matcher call = CALL.matcher(name.text().strip());
        return call.matches()
                ? new Reference(
                        Optional.ofNullable(call.group("source")),
                        call.group("name"),
                        Optional.ofNullable(call.group("version")))
                : new Reference(Optional.empty(), name.text(), Optional.empty());
    }

    private Rows rowsIn(Yaml part) throws IOException {
        String format = part.find("format").map(Yaml::text).orElse("dict");
        if (part.find("fixture").isPresent()) {
            if (part.find("rows").isPresent()) {
                throw part.mistake("it has both rows and a fixture. Keep one.");
            } else if (format.equals("dict")) {
                throw part.mistake("a fixture needs format: csv or format: sql.");
            }
        } else if (part.find("rows").isEmpty() && part.find("input").isPresent()) {
            return new Rows.Own(part.place());
        }
        return switch (format) {
            case "dict" ->
                new Rows.Written(
                        part.place(),
                        List.of(),
                        part.get("rows").items().stream().map(TestFiles::rowIn).toList());
            case "csv" -> csvRows(part, textIn(part, "csv"));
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
    private static Rows csvRows(Yaml part, String text) {
        List<List<String>> lines;
        try (MappingIterator<List<String>> reader = new CsvMapper()
                .readerForListOf(String.class)
                .with(CsvParser.Feature.WRAP_AS_ARRAY)
                .readValues(text.replaceAll("\\A[\\r\\n]++|[\\r\\n]++\\z", ""))) {
            lines = reader.readAll();
        } catch (IOException | RuntimeJsonMappingException failure) {
            throw part.mistake("its rows are not CSV: " + failure.getMessage());
        }
        List<String> header =
                lines.stream().limit(1).flatMap(List::stream).map(String::strip).toList();
        for (String column : header) {
            if (header.indexOf(column) != header.lastIndexOf(column)) {
                throw part.mistake("its header has %s twice.".formatted(column));
            }
        }
        var rows = new ArrayList<Map<String, Optional<String>>>();
        for (int line = 1; line < lines.size(); line++) {
            List<String> fields = lines.get(line);
            if (header.size() > 1 && fields.size() == 1 && fields.getFirst().isBlank()) {
                continue;
            } else if (fields.size() != header.size()) {
                throw part.mistake(
                        "row %d has %d fields, and the header %d.".formatted(line, fields.size(), header.size()));
            }
            var row = new LinkedHashMap<String, Optional<String>>();
            for (int column = 0; column < header.size(); column++) {
                row.put(header.get(column), Optional.of(fields.get(column)).filter(field -> !field.isEmpty()));
            }
            rows.add(row);
        }
        return new Rows.Written(part.place(), header, rows);
    }
}
