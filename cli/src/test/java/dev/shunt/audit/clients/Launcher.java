package dev.shunt.audit.clients;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs {@code ./shunt} against a cluster, and keeps graphs and output in a folder. */
public record Launcher(Target target, Path folder, String besideEveryGraph) {
    private static final int PATIENCE_MINUTES = 4;

    public record Running(Process process, Path outputFile) {
        /** A command that hangs is killed, and so gives an exit code that no check accepts. */
        public int exit() {
            process.onExit()
                    .completeOnTimeout(process, PATIENCE_MINUTES, TimeUnit.MINUTES)
                    .join();
            if (process.isAlive()) {
                kill();
            }
            return process.exitValue();
        }

        void kill() {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().onExit().join();
        }

        public String output() {
            try {
                return Files.readString(outputFile);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    public Launcher(Target target, Path folder) {
        this(target, folder, "");
    }

    public Running start(String... arguments) {
        var command = new ArrayList<>(List.of(Path.of("shunt").toAbsolutePath().toString()));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--url", target.url()));
        try {
            Path output = Files.createTempFile(folder, arguments[0], ".out");
            Process process = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(output.toFile())
                    .start();
            process.getOutputStream().close();
            return new Running(process, output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Running apply(String sql, String... flags) {
        try {
            Path graph = Files.createTempDirectory(folder, "graph");
            Files.writeString(graph.resolve("graph.sql"), sql + besideEveryGraph);
            var arguments = new ArrayList<>(List.of("apply", graph.toString(), "--yes", "--json"));
            arguments.addAll(List.of(flags));
            return start(arguments.toArray(String[]::new));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
