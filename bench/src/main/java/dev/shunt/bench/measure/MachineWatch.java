package dev.shunt.bench.measure;

import dev.shunt.bench.report.Report;
import dev.shunt.node.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What the nodes of this machine, if there are any, take from it. */
public final class MachineWatch implements AutoCloseable {
    /** Processor time used so far. */
    public record CpuSeconds(double nodes, double driver, ThreadTimes threads) {}

    private static final String PEAK_RESIDENT = "VmHWM:";

    private final List<ProcessHandle> processes = new ArrayList<>();
    private final DiskWatch disk;

    public MachineWatch(List<NodeFolder> nodes) throws IOException {
        for (NodeFolder node : nodes) {
            node.process().ifPresent(processes::add);
        }
        disk = new DiskWatch(nodes);
    }

    public DiskWatch disk() {
        return disk;
    }

    public CpuSeconds cpu() {
        return new CpuSeconds(
                processes.stream().mapToDouble(MachineWatch::cpuSeconds).sum(),
                cpuSeconds(ProcessHandle.current()),
                new ThreadTimes(processes));
    }

    /** The peaks so far, with the cores that were used in the window between two readings. */
    public Optional<Report.Usage> usage(CpuSeconds before, CpuSeconds after, TimeSpan window) throws IOException {
        if (processes.isEmpty()) {
            return Optional.empty();
        }
        long resident = 0;
        for (ProcessHandle process : processes) {
            resident = Math.max(resident, peakResidentBytes(process));
        }
        return Optional.of(new Report.Usage(
                (after.nodes - before.nodes) / window.seconds(),
                after.threads.coresSince(before.threads, window.seconds()),
                (after.driver - before.driver) / window.seconds(),
                resident,
                disk.peakOfAll()));
    }

    @Override
    public void close() {
        disk.close();
    }

    private static double cpuSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
    }

    /** The kernel's own high-water mark, or 0 on a system without it. */
    private static long peakResidentBytes(ProcessHandle process) throws IOException {
        Path status = Path.of("/proc", Long.toString(process.pid()), "status");
        return !Files.exists(status)
                ? 0
                : Files.readAllLines(status).stream()
                        .filter(line -> line.startsWith(PEAK_RESIDENT))
                        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                        .sum();
    }
}
