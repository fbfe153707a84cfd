package dev.shunt.dbt;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.shunt.algebra.SourceFile;
import dev.shunt.client.GraphFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns a seed into a view of constants, so that its rows are planned, swapped in and reverted with the models. */
final class Seeds {
    private Seeds() {}

    static SourceFile view(ManifestNode seed, Path file) throws IOException {
        List<List<String>> lines = read(seed, file);
        List<String> header = lines.getFirst();
        List<List<String>> rows = lines.subList(1, lines.size());

        var columns = new ArrayList<SeedColumn>();
        for (int index = 0; index < header.size(); index++) {
            int column = index;
            // VALUES cannot be empty.
            List<String> fields = rows.isEmpty()
                    ? List.of("")
                    : rows.stream().map(row -> row.get(column)).toList();
            JsonNode declared = seed.config("column_types").path(header.get(column));
            columns.add(
                    declared.isTextual()
                            ? new SeedColumn(declared.asText(), fields)
                            : SeedColumn.inferred(fields, file + ", column " + header.get(column)));
        }
        String casts = IntStream.range(0, header.size())
                .mapToObj(column -> "  CAST(column%d AS %s) AS %s"
                        .formatted(column + 1, columns.get(column).type(), nameOf(seed, header.get(column))))
                .collect(Collectors.joining(",\n"));
        String values = IntStream.range(0, Math.max(rows.size(), 1))
                .mapToObj(row -> columns.stream()
                        .map(column -> column.literal(row))
                        .collect(Collectors.joining(", ", "  (", ")")))
                .collect(Collectors.joining(",\n"));
        return new SourceFile(
                seed.path() + ".sql",
                "CREATE MATERIALIZED VIEW %s AS SELECT\n%s\nFROM (VALUES\n%s\n) AS seed%s;\n"
                        .formatted(seed.sqlName(), casts, values, rows.isEmpty() ? " WHERE FALSE" : ""));
    }

    private static List<List<String>> read(ManifestNode seed, Path file) throws IOException {
        CsvSchema schema = CsvSchema.emptySchema()
                .withColumnSeparator(seed.config("delimiter").asText(",").charAt(0));
        try (MappingIterator<List<String>> reader = new CsvMapper()
                .readerForListOf(String.class)
                .with(schema)
                .withFeatures(CsvParser.Feature.WRAP_AS_ARRAY, CsvParser.Feature.SKIP_EMPTY_LINES)
                .readValues(GraphFolder.textOf(file).replaceFirst("^\uFEFF", ""))) {
            List<List<String>> lines = reader.readAll();
            requireRectangular(lines, file, schema.getColumnSeparator());
            return lines;
        }
    }

    private static void requireRectangular(List<List<String>> lines, Path file, char delimiter) throws IOException {
        if (lines.isEmpty()) {
            throw new IOException(file + " is empty, and needs a header.");
        }
        List<String> header = lines.getFirst();
        if (header.size() == 1 && delimiter == ',' && header.getFirst().matches(".*[;\t].*")) {
            throw new IOException(
                    file + " has semicolons or tabs in its header, and no comma. Set the seed's delimiter.");
        }
        for (int row = 1; row < lines.size(); row++) {
            if (lines.get(row).size() != header.size()) {
                throw new IOException("%s: row %d has %d fields, and the header %d. The header must be the first line."
                        .formatted(file, row, lines.get(row).size(), header.size()));
            }
        }
    }

    private static String nameOf(ManifestNode seed, String heading) {
        return ManifestNode.quoted(
                seed.config("quote_columns").asBoolean(true) ? heading : heading.toLowerCase(Locale.ROOT));
    }
}
