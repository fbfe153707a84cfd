package dev.shunt.bench.measure;

import dev.shunt.bench.report.Report;
import dev.shunt.node.NodeFolder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** What the nodes of this machine, if there are any, take from it. */
public final class MachineWatch implements AutoCloseable {
    /** Processor time used so far. */
    public record CpuSeconds(double nodes, double driver) {}

    private static final String PEAK_RESIDENT = "VmHWM:";

    private final List<ProcessHandle> processes = new ArrayList<>();
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
    private final AtomicLong peakDiskBytes = new AtomicLong();

    public MachineWatch(List<NodeFolder> nodes) throws IOException {
        for (NodeFolder node : nodes) {
            node.process().ifPresent(processes::add);
        }
        Runnable sample = () -> peakDiskBytes.accumulateAndGet(
                nodes.stream().mapToLong(node -> bytes(node.path().toFile())).sum(), Math::max);
        var _ = sampler.scheduleWithFixedDelay(sample, 0, 1, TimeUnit.SECONDS);
    }

    public CpuSeconds cpu() {
        return new CpuSeconds(
                processes.stream().mapToDouble(MachineWatch::cpuSeconds).sum(), cpuSeconds(ProcessHandle.current()));
    }

    /** The peaks so far, with the cores that were used in the window between two readings. */
    public Optional<Report.Usage> usage(CpuSeconds before, CpuSeconds after, Window window) throws IOException {
        if (processes.isEmpty()) {
            return Optional.empty();
        }
        long resident = 0;
        for (ProcessHandle process : processes) {
            resident = Math.max(resident, peakResidentBytes(process));
        }
        return Optional.of(new Report.Usage(
                (after.nodes - before.nodes) / window.seconds(),
                (after.driver - before.driver) / window.seconds(),
                resident,
                peakDiskBytes.get()));
    }

    @Override
    public void close() {
        sampler.close();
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

    /** Files vanish meanwhile, which {@link File} takes for a size of 0. */
    private static long bytes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(MachineWatch::bytes).sum();
    }
}
