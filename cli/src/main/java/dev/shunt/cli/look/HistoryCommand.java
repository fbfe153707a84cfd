package dev.shunt.cli.look;

import dev.shunt.admin.MigrationApi;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.show.Reports;
import dev.shunt.client.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "history", description = "Show past migrations, oldest first.")
public final class HistoryCommand implements Runnable {
    @Mixin
    private ClusterOptions cluster;

    @Override
    public void run() {
        try (AdminClient client = cluster.connect()) {
            MigrationApi.History history = client.history();
            cluster.result(history, () -> Reports.history(history));
        }
    }
}
