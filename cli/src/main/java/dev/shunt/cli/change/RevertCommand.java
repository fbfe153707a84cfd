package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.client.AdminClient;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "revert",
        description = {
            "Undo a migration, and keep all others.",
            "That is done at once while its state is retained, and otherwise as an ordinary change. Run again, it changes nothing more."
        })
public final class RevertCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..1",
            paramLabel = "MIGRATION",
            description = "Its number in the history. Default: the one that went live last, whoever's that was.")
    private Optional<Long> migration = Optional.empty();

    @Mixin
    private Applier applier;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            MigrationApi.Undo undo = client.undo(migration);
            return undo.problem()
                    .map(cluster::fail)
                    .orElseGet(() -> applier.revert(undo, migration.isEmpty(), client, cluster));
        }
    }
}
