package dev.shunt.cli;

import dev.shunt.admin.MigrationApi;
import dev.shunt.change.MigrationReport;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.common.Installation;
import dev.shunt.cli.show.Palette;
import dev.shunt.cli.show.PlanText;
import dev.shunt.cli.show.Progress;
import dev.shunt.cli.show.Reports;
import dev.shunt.client.AdminClient;
import dev.shunt.client.LocalLayout;
import dev.shunt.client.ThrowawayCluster;
import dev.shunt.demo.Demo;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description =
                "Watch 240 views change under traffic, and survive a crash. It runs on a throwaway cluster, in about a minute.")
final class DemoCommand implements Callable<Integer>, Demo.Narrator {
    private static final int NODES = 3;

    @Option(
            names = "--rows",
            defaultValue = "100000",
            description = "Base rows to load. The default is ${DEFAULT-VALUE}.")
    private long rows;

    @Option(names = "--rate", defaultValue = "500", description = "Changes a second. The default is ${DEFAULT-VALUE}.")
    private int rate;

    @Option(
            names = "--port",
            defaultValue = "15433",
            description = "The first node's SQL port. The default is ${DEFAULT-VALUE}.")
    private int port;

    // Gives time to look at the console; there is no gain to measure. Off, so that the demo ends by itself. Turn it on
    // to explore. See journal/a-new-users-trial.md.
    @Option(names = "--stay", description = "At the end, leave the cluster and its console up until you press Enter.")
    private boolean stay;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        long seed = System.nanoTime();
        Workload workload = Workload.read(Installation.launcher().resolveSibling("examples/larkspur"), rows, seed);
        say("Starting " + NODES + " nodes.");
        LocalLayout layout = LocalLayout.fresh(NODES, port, Optional.empty());
        try (var cluster = ThrowawayCluster.start(
                        Installation.launcher(), Files.createTempDirectory("shunt-demo"), layout, Optional.empty());
                var admin = new AdminClient(layout.url())) {
            say("While this runs, you can query it: psql " + layout.url());
            say("And watch it: " + layout.consoleUrl(0) + " (while that node is down, " + layout.consoleUrl(1) + ")");
            new Demo(cluster, layout.url(), admin, workload, this).play(rate, seed);
            if (stay) {
                say("\nLook around at " + layout.consoleUrl(0) + ", or with --url " + layout.url());
                var _ = IO.readln("Press Enter when you have seen enough. ");
            }
            say("\nDone. The cluster and its data are being removed.");
        }
        return Exit.DONE;
    }

    @Override
    public void say(String text) {
        System.out.println(text);
    }

    @Override
    public void scene(String title) {
        say("\n" + Palette.ofTerminal().bold("== " + title));
    }

    @Override
    public void show(MigrationApi.Explanation plan) {
        say(PlanText.abridged(plan, Palette.ofTerminal()));
    }

    @Override
    @SuppressWarnings("ClosingStandardOutputStreams") // Closing a Progress leaves its stream open.
    public MigrationReport watch(MigrationReport migration, AdminClient admin) {
        MigrationReport outcome;
        try (var progress = new Progress(System.out)) {
            outcome = admin.follow(migration, progress);
        }
        say(Reports.migration(outcome));
        return outcome;
    }
}
