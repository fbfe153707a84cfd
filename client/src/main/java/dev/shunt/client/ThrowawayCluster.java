package dev.shunt.client;

import dev.shunt.node.NodeFolder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Local nodes that are stopped, and their whole folder deleted, on closing or when this process ends. */
public final class ThrowawayCluster implements AutoCloseable {
    private final Path folder;
    private final LocalLayout layout;
    private final LocalNodes nodes;
    private final Optional<String> memory;

    private ThrowawayCluster(Path launcher, Path folder, LocalLayout layout, Optional<String> memory) {
        this.memory = memory;
        this.folder = folder;
        this.layout = layout;
        nodes = new LocalNodes(launcher, folder);
    }

    public static ThrowawayCluster start(Path launcher, Path folder, LocalLayout layout, Optional<String> memory)
            throws IOException, InterruptedException {
        var cluster = new ThrowawayCluster(launcher, folder, layout, memory);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
        cluster.nodes.up(layout, memory);
        return cluster;
    }

    public List<NodeFolder> nodes() {
        return IntStream.range(0, layout.nodes()).mapToObj(nodes::node).toList();
    }

    /** As a crash would. */
    public void kill(int node) throws IOException {
        nodes.node(node).process().ifPresent(ProcessHandle::destroyForcibly);
    }

    /** Starts the nodes that are down. */
    public void restart() throws IOException, InterruptedException {
        nodes.up(nodes.layout().orElseThrow(), memory);
    }

    @Override
    public synchronized void close() {
        if (!Files.exists(folder)) {
            return;
        }
        try {
            nodes.down(layout);
            try (var paths = Files.walk(folder)) {
                paths.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
            }
        } catch (IOException | InterruptedException e) {
            System.err.println("Could not remove " + folder + ": " + e);
        }
    }
}
