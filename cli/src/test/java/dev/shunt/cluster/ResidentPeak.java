package dev.shunt.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The most memory that a process has had resident, however briefly, but for the mapped pages of run files. Those are the system's cache,
 * which it takes back when it needs to.
 *
 * <p>The kernel's own peak includes them. So each look reads and resets that peak, and subtracts what such files can have had meanwhile.
 */
final class ResidentPeak {
    private static final String RESET_PEAK = "5";

    private record Mapping(long kilobytes, long residentKilobytes) {}

    /** The run files' mappings go by their addresses and names. */
    private record Sample(Map<String, Mapping> runs, long otherKilobytes) {}

    private final Path process;
    private Sample beforeReset;
    private Sample afterReset;
    private long peakKilobytes;

    ResidentPeak(long pid) throws IOException {
        process = Path.of("/proc", Long.toString(pid));
        beforeReset = sample();
        peakKilobytes = takeKernelsPeak() - mostOfRuns(beforeReset);
        afterReset = sample();
    }

    void look() throws IOException {
        long kernelsPeak = takeKernelsPeak();
        Sample now = sample();
        long unseen = kernelsPeak - mostOfRuns(beforeReset, afterReset, now);
        peakKilobytes = Math.max(peakKilobytes, Math.max(now.otherKilobytes, unseen));
        beforeReset = afterReset;
        afterReset = now;
    }

    long megabytes() {
        return peakKilobytes >> 10;
    }

    /** A file that has been unmapped may have been read to its end before that. */
    private static long mostOfRuns(Sample... samples) {
        Map<String, Mapping> left = samples[samples.length - 1].runs;
        var most = new HashMap<String, Long>();
        for (Sample sample : samples) {
            sample.runs.forEach((name, mapping) -> most.merge(
                    name, left.containsKey(name) ? mapping.residentKilobytes : mapping.kilobytes, Math::max));
        }
        return most.values().stream().mapToLong(Long::longValue).sum();
    }

    private long takeKernelsPeak() throws IOException {
        String status = Files.readString(process.resolve("status"));
        Files.writeString(process.resolve("clear_refs"), RESET_PEAK);
        return status.lines()
                .filter(line -> line.startsWith("VmHWM:"))
                .mapToLong(ResidentPeak::kilobytes)
                .findFirst()
                .orElseThrow();
    }

    private Sample sample() throws IOException {
        var runs = new HashMap<String, Mapping>();
        long other = 0;
        long size = 0;
        String heading = "";
        for (String line : Files.readAllLines(process.resolve("smaps"))) {
            if (!Character.isUpperCase(line.charAt(0))) {
                heading = line.replace(" (deleted)", "");
            } else if (line.startsWith("Size:")) {
                size = kilobytes(line);
            } else if (line.startsWith("Rss:") && heading.contains(".runs")) {
                runs.put(heading, new Mapping(size, kilobytes(line)));
            } else if (line.startsWith("Rss:")) {
                other += kilobytes(line);
            }
        }
        return new Sample(runs, other);
    }

    private static long kilobytes(String line) {
        return Long.parseLong(line.replaceAll("\\D", ""));
    }
}
