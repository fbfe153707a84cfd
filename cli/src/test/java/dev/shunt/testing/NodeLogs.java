package dev.shunt.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.node.NodeFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Knows the logs of the nodes that tests start, so that {@link KeepNodeLogs} can save them before their folders are deleted. */
public final class NodeLogs {
    public static final NodeLogs OF_THIS_JVM = new NodeLogs();

    private static final int LAST_LINES = 30;

    /** The processes that have written each log, of those that are this JVM's children. */
    private final Map<Path, List<Process>> children = new TreeMap<>();

    private final Set<Path> clusters = new HashSet<>();
    private final Set<Path> stoppedAtTheEnd = new HashSet<>();

    /** Starts a node, and appends its output to the log. */
    public synchronized Process start(List<String> command, Path log) {
        try {
            Process node = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                    .start();
            children.computeIfAbsent(log, _ -> new ArrayList<>()).add(node);
            return node;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For the nodes that {@code shunt up} starts with this {@code --dir}. */
    public synchronized void watch(Path cluster) {
        clusters.add(cluster);
        stoppedAtTheEnd.removeIf(log -> log.startsWith(cluster));
    }

    /** A test's resources are closed before its failure is known. So this notes which nodes had lived until then. */
    public synchronized void beforeDown(Path cluster) {
        logsIn(cluster).stream().filter(NodeLogs::isInUse).forEach(stoppedAtTheEnd::add);
    }

    synchronized void forgetAll() {
        children.clear();
        clusters.clear();
        stoppedAtTheEnd.clear();
    }

    /** Copies the logs into a new folder, and says where they are and which nodes have ended. Empty if there is no log. */
    synchronized Optional<String> keep(Path parent, String name) throws IOException {
        var logs = new TreeSet<>(children.keySet());
        clusters.forEach(cluster -> logs.addAll(logsIn(cluster)));
        logs.removeIf(log -> !Files.exists(log));
        if (logs.isEmpty()) {
            return Optional.empty();
        }
        Path folder = Files.createTempDirectory(Files.createDirectories(parent), name + "-");
        var text = new StringBuilder("The nodes' logs are in " + folder.toAbsolutePath());
        for (Path log : logs) {
            Path copy = folder.resolve(log.getRoot().relativize(log).toString().replace('/', '_'));
            Files.copy(log, copy);
            Path rotated = Path.of(log + ".1");
            if (Files.exists(rotated)) {
                Files.copy(rotated, Path.of(copy + ".1"));
            }
            Optional<String> end = endOf(log);
            if (end.isPresent()) {
                text.append("\n%s: %s. Its last lines:\n%s".formatted(copy.getFileName(), end.get(), lastLines(copy)));
            }
        }
        return Optional.of(text.toString());
    }

    private Optional<String> endOf(Path log) {
        String statuses = children.getOrDefault(log, List.of()).stream()
                .filter(node -> !node.isAlive())
                .map(node -> Integer.toString(node.exitValue()))
                .collect(Collectors.joining(", then "));
        if (!statuses.isEmpty()) {
            return Optional.of("it ended with exit status " + statuses);
        }
        return children.containsKey(log) || stoppedAtTheEnd.contains(log) || isInUse(log)
                ? Optional.empty()
                : Optional.of("it has ended, and only its parent could know its exit status");
    }

    private static String lastLines(Path log) throws IOException {
        List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LAST_LINES), lines.size()))
                .indent(4);
    }

    private static List<Path> logsIn(Path cluster) {
        if (!Files.isDirectory(cluster)) {
            return List.of();
        }
        try (Stream<Path> nodes = Files.list(cluster)) {
            return nodes.map(node -> new NodeFolder(node).output())
                    .filter(Files::exists)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isInUse(Path log) {
        try {
            return new NodeFolder(log.getParent()).isInUse();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
