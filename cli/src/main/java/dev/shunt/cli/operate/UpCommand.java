package dev.shunt.cli.operate;

import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.common.Installation;
import dev.shunt.client.LocalLayout;
import dev.shunt.client.LocalNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Start a cluster on this machine. Run again, it starts the nodes that are down.")
public final class UpCommand implements Callable<Integer> {
    private static final int DEFAULT_NODES = 3;

    @Option(names = "--dir", required = true, description = "Where the cluster keeps its data.")
    private Path folder;

    @Option(
            names = "--nodes",
            description = "How many nodes, drained ones included. More than before grows the cluster. The default is "
                    + DEFAULT_NODES + ".")
    private Optional<Integer> nodes = Optional.empty();

    @Option(
            names = "--port",
            description = "Node i speaks SQL on this port plus i. The default is " + ClusterOptions.DEFAULT_PORT + ".")
    private Optional<Integer> port = Optional.empty();

    @Option(names = "--shards", description = "How many shards, for good. The default is about one for each core.")
    private Optional<Integer> shards = Optional.empty();

    @Option(names = "--memory", description = "Each node's memory, heap and native together, such as 2g.")
    private Optional<String> memory = Optional.empty();

    @Override
    public Integer call() throws IOException, InterruptedException {
        var local = new LocalNodes(Installation.launcher(), folder);
        LocalLayout layout = local.layout()
                .orElseGet(() -> LocalLayout.fresh(
                        nodes.orElse(DEFAULT_NODES), port.orElse(ClusterOptions.DEFAULT_PORT), shards));
        if (nodes.orElse(layout.nodes()) < layout.nodes()
                || shards.orElse(layout.shards()) != layout.shards()
                || port.orElse(layout.port()) != layout.port()) {
            throw new IllegalArgumentException(
                    "%s holds a cluster of %d nodes and %d shards on port %d. Nothing was started."
                            .formatted(folder, layout.nodes(), layout.shards(), layout.port()));
        }
        int started = local.up(layout, memory).size();
        if (nodes.orElse(layout.nodes()) > layout.nodes()) {
            started += local.grow(layout, nodes.get(), memory).size();
        }
        LocalLayout now = local.layout().orElseThrow();
        Set<Integer> drained = local.drained(now);
        System.out.printf(
                "Started %d of %d nodes.%s%nConsole: %s%n%s%n",
                started,
                now.nodes() - drained.size(),
                drained.isEmpty() ? "" : " Drained: " + drained + ".",
                now.consoleUrl(IntStream.range(0, now.nodes())
                        .filter(node -> !drained.contains(node))
                        .findFirst()
                        .orElseThrow()),
                now.url());
        return Exit.DONE;
    }
}
