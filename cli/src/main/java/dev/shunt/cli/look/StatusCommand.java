package dev.shunt.cli.look;

import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.show.Reports;
import dev.shunt.client.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        description = "Show the nodes, the coordinator and the running migration, or what the cluster is waiting for.")
public final class StatusCommand implements Runnable {
    @Mixin
    private ClusterOptions cluster;

    @Override
    public void run() {
        try (AdminClient client = cluster.connect()) {
            AdminClient.StatusOrOutage answer = client.statusOrOutage();
            answer.status().ifPresent(status -> cluster.result(status, () -> Reports.status(status)));
            answer.outage()
                    .ifPresent(outage -> cluster.result(
                            outage, () -> "Not healthy. There is no coordinator.\n" + outage.awaiting()));
        }
    }
}
