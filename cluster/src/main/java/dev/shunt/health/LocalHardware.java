package dev.shunt.health;

import com.sun.management.OperatingSystemMXBean;
import dev.shunt.loop.Urgency;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** This machine's processor, and the disk of one file. */
public final class LocalHardware implements Hardware {
    /** About 9 ms. A thread that wakes gets one tick of the scheduler, 4 ms, however busy the cores are. */
    private static final int ROUNDS = 5_000_000;

    /** So short that most are not interrupted, by the scheduler or by a hypervisor. */
    private static final int SLICES = 50;

    /** About five seconds of canaries. */
    private static final int FAILURES_THAT_CONDEMN = 20;

    /** Those that are named for cycles count the time in which the process runs too. */
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final Path file;
    private final Consumer<IOException> onFailedDisk;
    private final AtomicInteger failures = new AtomicInteger();
    private final Executor threads = Executors.newFixedThreadPool(2, Urgency.BULK.daemons("canary-"));
    private volatile Duration usualSlice = Duration.ZERO;

    /** {@code onFailedDisk} hears when one flush after another meets an error that will not pass, as a full disk would. */
    public LocalHardware(Path file, Consumer<IOException> onFailedDisk) {
        this.file = file;
        this.onFailedDisk = onFailedDisk;
    }

    @Override
    public CompletableFuture<?> compute() {
        return CompletableFuture.supplyAsync(this::timeSlices, threads);
    }

    @Override
    public CompletableFuture<?> flush(int bytes) {
        return CompletableFuture.runAsync(() -> write(bytes), threads);
    }

    @Override
    public Duration collectionTime() {
        return Duration.ofMillis(collectors.stream()
                .mapToLong(collector -> Math.max(0, collector.getCollectionTime()))
                .sum());
    }

    @Override
    public Optional<ProcessorTimes> processorTimes() {
        return ProcFiles.read(
                Path.of("/proc"),
                Runtime.getRuntime().availableProcessors(),
                Duration.ofNanos(system.getProcessCpuTime()),
                usualSlice);
    }

    private long timeSlices() {
        long bits = System.nanoTime();
        long[] nanos = new long[SLICES];
        for (int slice = 0; slice < SLICES; slice++) {
            long start = System.nanoTime();
            bits = shuffleBits(bits);
            nanos[slice] = System.nanoTime() - start;
        }
        Arrays.sort(nanos);
        usualSlice = Duration.ofNanos(nanos[SLICES / 2]);
        return bits;
    }

    private static long shuffleBits(long seed) {
        long bits = seed;
        for (int round = 0; round < ROUNDS / SLICES; round++) {
            bits ^= bits << 13;
            bits ^= bits >>> 7;
            bits ^= bits << 17;
        }
        return bits;
    }

    /** The bytes are random, as some disks do not store zeros. */
    private void write(int count) {
        byte[] noise = new byte[count];
        ThreadLocalRandom.current().nextBytes(noise);
        try (var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            for (var buffer = ByteBuffer.wrap(noise); buffer.hasRemaining(); ) {
                channel.write(buffer);
            }
            channel.force(true);
            failures.set(0);
        } catch (IOException e) {
            String reason = String.valueOf(e.getMessage());
            if ((reason.contains("Input/output error") || reason.contains("Read-only file system"))
                    && failures.incrementAndGet() == FAILURES_THAT_CONDEMN) {
                onFailedDisk.accept(e);
            }
            throw new UncheckedIOException(e);
        }
    }
}
