package dev.shunt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LarkspurTest {
    private static final Path EXAMPLE = Path.of("examples/larkspur");
    private static final String COLUMNS = """
            SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute
            WHERE attrelid = '%s'::regclass AND attnum > 0 ORDER BY attnum""";

    @Test
    void everyViewHasPostgresColumnsBeforeAndAfterTheChanges() throws IOException, SQLException {
        var reader = new GraphReader();
        Map<String, SourceFile> files = files(EXAMPLE.resolve("graph"));
        assertThat(reader.read(List.copyOf(files.values())).views()).hasSize(240);
        compareColumns(reader, files);
        try (var changes = Files.list(EXAMPLE.resolve("changes"))) {
            for (Path change : changes.sorted().toList()) {
                files.putAll(files(change));
                new ObjectMapper()
                        .readTree(change.resolve("change.json").toFile())
                        .path("drop")
                        .forEach(name -> files.remove(name.asText() + ".sql"));
                reader.read(List.copyOf(files.values()));
            }
        }
        compareColumns(reader, files);
    }

    private static void compareColumns(GraphReader reader, Map<String, SourceFile> files) throws SQLException {
        Graph graph = reader.read(List.copyOf(files.values()));
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            for (var table : graph.tables()) {
                Postgres.execute(postgres, files.get(table.name() + ".sql").text());
            }
            for (ViewDefinition view : graph.views()) {
                Postgres.execute(postgres, view.sql());
                assertThat(view.fields())
                        .as(view.name())
                        .map(field -> List.of(field.name() + " " + field.type().sqlName()))
                        .isEqualTo(Postgres.query(postgres, COLUMNS.formatted(view.name())));
            }
        }
    }

    private static Map<String, SourceFile> files(Path folder) throws IOException {
        var files = new TreeMap<String, SourceFile>();
        try (var paths = Files.walk(folder)) {
            for (Path path :
                    paths.filter(each -> each.toString().endsWith(".sql")).toList()) {
                String name = path.getFileName().toString();
                files.put(name, new SourceFile(name, Files.readString(path)));
            }
        }
        return files;
    }
}
