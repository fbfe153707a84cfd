package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi;
import dev.shunt.change.Edits;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.client.AdminClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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

    // Off, as a revert that is meant for a view must not open data to someone who has lost the right to it.
    @Option(
            names = "--restore-grants",
            description = "Give back the rights that the migration revoked. Without this, such a revert is refused.")
    private boolean restoreGrants;

    @Mixin
    private Applier applier;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            MigrationApi.Undo undo = client.undo(migration);
            var edits = new Edits(undo.edits(), true, restoreGrants, List.of());
            return undo.problem()
                    .map(cluster::fail)
                    .orElseGet(() -> applier.revert(undo, edits, migration.isEmpty(), client, cluster));
        }
    }
}
