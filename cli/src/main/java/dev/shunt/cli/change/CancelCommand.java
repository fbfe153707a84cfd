package dev.shunt.cli.change;

import dev.shunt.admin.Problem;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.show.Reports;
import dev.shunt.client.AdminClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "cancel", description = "Roll back a running migration, or take one out of the queue.")
public final class CancelCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "MIGRATION", description = "Its number. Default: your only one.")
    private Optional<Long> migration = Optional.empty();

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            if (migration.isPresent()) {
                return cancel(migration.get(), client);
            }
            List<MigrationReport> withdrawn = client.withdraw(System.getProperty("user.name"));
            if (!withdrawn.isEmpty()) {
                return withdrawn.stream()
                        .mapToInt(report -> cancel(report.id(), client))
                        .max()
                        .orElseThrow();
            }
            List<MigrationReport> unfinished = client.status().migrations();
            if (unfinished.isEmpty()) {
                // One that was sent under another name, as with --author, is not withdrawn, but must not be denied
                // either.
                long last = client.history().migrations().stream()
                        .mapToLong(MigrationReport::id)
                        .max()
                        .orElse(0);
                client.awaitPlanning();
                unfinished = client.history().migrations().stream()
                        .filter(report -> report.id() > last || !report.phase().hasEnded())
                        .toList();
            }
            if (unfinished.isEmpty()) {
                cluster.result(Map.of(), () -> "No migration is running.");
                return Exit.DONE;
            }
            return OwnMigration.among(unfinished, "cancel", cluster, id -> cancel(id, client));
        }
    }

    private int cancel(long id, AdminClient client) {
        MigrationReport outcome = OwnMigration.named("cancel", id, () -> client.cancel(id));
        if (outcome.phase() == Phase.DONE) {
            return cluster.fail(new Problem(
                    Problem.Kind.REFUSED,
                    "Migration %d has already been swapped in. To go back, run shunt revert %<d.".formatted(id)));
        }
        cluster.result(outcome, () -> Reports.migration(outcome));
        return Exit.DONE;
    }
}
