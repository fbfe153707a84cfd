package dev.shunt.cli.look;

import dev.shunt.admin.StatusApi;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.show.Reports;
import dev.shunt.client.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Show the nodes, the coordinator and the running migration.")
public final class StatusCommand implements Runnable {
    @Mixin
    private ClusterOptions cluster;

    @Override
    public void run() {
        try (AdminClient client = cluster.connect()) {
            StatusApi.Status status = client.status();
            cluster.result(status, () -> Reports.status(status));
        }
    }
}
