package dev.shunt.bench.measure;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The processor time of each thread of some nodes so far. It is empty on systems other than Linux. */
public final class ThreadTimes {
    /** By how the names of their threads start. Linux keeps only 15 bytes of those. */
    private static final Map<String, String> KINDS = Map.of(
            "epochs", "shard-|worker",
            "merges", "merge-",
            "checkpoints", "replica-",
            "sessions", "sql|ForkJoinPool|.*Poller",
            "scans", "background-",
            "transport", "transport",
            "log", "log|node",
            "coordinator", "coordinator",
            "GC", "GC Thread|G1 ",
            "JIT", "C[12] Compiler");

    private record Time(String name, long nanos) {}

    private final Map<Path, Time> threads = new HashMap<>();

    ThreadTimes(List<ProcessHandle> processes) {
        for (ProcessHandle process : processes) {
            try (DirectoryStream<Path> folders =
                    Files.newDirectoryStream(Path.of("/proc", Long.toString(process.pid()), "task"))) {
                folders.forEach(this::read);
            } catch (IOException _) {
                // The system does not tell.
            }
        }
    }

    private void read(Path thread) {
        try {
            String times = Files.readString(thread.resolve("schedstat"));
            threads.put(
                    thread,
                    new Time(
                            Files.readString(thread.resolve("comm")).strip(),
                            Long.parseLong(times.substring(0, times.indexOf(' ')))));
        } catch (IOException _) {
            // The thread has just ended.
        }
    }

    /** The cores that each kind of work has used in the seconds since. Threads that have ended, and a few others, are left out. */
    Map<String, Double> coresSince(ThreadTimes earlier, double seconds) {
        var cores = new TreeMap<String, Double>();
        threads.forEach((thread, time) -> KINDS.forEach((kind, start) -> {
            if (time.name.matches("(" + start + ").*")) {
                long before = earlier.threads.getOrDefault(thread, new Time("", 0)).nanos;
                cores.merge(kind, (time.nanos - before) / 1e9 / seconds, Double::sum);
            }
        }));
        return cores;
    }
}
