package dev.shunt.dbt;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.shunt.algebra.SourceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns a seed into a view of constants, so that its rows are planned, swapped in and reverted with the models. */
final class Seeds {
    private record Guess(String type, Pattern form) {
        Guess(String type, String form) {
            this(type, Pattern.compile(form));
        }
    }

    /** A column has the first type that all its values fit. */
    private static final List<Guess> GUESSES = List.of(
            new Guess("integer", "-?\\d{1,9}"),
            new Guess("bigint", "-?\\d{1,18}"),
            new Guess("numeric", "-?(\\d+\\.?\\d*|\\.\\d+)"),
            new Guess("boolean", "(?i)true|false"),
            new Guess("date", "\\d{4}-\\d\\d-\\d\\d"),
            new Guess("timestamp", "\\d{4}-\\d\\d-\\d\\d([ T]\\d\\d:\\d\\d(:\\d\\d(\\.\\d+)?)?)?"));

    private Seeds() {}

    static SourceFile view(ManifestNode seed, Path file) throws IOException {
        List<List<String>> lines = read(seed, file);
        List<String> header = lines.getFirst();
        List<List<String>> rows = lines.subList(1, lines.size());

        String columns = IntStream.range(0, header.size())
                .mapToObj(column -> "  CAST(column%d AS %s) AS %s"
                        .formatted(column + 1, typeOf(seed, header, rows, column), nameOf(seed, header.get(column))))
                .collect(Collectors.joining(",\n"));
        // VALUES cannot be empty.
        List<List<String>> written =
                rows.isEmpty() ? List.of(header.stream().map(_ -> "").toList()) : rows;
        String values = written.stream()
                .map(row -> row.stream().map(Seeds::literal).collect(Collectors.joining(", ", "  (", ")")))
                .collect(Collectors.joining(",\n"));
        return new SourceFile(
                seed.path() + ".sql",
                "CREATE MATERIALIZED VIEW %s AS SELECT\n%s\nFROM (VALUES\n%s\n) AS seed%s;\n"
                        .formatted(seed.sqlName(), columns, values, rows.isEmpty() ? " WHERE FALSE" : ""));
    }

    private static List<List<String>> read(ManifestNode seed, Path file) throws IOException {
        CsvSchema schema = CsvSchema.emptySchema()
                .withColumnSeparator(seed.config("delimiter").asText(",").charAt(0));
        try (MappingIterator<List<String>> reader = new CsvMapper()
                .readerForListOf(String.class)
                .with(schema)
                .withFeatures(CsvParser.Feature.WRAP_AS_ARRAY, CsvParser.Feature.SKIP_EMPTY_LINES)
                .readValues(Files.readString(file).replaceFirst("^\uFEFF", ""))) {
            List<List<String>> lines = reader.readAll();
            if (lines.stream().map(List::size).distinct().count() != 1) {
                throw new IOException(file + " needs a header, and as many fields on every line.");
            }
            return lines;
        }
    }

    private static String typeOf(ManifestNode seed, List<String> header, List<List<String>> rows, int column) {
        String guessed = GUESSES.stream()
                .filter(guess -> rows.stream()
                        .map(row -> row.get(column))
                        .allMatch(value -> isNull(value)
                                || guess.form.matcher(value.strip()).matches()))
                .map(Guess::type)
                .findFirst()
                .orElse("text");
        return seed.config("column_types").path(header.get(column)).asText(guessed);
    }

    private static String nameOf(ManifestNode seed, String heading) {
        return ManifestNode.quoted(
                seed.config("quote_columns").asBoolean(true) ? heading : heading.toLowerCase(Locale.ROOT));
    }

    private static String literal(String value) {
        return isNull(value) ? "NULL" : "'" + value.replace("'", "''") + "'";
    }

    private static boolean isNull(String value) {
        return value.isBlank() || value.equalsIgnoreCase("null");
    }
}
