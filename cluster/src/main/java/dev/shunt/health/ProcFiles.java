package dev.shunt.health;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Reads what Linux says of the cores that this process may run on. */
final class ProcFiles {
    private static final Duration TICK = Duration.ofMillis(10);
    private static final Pattern ALLOWED = Pattern.compile("Cpus_allowed_list:\\s*(\\S+)");
    private static final Pattern RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");
    private static final Pattern CORE =
            Pattern.compile("cpu(?<core>\\d+) (?<user>\\d+) (?<nice>\\d+) (?<system>\\d+)(?: \\d+){4} (?<steal>\\d+)");

    private ProcFiles() {}

    /** Empty on another system. */
    static Optional<ProcessorTimes> read(Path proc, int quota, Duration own, Duration arithmetic) {
        try {
            BitSet allowed = allowedCores(Files.readString(proc.resolve("self/status")));
            String machine =
                    Files.readString(proc.resolve("sys/kernel/random/boot_id")).strip();
            int count = 0;
            long busy = 0;
            long stolen = 0;
            for (var line = CORE.matcher(Files.readString(proc.resolve("stat"))); line.find(); ) {
                if (allowed.get(Integer.parseInt(line.group("core")))) {
                    count++;
                    busy += ticks(line, "user") + ticks(line, "nice") + ticks(line, "system");
                    stolen += ticks(line, "steal");
                }
            }
            var cores = new ProcessorTimes.Cores(machine + allowed, count, Math.min(quota, count));
            return Optional.of(new ProcessorTimes(
                            cores, TICK.multipliedBy(busy), own, TICK.multipliedBy(stolen), arithmetic))
                    .filter(_ -> cores.count() > 0);
        } catch (IOException notLinux) {
            return Optional.empty();
        }
    }

    private static BitSet allowedCores(String status) {
        var cores = new BitSet();
        ALLOWED.matcher(status)
                .results()
                .flatMap(list -> RANGE.matcher(list.group(1)).results())
                .forEach(range -> cores.set(
                        Integer.parseInt(range.group(1)),
                        Integer.parseInt(range.group(range.group(2) == null ? 1 : 2)) + 1));
        return cores;
    }

    private static long ticks(MatchResult line, String column) {
        return Long.parseLong(line.group(column));
    }
}
