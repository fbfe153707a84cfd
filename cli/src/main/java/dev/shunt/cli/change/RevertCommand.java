package dev.shunt.cli.change;

import dev.shunt.admin.Problem;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.client.AdminClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "revert",
        description =
                "Go back to the version before the live one: at once while it is retained, and otherwise as an ordinary change. Run again, it changes nothing more.")
public final class RevertCommand implements Callable<Integer> {
    @Mixin
    private Applier applier;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            return client.priorSources()
                    .files()
                    .map(sources -> applier.revertTo(sources, client, cluster))
                    .orElseGet(() -> cluster.fail(
                            new Problem(Problem.Kind.REFUSED, "There is no earlier version. Nothing was changed.")));
        }
    }
}
