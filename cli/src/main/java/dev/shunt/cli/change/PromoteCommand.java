package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Problem;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.show.Reports;
import dev.shunt.client.AdminClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "promote", description = "Make the version that apply --hold has built the live one.")
public final class PromoteCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..1",
            paramLabel = "MIGRATION",
            description =
                    "Its number, to be sure of promoting the one that you looked at. Default: the one that is held.")
    private Optional<Long> migration = Optional.empty();

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            List<MigrationReport> meant = migration.isPresent() ? List.of() : holds(client);
            if (meant.size() > 1) {
                return cluster.fail(new Problem(
                        Problem.Kind.REFUSED,
                        "Nothing was changed. Say which to promote, as in shunt promote %d:\n%s"
                                .formatted(meant.getLast().id(), Reports.history(meant))));
            }
            Optional<Long> chosen =
                    migration.or(() -> meant.stream().findFirst().map(MigrationReport::id));
            if (chosen.isEmpty()) {
                return cluster.fail(
                        new Problem(Problem.Kind.REFUSED, "No version is held. Build one with shunt apply --hold."));
            }
            MigrationApi.ApplyReply reply = client.promote(chosen.get());
            if (reply.problem().isPresent()) {
                return cluster.fail(reply.problem().get());
            }
            MigrationReport outcome = reply.migration().orElseThrow();
            cluster.result(outcome, () -> Reports.migration(outcome));
            return Exit.of(outcome);
        }
    }

    /** If an earlier run of this command was cut short, the hold has ended, and its outcome is the answer. */
    private static List<MigrationReport> holds(AdminClient client) {
        List<MigrationReport> all = client.history().migrations().stream()
                .filter(MigrationReport::hold)
                .toList();
        List<MigrationReport> begun = all.stream()
                .filter(report -> !report.phase().hasEnded() && report.phase() != Phase.QUEUED)
                .toList();
        return begun.isEmpty() ? all.reversed().stream().limit(1).toList() : begun;
    }
}
