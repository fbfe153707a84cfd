package dev.shunt.cli.change;

import dev.shunt.change.MigrationReport;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "wait", description = "Watch a migration until it has ended. Exits as its apply would have.")
public final class WaitCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..1",
            paramLabel = "MIGRATION",
            description = "Its number. Default: the newest that has not ended, or else the last.")
    private Optional<Long> migration = Optional.empty();

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            if (migration.isEmpty()) {
                client.awaitPlanning();
            }
            List<MigrationReport> migrations = client.history().migrations();
            if (migrations.isEmpty() && migration.isEmpty()) {
                cluster.result(Map.of(), () -> "No migrations yet.");
                return Exit.DONE;
            }
            try (var watching = new Watching(cluster)) {
                MigrationReport found = migration.map(client::watch).orElseGet(migrations::getLast);
                return Aftermath.of(found.id(), () -> Exit.of(watching.report(watching.follow(found, client))));
            }
        }
    }
}
