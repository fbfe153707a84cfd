package dev.shunt.dbt;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.shunt.algebra.SourceFile;
import dev.shunt.client.GraphFolder;
import dev.shunt.codec.Sha256;
import dev.shunt.sql.text.GraphText;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns a seed into a view of constants, so that its rows are planned, swapped in and reverted with the models. */
final class Seeds {
    private static final String CHECKSUM_COMMENT = " -- sha256 of the seed: ";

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
            String place = file + ", column " + header.get(column);
            JsonNode declared = seed.config("column_types").path(header.get(column));
            columns.add(
                    declared.isTextual()
                            ? SeedColumn.declared(declared.asText(), fields, place)
                            : SeedColumn.inferred(fields, place));
        }
        String casts = IntStream.range(0, header.size())
                .mapToObj(column -> "  CAST(column%d AS %s) AS %s"
                        .formatted(column + 1, columns.get(column).type(), nameOf(seed, header.get(column))))
                .collect(Collectors.joining(",\n"));
        String values = IntStream.range(0, Math.max(rows.size(), 1))
                .mapToObj(row -> columns.stream()
                        .map(column -> column.literals().get(row))
                        .collect(Collectors.joining(", ", "  (", ")")))
                .collect(Collectors.joining(",\n"));
        return new SourceFile(
                seed.path() + ".sql",
                "CREATE MATERIALIZED VIEW %s AS SELECT\n%s\nFROM (VALUES\n%s\n) AS seed%s;%s\n"
                        .formatted(
                                seed.sqlName(),
                                casts,
                                values,
                                rows.isEmpty() ? " WHERE FALSE" : "",
                                CHECKSUM_COMMENT
                                        + checksumOf(GraphFolder.textOf(file).strip())));
    }

    /**
     * The seed as it was when its manifest was made. A manifest has only the checksum of its rows, so if the file has been
     * edited since, they are known only if the live view was made from them.
     */
    static SourceFile asCompiled(ManifestNode seed, Optional<Path> file, List<SourceFile> live) throws IOException {
        String checksum = compiledChecksumOf(seed);
        if (file.isPresent()) {
            String text = GraphFolder.textOf(file.get());
            // Versions of dbt differ in whether they strip it.
            if (checksum.equals(checksumOf(text.strip())) || checksum.equals(checksumOf(text))) {
                return view(seed, file.get());
            }
        }
        // Or the edit is live already, as when a command is run again.
        Optional<String> edited = file.isPresent()
                ? Optional.of(checksumOf(GraphFolder.textOf(file.get()).strip()))
                : Optional.empty();
        return liveWith(checksum, seed, live)
                .or(() -> edited.flatMap(known -> liveWith(known, seed, live)))
                .orElseThrow(() -> new IOException(
                        "The earlier manifest does not hold the rows of %s, and no file has its checksum. In its place, give a compiled checkout of the earlier project."
                                .formatted(seed.label())));
    }

    static boolean isLiveAsCompiled(ManifestNode seed, List<SourceFile> live) {
        return liveWith(compiledChecksumOf(seed), seed, live).isPresent();
    }

    private static Optional<SourceFile> liveWith(String checksum, ManifestNode seed, List<SourceFile> live) {
        return new GraphText(live.stream()
                        .filter(each -> each.path().equals(seed.path() + ".sql"))
                        .toList())
                .get(seed.name())
                .filter(view -> view.trailing().contains(CHECKSUM_COMMENT + checksum + "\n"))
                .map(view -> new SourceFile(view.path(), view.sql() + ";\n"));
    }

    private static String compiledChecksumOf(ManifestNode seed) {
        return seed.json().path("checksum").path("checksum").asText();
    }

    private static String checksumOf(String text) {
        return Sha256.of(text.getBytes(StandardCharsets.UTF_8));
    }

    private static List<List<String>> read(ManifestNode seed, Path file) throws IOException {
        CsvSchema schema = CsvSchema.emptySchema()
                .withColumnSeparator(seed.config("delimiter").asText(",").charAt(0));
        try (MappingIterator<List<String>> reader = new CsvMapper()
                .readerForListOf(String.class)
                .with(schema)
                .withFeatures(CsvParser.Feature.WRAP_AS_ARRAY, CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL)
                .readValues(GraphFolder.textOf(file).replaceFirst("^\uFEFF", ""))) {
            // Jackson's own skipping of empty lines would also take the spaces that begin any other line.
            List<List<String>> lines = reader.readAll().stream()
                    .filter(line ->
                            line.size() > 1 || line.stream().anyMatch(field -> field != null && !field.matches(" +")))
                    .map(line -> line.stream()
                            .map(field -> Objects.requireNonNullElse(field, ""))
                            .toList())
                    .toList();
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
        if (header.contains("")) {
            throw new IOException("%s: column %d has no heading. Name it, or take out the delimiter that makes it."
                    .formatted(file, header.indexOf("") + 1));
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
