package dev.shunt.cli;

import dev.shunt.admin.Budget;
import dev.shunt.admin.Protocol;
import dev.shunt.admin.Protocol.MigrationReport;
import dev.shunt.algebra.SourceFile;
import dev.shunt.client.AdminClient;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Plans, asks, migrates and waits: what {@code apply} and {@code revert} share. */
final class Applier {
    private static final long MILLIS_BETWEEN_LINES = 2_000;

    @Option(names = "--yes", description = "Do not ask first.")
    private boolean yes;

    @Mixin
    private PlanFlags flags;

    private long lastLineAtMillis;

    int apply(List<SourceFile> sources, Budget standing, AdminClient client, ClusterOptions cluster) {
        return migrate(flags.request(sources, standing), false, client, cluster);
    }

    int revertTo(List<SourceFile> sources, AdminClient client, ClusterOptions cluster) {
        return migrate(flags.request(sources, Budget.UNLIMITED), true, client, cluster);
    }

    private int migrate(Protocol.PlanRequest request, boolean revert, AdminClient client, ClusterOptions cluster) {
        Optional<Long> plannedVersion = Optional.empty();
        if (!yes) {
            Protocol.PlanReply plan = client.plan(request);
            if (plan.problem().isPresent()) {
                return cluster.fail(plan.problem().get());
            }
            if (!plan.tables().isEmpty() && !confirmed(plan, cluster)) {
                return cluster.fail(new Protocol.Problem(
                        Protocol.Problem.Kind.REFUSED, "Not confirmed. Nothing was changed. In a script, pass --yes."));
            }
            plannedVersion = Optional.of(plan.liveVersion());
        }
        Protocol.ApplyReply reply = client.apply(new Protocol.ApplyRequest(
                request,
                UUID.randomUUID().toString(),
                System.getProperty("user.name"),
                plannedVersion,
                revert,
                Optional.empty()));
        if (reply.problem().isPresent()) {
            return cluster.fail(reply.problem().get());
        }
        if (reply.migration().isEmpty()) {
            cluster.result(Map.of("tables", List.of()), () -> "No changes.");
            return Exit.DONE;
        }
        MigrationReport outcome = client.follow(reply.migration().get(), report -> showProgress(report, cluster));
        cluster.result(outcome, () -> Reports.migration(outcome));
        return outcome.phase() == Protocol.Phase.ROLLED_BACK ? Exit.ROLLED_BACK : Exit.DONE;
    }

    private static boolean confirmed(Protocol.PlanReply plan, ClusterOptions cluster) {
        cluster.say(Reports.plan(plan) + "\nApply this? Type yes:");
        return "yes".equals(Objects.requireNonNullElse(IO.readln(), "").strip());
    }

    private void showProgress(MigrationReport report, ClusterOptions cluster) {
        if (report.elapsedMillis() - lastLineAtMillis >= MILLIS_BETWEEN_LINES) {
            lastLineAtMillis = report.elapsedMillis();
            cluster.say(Reports.migration(report));
        }
    }
}
