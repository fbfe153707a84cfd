package dev.shunt.cli;

import dev.shunt.admin.Protocol;
import dev.shunt.client.AdminClient;
import dev.shunt.client.GraphFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "plan",
        description = "Show what it would take to make a folder of SQL the live graph. Changes nothing.")
final class PlanCommand implements Callable<Integer> {
    @Parameters(paramLabel = "GRAPH", description = "A folder of .sql files.")
    private Path graph;

    @Option(names = "--detailed-exitcode", description = "Exit with 2 if there are changes.")
    private boolean detailedExitCode;

    @Mixin
    private PlanFlags flags;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        try (AdminClient client = cluster.connect()) {
            Protocol.PlanReply plan = client.plan(flags.request(GraphFolder.read(graph), BudgetFile.beside(graph)));
            if (plan.problem().isPresent()) {
                return cluster.fail(plan.problem().get());
            }
            cluster.result(plan, () -> Reports.plan(plan));
            return detailedExitCode && !plan.tables().isEmpty() ? Exit.CHANGES_PLANNED : Exit.DONE;
        }
    }
}
