package dev.shunt.cli.operate;

import dev.shunt.cli.common.Exit;
import dev.shunt.cli.common.Installation;
import dev.shunt.client.LocalLayout;
import dev.shunt.client.LocalNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stop a cluster that up started. The data stays.")
public final class DownCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, description = "Where the cluster keeps its data.")
    private Path folder;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var local = new LocalNodes(Installation.launcher(), folder);
        LocalLayout layout = local.layout().orElseThrow(() -> new IOException(folder + " holds no cluster"));
        System.out.printf("Stopped %d of %d nodes.%n", local.down(layout), layout.nodes());
        return Exit.DONE;
    }
}
