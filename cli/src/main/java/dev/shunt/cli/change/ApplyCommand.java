package dev.shunt.cli.change;

import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.input.SavedPlan;
import dev.shunt.client.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "apply",
        description = {
            "Make definitions the live graph, and wait until they are fresh.",
            "Ctrl-C does not stop the migration: wait, or the same apply, attaches to it again, and cancel rolls it back."
        },
        footerHeading = "%nExamples:%n",
        footer = {"  shunt apply graph", "  shunt apply graph --yes --window 5m", "  shunt apply change.plan"})
public final class ApplyCommand implements Callable<Integer> {
    static final String GRAPH =
            "A folder of .sql files, one such file, a dbt project or its manifest.json, or a saved plan.";

    @Parameters(paramLabel = "GRAPH", description = GRAPH)
    private Path graph;

    @Mixin
    private Applier applier;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        try (AdminClient client = cluster.connect().dialAhead()) {
            Optional<SavedPlan> saved = SavedPlan.at(graph);
            if (saved.isPresent()) {
                return applier.apply(saved.get(), client, cluster);
            }
            GraphInput desired = GraphInput.read(graph, client::liveSources);
            return applier.apply(desired, ShuntToml.beside(desired.folder()), client, cluster);
        }
    }
}
