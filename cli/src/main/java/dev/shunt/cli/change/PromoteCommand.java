package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Problem;
import dev.shunt.change.MigrationReport;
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
            description = "Its number, to be sure of promoting the one that you looked at. Default: your only hold.")
    private Optional<Long> migration = Optional.empty();

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        try (AdminClient client = cluster.connect()) {
            if (migration.isPresent()) {
                return promote(migration.get(), client);
            }
            List<MigrationReport> holds = client.history().migrations().stream()
                    .filter(MigrationReport::hold)
                    .toList();
            List<MigrationReport> unfinished =
                    holds.stream().filter(report -> !report.phase().hasEnded()).toList();
            if (holds.isEmpty()) {
                return cluster.fail(
                        new Problem(Problem.Kind.REFUSED, "No version is held. Build one with shunt apply --hold."));
            }
            // If an earlier run of this command was cut short, the hold has ended, and its outcome is the answer.
            if (unfinished.isEmpty()) {
                return promote(
                        holds.stream()
                                .filter(report -> cluster.isMe(report.author()))
                                .reduce((_, later) -> later)
                                .orElse(holds.getLast())
                                .id(),
                        client);
            }
            return OwnMigration.among(unfinished, "promote", cluster, id -> promote(id, client));
        }
    }

    private int promote(long id, AdminClient client) {
        MigrationApi.ApplyReply reply = OwnMigration.named("promote", id, () -> client.promote(id));
        if (reply.problem().isPresent()) {
            return cluster.fail(reply.problem().get());
        }
        MigrationReport outcome = reply.migration().orElseThrow();
        cluster.result(outcome, () -> Reports.migration(outcome));
        return Exit.of(outcome);
    }
}
