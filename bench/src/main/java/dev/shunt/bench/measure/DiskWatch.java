package dev.shunt.bench.measure;

import dev.shunt.node.NodeFolder;
import java.io.File;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Follows the sizes of local nodes' folders. */
public final class DiskWatch implements AutoCloseable {
    private static final long INTERVAL_MILLIS = 250;

    private final List<NodeFolder> nodes;
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
    private long[] marked;
    private long growth;
    private long peakOfAll;

    DiskWatch(List<NodeFolder> nodes) {
        this.nodes = nodes;
        marked = sizes();
        var _ = sampler.scheduleWithFixedDelay(this::sample, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    public synchronized void mark() {
        marked = sizes();
        growth = 0;
    }

    /** The most that one folder has stood above its size at the mark. Empty without local nodes. */
    public synchronized Optional<Long> growthSinceMark() {
        sample();
        return nodes.isEmpty() ? Optional.empty() : Optional.of(growth);
    }

    /** The size of the largest folder now. Empty without local nodes. */
    public Optional<Long> fullest() {
        return Arrays.stream(sizes()).boxed().max(Long::compare);
    }

    synchronized long peakOfAll() {
        return peakOfAll;
    }

    @Override
    public void close() {
        sampler.close();
    }

    private synchronized void sample() {
        long[] sizes = sizes();
        peakOfAll = Math.max(peakOfAll, Arrays.stream(sizes).sum());
        for (int node = 0; node < sizes.length; node++) {
            growth = Math.max(growth, sizes[node] - marked[node]);
        }
    }

    private long[] sizes() {
        return nodes.stream().mapToLong(node -> bytes(node.path().toFile())).toArray();
    }

    /** Files vanish meanwhile, which {@link File} takes for a size of 0. */
    private static long bytes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(DiskWatch::bytes).sum();
    }
}
