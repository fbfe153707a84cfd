package dev.shunt.cli.change;

import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Problem;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Budget;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.input.SavedPlan;
import dev.shunt.cli.show.Palette;
import dev.shunt.cli.show.PlanText;
import dev.shunt.client.AdminClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Plans, asks, migrates and waits: what {@code apply} and {@code revert} share. */
final class Applier {
    @Option(
            names = {"-y", "--yes"},
            description = "Do not show the plan and ask first.")
    private boolean yes;

    @Mixin
    private PlanFlags flags;

    private record Change(GraphInput input, MigrationApi.PlanRequest request, ShuntToml settings, boolean revert) {}

    int apply(GraphInput input, ShuntToml settings, AdminClient client, ClusterOptions cluster) {
        return confirmAndRun(
                new Change(input, flags.request(input.sources(), settings.budget()), settings, false), client, cluster);
    }

    /** It was reviewed when it was saved, so nothing is asked. */
    int apply(SavedPlan saved, AdminClient client, ClusterOptions cluster) {
        flags.refuseAny();
        var change = new Change(
                new GraphInput(Path.of(""), saved.request().sources()), saved.request(), ShuntToml.ABSENT, false);
        return run(change, Optional.of(saved.plan().expectation().orElseThrow()), client, cluster);
    }

    int revertTo(List<SourceFile> sources, AdminClient client, ClusterOptions cluster) {
        var change = new Change(
                new GraphInput(Path.of(""), sources), flags.request(sources, Budget.UNLIMITED), ShuntToml.ABSENT, true);
        return confirmAndRun(change, client, cluster);
    }

    private int confirmAndRun(Change change, AdminClient client, ClusterOptions cluster) {
        if (yes) {
            return run(change, Optional.empty(), client, cluster);
        }
        MigrationApi.Explanation shown = client.explain(change.request);
        if (shown.plan().problem().isPresent()) {
            return cluster.fail(shown.plan().problem().get(), change.input);
        }
        List<String> sourceChanges = change.settings.planSources(client);
        sourceChanges.forEach(cluster::say);
        if (!(shown.plan().tables().isEmpty() && sourceChanges.isEmpty()) && !confirmed(shown, cluster)) {
            return cluster.fail(
                    new Problem(Problem.Kind.REFUSED, "Not confirmed. Nothing was changed. In a script, pass --yes."));
        }
        return run(change, shown.expectation(), client, cluster);
    }

    private int run(Change change, Optional<Expectation> expected, AdminClient client, ClusterOptions cluster) {
        change.settings.checkSources(client);
        try (var watching = new Watching(cluster)) {
            MigrationApi.ApplyReply reply = client.apply(new MigrationApi.ApplyRequest(
                    change.request,
                    UUID.randomUUID().toString(),
                    System.getProperty("user.name"),
                    expected,
                    change.revert,
                    Optional.empty()));
            if (reply.problem().isPresent()) {
                return cluster.fail(reply.problem().get(), change.input);
            }
            if (reply.migration().isEmpty()) {
                List<String> declared = change.settings.declareSources(client);
                cluster.result(
                        Map.of("tables", List.of()),
                        () -> declared.isEmpty() ? "No changes." : String.join("\n", declared));
                return Exit.DONE;
            }
            int exit = watching.follow(reply.migration().get(), client);
            if (exit == Exit.DONE) {
                SourceFollowUp.run(reply.migration().get(), change.settings, client, cluster);
            }
            return exit;
        }
    }

    private static boolean confirmed(MigrationApi.Explanation plan, ClusterOptions cluster) {
        cluster.commentary().print(PlanText.of(plan, Palette.ofTerminal()) + "\n\nApply this? Type yes: ");
        cluster.commentary().flush();
        String answer = IO.readln();
        if (answer == null) {
            cluster.say("");
        }
        return "yes".equals(Objects.requireNonNullElse(answer, "").strip());
    }
}
