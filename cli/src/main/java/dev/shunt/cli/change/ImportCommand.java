package dev.shunt.cli.change;

import dev.shunt.admin.SourceSpec;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.GraphFolder;
import dev.shunt.sources.avro.AvroImport;
import dev.shunt.sources.postgres.TableImport;
import dev.shunt.sql.text.GraphText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = "Write a CREATE TABLE file for each table of a PostgreSQL or Avro source that the graph lacks. It"
                + " asks the origin or the schema registry from this machine, and needs no cluster.")
public final class ImportCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "SOURCE", description = "Its name in shunt.toml.")
    private String name;

    @Parameters(
            index = "1",
            paramLabel = "GRAPH",
            arity = "0..1",
            description = "The graph's folder. Default: this one.")
    private Path graph = Path.of(".");

    @Override
    public Integer call() throws IOException, SQLException {
        var defined = new GraphText(GraphFolder.readAny(graph));
        SourceSpec source = ShuntToml.beside(graph)
                .sources()
                .map(all -> all.get(name))
                .filter(found -> found.postgres().isPresent()
                        || found.kafka()
                                .flatMap(SourceSpec.Kafka::schemaRegistry)
                                .isPresent())
                .orElseThrow(() -> new IOException(
                        "No shunt.toml in or beside %s has a PostgreSQL or Avro source %s.".formatted(graph, name)));
        var lacking = new TreeSet<>(source.tables().keySet());
        lacking.removeAll(defined.names());
        if (lacking.isEmpty()) {
            System.out.println("The graph has all the tables of " + name + ".");
            return Exit.DONE;
        }
        var files = new TreeMap<Path, String>();
        Map<String, String> definitions = switch (source.kind()) {
            case POSTGRES -> TableImport.define(source, lacking);
            case KAFKA -> AvroImport.define(source, lacking);
        };
        definitions.forEach((table, sql) -> files.merge(fileFor(table), sql, String::concat));
        for (Path file : files.keySet()) {
            if (Files.exists(file)) {
                throw new IOException(file + " exists, and does not define its table. Nothing was written.");
            }
        }
        for (Map.Entry<Path, String> file : files.entrySet()) {
            Files.writeString(file.getKey(), file.getValue(), StandardOpenOption.CREATE_NEW);
            System.out.println("Wrote " + file.getKey());
        }
        return Exit.DONE;
    }

    private Path fileFor(String table) {
        return graph.resolve(table.replaceAll("[^\\w.-]", "_") + ".sql");
    }
}
