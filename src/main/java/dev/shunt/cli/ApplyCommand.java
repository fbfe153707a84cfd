package dev.shunt.cli;

import dev.shunt.client.AdminClient;
import dev.shunt.client.GraphFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "apply",
        description =
                "Make a folder of SQL the live graph, and wait until it is readable and fresh. Killing this command does not stop the migration; running it again attaches to it.")
final class ApplyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "GRAPH", description = "A folder of .sql files.")
    private Path graph;

    @Mixin
    private Applier applier;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        try (AdminClient client = cluster.connect()) {
            return applier.apply(GraphFolder.read(graph), BudgetFile.beside(graph), client, cluster);
        }
    }
}
