package dev.shunt.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.algebra.SourceFile;
import dev.shunt.bench.measure.TimeSpan;
import dev.shunt.client.ClusterUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs {@code shunt apply} as a user would, so that starting the command and planning count too. */
record Launcher(Path script, ClusterUrl url) {
    /** Gives the seconds from the command's start to its exit. */
    double apply(List<SourceFile> graph, List<String> flags) throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory("shunt-bench-graph");
        try {
            for (SourceFile file : graph) {
                Files.writeString(folder.resolve(file.path()), file.text());
            }
            var command = new ProcessBuilder(
                            script.toString(), "apply", folder.toString(), "--yes", "--url", url.toString())
                    .redirectErrorStream(true);
            command.command().addAll(flags);
            url.password().ifPresent(password -> command.environment().put("PGPASSWORD", password));
            return time(command);
        } finally {
            for (SourceFile file : graph) {
                Files.deleteIfExists(folder.resolve(file.path()));
            }
            Files.delete(folder);
        }
    }

    private static double time(ProcessBuilder command) throws IOException, InterruptedException {
        long start = System.nanoTime();
        Process process = command.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("apply exited with " + process.exitValue() + ":\n" + output.strip());
        }
        return TimeSpan.since(start).seconds();
    }
}
