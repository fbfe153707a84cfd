package dev.shunt.cli.operate;

import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.Problem;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "confirm-expiry",
        description =
                "Let rows expire by the nodes' clocks, after those have jumped, all nodes were down, or a restore. Without --yes, only say which would.")
public final class ConfirmExpiryCommand implements Callable<Integer> {
    // Lets expiry catch up with the clocks; there is no gain to measure. Off, as wrong clocks would delete rows for
    // good. Turn it on when you have read the times that it shows. See journal/retention.md.
    @Option(names = "--yes", description = "The clocks are right, and the rows that are due by them may be deleted.")
    private boolean yes;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            Optional<ExpiryApi.Report> found = client.status().expiry();
            if (found.isEmpty()) {
                return cluster.fail(
                        new Problem(Problem.Kind.REFUSED, "No table has a retention. Nothing was changed."));
            } else if (!yes) {
                return cluster.fail(new Problem(
                        Problem.Kind.REFUSED,
                        describe(found.get(), "would")
                                + "\nNothing was changed. To go on, run this again with --yes."));
            }
            ExpiryApi.Report confirmed = client.confirmExpiry();
            cluster.result(confirmed, () -> describe(confirmed, "will"));
            return Exit.DONE;
        }
    }

    private static String describe(ExpiryApi.Report report, String verb) {
        return report.tables().stream()
                .map(table -> "%s %s lose its rows with %s before %s."
                        .formatted(
                                table.table(),
                                verb,
                                table.column(),
                                table.frontierByClocks().orElse("a time that is not known yet")))
                .collect(Collectors.joining("\n"));
    }
}
