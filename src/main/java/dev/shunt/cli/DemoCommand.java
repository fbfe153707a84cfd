package dev.shunt.cli;

import dev.shunt.admin.Protocol;
import dev.shunt.cli.show.Palette;
import dev.shunt.cli.show.PlanText;
import dev.shunt.cli.show.Reports;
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

@Command(name = "demo", description = "Start a throwaway cluster, load Larkspur, and apply its changes under traffic.")
final class DemoCommand implements Callable<Integer>, Demo.Narrator {
    private static final int NODES = 3;
    private static final int TABLES_SHOWN = 6;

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

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        long seed = System.nanoTime();
        Workload workload = Workload.read(Main.launcher().resolveSibling("examples/larkspur"), rows, seed);
        say("Starting " + NODES + " nodes.");
        LocalLayout layout = LocalLayout.fresh(NODES, port, Optional.empty());
        try (var _ = ThrowawayCluster.start(
                Main.launcher(), Files.createTempDirectory("shunt-demo"), layout, Optional.empty())) {
            say("While this runs, you can query it: psql " + layout.url());
            new Demo(layout.url(), workload, this).play(rate, seed);
            say("\nDone. The cluster and its data are being removed.");
        }
        return Exit.DONE;
    }

    @Override
    public void say(String text) {
        System.out.println(text);
    }

    @Override
    public void show(Protocol.Explanation plan) {
        say(PlanText.of(plan, Palette.ofTerminal(), TABLES_SHOWN));
    }

    @Override
    public void show(Protocol.MigrationReport migration) {
        say(Reports.migration(migration));
    }
}
