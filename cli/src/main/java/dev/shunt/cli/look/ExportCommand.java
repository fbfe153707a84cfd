package dev.shunt.cli.look;

import dev.shunt.admin.MigrationApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.track.BaseFile;
import dev.shunt.client.AdminClient;
import dev.shunt.client.GraphFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write the live graph as SQL. What it writes plans as no change.")
public final class ExportCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FOLDER",
            arity = "0..1",
            description = "A folder without .sql files, to get the files as they were applied, and a base."
                    + " Without it, all go to standard output as one script.")
    private Optional<Path> folder = Optional.empty();

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        try (AdminClient client = cluster.connect()) {
            List<SourceFile> sources = client.liveSources();
            if (folder.isPresent()) {
                GraphFolder.write(folder.get(), sources);
                client.graphId()
                        .ifPresent(id -> BaseFile.of(folder.get(), Optional.empty(), id)
                                .update(_ -> BaseFile.Contents.of(sources)));
            }
            cluster.result(
                    new MigrationApi.Sources(Optional.of(sources)),
                    () -> folder.map(path -> "Wrote " + sources.size() + " files to " + path + ".")
                            .orElseGet(() -> GraphFolder.asOneScript(sources)));
            return Exit.DONE;
        }
    }
}
