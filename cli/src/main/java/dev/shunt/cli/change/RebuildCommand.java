package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi.Explanation;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.show.Palette;
import dev.shunt.cli.show.PlanText;
import dev.shunt.client.AdminClient;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rebuild",
        description = {
            "Build views again from the base tables, trusting none of their stored rows.",
            "So are the views below them, and those that share their state. It is an ordinary migration with no edit, and the old rows are served until its swap."
        },
        footerHeading = "%nExamples:%n",
        footer = {"  shunt rebuild lane_daily --plan", "  shunt rebuild lane_daily --yes --cpu-share 25%%"})
public final class RebuildCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "VIEW", description = "Such as those that verify has found wrong.")
    private List<String> views;

    @Option(names = "--plan", description = "Only show what it would do and cost. Changes nothing.")
    private boolean onlyPlan;

    @Mixin
    private Applier applier;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() {
        // In one order, so that the command attaches to its migration however the names are given.
        List<String> names = views.stream().distinct().sorted().toList();
        try (AdminClient client = cluster.connect()) {
            return onlyPlan ? show(client.explain(applier.rebuilding(names))) : applier.rebuild(names, client, cluster);
        }
    }

    private int show(Explanation plan) {
        if (plan.plan().problem().isPresent()) {
            return cluster.fail(plan.plan().problem().get());
        }
        cluster.result(plan, () -> PlanText.of(plan, Palette.ofTerminal()));
        return Exit.DONE;
    }
}
