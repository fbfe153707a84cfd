package dev.shunt.cli.look;

import dev.shunt.admin.MigrationApi;
import dev.shunt.change.MigrationReport;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.show.Reports;
import dev.shunt.client.AdminClient;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "Show past migrations, in the order in which they ended.")
public final class HistoryCommand implements Runnable {
    @Parameters(
            arity = "0..1",
            paramLabel = "MIGRATION",
            description = "Show only this one, with all that it touched, and its timeline.")
    private Optional<Long> migration = Optional.empty();

    @Mixin
    private ClusterOptions cluster;

    @Override
    public void run() {
        try (AdminClient client = cluster.connect()) {
            if (migration.isPresent()) {
                MigrationReport report = client.watch(migration.get());
                cluster.result(report, () -> Reports.inFull(report));
                return;
            }
            MigrationApi.History history = client.history();
            cluster.result(history, () -> Reports.history(history.migrations()));
        }
    }
}
