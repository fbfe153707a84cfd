package dev.shunt.cli.change;

import dev.shunt.admin.Problem;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.show.Reports;
import dev.shunt.client.AdminClient;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "cancel", description = "Roll back the running migration.")
public final class CancelCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            Optional<MigrationReport> running = client.status().migration();
            if (running.isEmpty()) {
                cluster.result(Map.of(), () -> "No migration is running.");
                return Exit.DONE;
            }
            MigrationReport outcome = client.cancel(running.get().id());
            if (outcome.phase() != Phase.ROLLED_BACK) {
                return cluster.fail(new Problem(
                        Problem.Kind.REFUSED,
                        "Migration " + outcome.id() + " has already been swapped in. To go back, run shunt revert."));
            }
            cluster.result(outcome, () -> Reports.migration(outcome));
            return Exit.DONE;
        }
    }
}
