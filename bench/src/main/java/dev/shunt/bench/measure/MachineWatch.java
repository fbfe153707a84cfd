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
        long read = 0;
        for (ProcessHandle process : processes) {
            resident = Math.max(resident, 1024 * figureOf(process, "status", "VmHWM:"));
            read += figureOf(process, "io", "read_bytes:");
        }
        return Optional.of(new Report.Usage(
                (after.nodes - before.nodes) / window.seconds(),
                after.threads.coresSince(before.threads, window.seconds()),
                (after.driver - before.driver) / window.seconds(),
                resident,
                disk.peakOfAll(),
                read));
    }

    @Override
    public void close() {
        disk.close();
    }

    private static double cpuSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
    }

    /** One of the kernel's own counts, or 0 on a system without it. */
    private static long figureOf(ProcessHandle process, String file, String label) throws IOException {
        Path figures = Path.of("/proc", Long.toString(process.pid()), file);
        return !Files.isReadable(figures)
                ? 0
                : Files.readAllLines(figures).stream()
                        .filter(line -> line.startsWith(label))
                        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                        .sum();
    }
}
