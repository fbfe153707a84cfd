package dev.shunt.replica;

import com.sun.management.OperatingSystemMXBean;
import dev.shunt.trace.files.CachedFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads files into the system's cache, in order. A leader's first epochs would otherwise fetch them a page fault at a time, at a tenth
 * of the disk's speed, while all views wait. See journal/leading-when-ready.md.
 */
final class CacheWarmer {
    private static final Logger LOG = LoggerFactory.getLogger(CacheWarmer.class);
    private static final Pattern AVAILABLE = Pattern.compile("MemAvailable:\\s*(\\d+) kB");
    private static final int PIECE_BYTES = 1 << 20;
    private static final int SAMPLES = 16;
    private static final int SAMPLE_BYTES = 64 << 10;

    /** A leader that must fetch no more of its pages from the disk keeps the pace. */
    private static final double NEGLIGIBLE_SHARE = 0.02;

    /** Once the node leads, the JVM's buffers and the files that it writes take the rest. */
    private static final double SHARE_THAT_STAYS = 2.0 / 3;

    /** Lookups soon show which files matter to a leader that was told nothing. */
    private static final Duration BETWEEN_RANKINGS = Duration.ofSeconds(1);

    /** @param bytes those from its start that are meant */
    record UsedFile(Path path, long bytes, double lookupsASecond) {
        double lookupsForAByte() {
            return lookupsASecond / Math.max(1, bytes);
        }
    }

    interface Turns {
        /** Waits until so many bytes may be read. False ends the reading. */
        boolean await(int bytes);
    }

    private final Turns turns;
    private boolean isOver;

    CacheWarmer(Turns turns) {
        this.turns = turns;
    }

    /** Whether files that have been read are all but wholly in memory, and there is room to keep them and those that share it. */
    static boolean willStay(long bytes, long missingBytes, long sharingBytes, long roomBytes) {
        return missingBytes <= NEGLIGIBLE_SHARE * bytes && sharingBytes <= SHARE_THAT_STAYS * roomBytes;
    }

    /** What the cache can hold, with what it holds now. A container's limit counts, less the heap. */
    static long roomInMemory() {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long available;
        try {
            Matcher line = AVAILABLE.matcher(Files.readString(Path.of("/proc/meminfo")));
            available = line.find() ? Long.parseLong(line.group(1)) << 10 : system.getFreeMemorySize();
        } catch (IOException notLinux) {
            available = system.getFreeMemorySize();
        }
        return Math.min(
                available, system.getTotalMemorySize() - Runtime.getRuntime().maxMemory());
    }

    /** Those that fit, the busiest for their size first. Of those that are not known to be used, small ones have the newest runs. */
    static List<UsedFile> within(long roomBytes, List<UsedFile> files) {
        var fitting = new ArrayList<UsedFile>();
        long left = roomBytes;
        for (UsedFile file : files.stream()
                .sorted(Comparator.comparingDouble(UsedFile::lookupsForAByte)
                        .reversed()
                        .thenComparingLong(UsedFile::bytes))
                .toList()) {
            if (left > 0) {
                fitting.add(new UsedFile(file.path, Math.min(left, file.bytes), file.lookupsASecond));
            }
            left -= file.bytes;
        }
        return fitting;
    }

    /** Returns the bytes that were missing. The order may change meanwhile, but files that are made meanwhile are in memory anyway. */
    long read(Supplier<List<UsedFile>> ranking) {
        List<UsedFile> ranked = ranking.get();
        var unread = new HashSet<>(ranked.stream().map(UsedFile::path).toList());
        long rankedAt = System.nanoTime();
        long bytesRead = 0;
        for (int next = 0; next < ranked.size() && !isOver; ) {
            UsedFile file = ranked.get(next++);
            if (unread.remove(file.path)) {
                bytesRead += forEachMissing(file, (cached, offset, length, missing) -> {
                    isOver = !turns.await(missing);
                    if (!isOver) {
                        cached.bringIn(offset, length);
                    }
                    return !isOver;
                });
                if (System.nanoTime() - rankedAt > BETWEEN_RANKINGS.toNanos()) {
                    ranked = ranking.get();
                    rankedAt = System.nanoTime();
                    next = 0;
                }
            }
        }
        return bytesRead;
    }

    /** Asks the system, since it may have dropped what was read. */
    static long missingBytes(UsedFile file) {
        return forEachMissing(file, (_, _, _, _) -> true);
    }

    /** By a sample, as followers ask this of all their files every few seconds. */
    static double missingShare(UsedFile file) {
        long sampled = 0;
        long missing = 0;
        try (var cached = new CachedFile(file.path)) {
            long stride = SAMPLE_BYTES * Math.max(1, cached.size() / SAMPLE_BYTES / SAMPLES);
            for (long offset = 0; offset < cached.size(); offset += stride) {
                int length = (int) Math.min(SAMPLE_BYTES, cached.size() - offset);
                sampled += length;
                missing += cached.missingBytes(offset, length);
            }
        } catch (IOException e) {
            LOG.debug("could not look at {}", file.path, e);
        }
        return (double) missing / Math.max(1, sampled);
    }

    private interface Pieces {
        /** False ends the search, and leaves this piece out of the count. */
        boolean accept(CachedFile file, long offset, int length, int missingBytes) throws IOException;
    }

    /** Returns their missing bytes. */
    private static long forEachMissing(UsedFile file, Pieces pieces) {
        long total = 0;
        try (var cached = new CachedFile(file.path)) {
            long size = Math.min(cached.size(), file.bytes);
            for (long offset = 0; offset < size; offset += PIECE_BYTES) {
                int length = (int) Math.min(PIECE_BYTES, size - offset);
                int missing = (int) cached.missingBytes(offset, length);
                if (missing > 0 && !pieces.accept(cached, offset, length, missing)) {
                    break;
                }
                total += missing;
            }
        } catch (IOException e) {
            // A checkpoint may have deleted it. Damage is left to those who use or scrub the file.
            LOG.debug("could not read {} ahead", file.path, e);
        }
        return total;
    }
}
