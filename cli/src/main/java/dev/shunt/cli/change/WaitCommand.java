package dev.shunt.cli.change;

import dev.shunt.change.MigrationReport;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "wait", description = "Watch the latest migration until it has ended. Exits as its apply would have.")
public final class WaitCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            List<MigrationReport> migrations = client.history().migrations();
            if (migrations.isEmpty()) {
                cluster.result(Map.of(), () -> "No migrations yet.");
                return Exit.DONE;
            }
            try (var watching = new Watching(cluster)) {
                return watching.follow(migrations.getLast(), client);
            }
        }
    }
}
